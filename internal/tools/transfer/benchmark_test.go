package transfer

import (
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const benchmarkRowCount = 1000

func formatLines(format string) string {
	var lines strings.Builder
	for id := range benchmarkRowCount {
		fmt.Fprintf(&lines, format+"\n", id)
	}
	return lines.String()
}

var benchmarkJSON = formatLines(`{"id":"L%d","ratePerMile":%[1]d.25,"isOpen":true,"note":"call first, then deliver"}`)

func BenchmarkReadRows(b *testing.B) {
	definition := defineTable(b, loadFields)
	for format, content := range map[Format]string{
		CSV:       "id,ratePerMile,isOpen,note\n" + formatLines(`L%d,%[1]d.25,true,"call first, then deliver"`),
		JSONLines: benchmarkJSON,
	} {
		b.Run(string(format), func(b *testing.B) {
			for b.Loop() {
				_, err := readRows(definition, Source{}, content)
				require.NoError(b, err)
			}
		})
	}
}

func BenchmarkWriteCSV(b *testing.B) {
	exporter := Exporter{Format: CSV, OpenOutput: func(string) (io.Writer, error) { return io.Discard, nil }}
	writer, err := exporter.openTable(defineTable(b, loadFields))
	require.NoError(b, err)
	for b.Loop() {
		for line := range strings.Lines(benchmarkJSON) {
			err = writer.writeRow([]byte(line))
		}
		require.NoError(b, err)
	}
}
