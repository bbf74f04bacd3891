package application

import (
	"fmt"
	"strings"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/patch"
	"github.com/readset/readset/internal/server/value"
)

// Rows have the stored format of a table with one string column, which queries only copy. Servers therefore patch results,
// and the checker compares each patched result with the model.

func encodeRow(text string) []byte { return value.AppendRow(nil, []value.Value{value.NewString(text)}) }

// decodeRow returns the column of a row, and any other stored value as it is.
func decodeRow(stored []byte) []byte {
	if column, err := value.Row(stored).Get(0); err == nil {
		return []byte(column.Text)
	}
	return stored
}

// tracingSnapshot reports the reads of a query to its recorder.
type tracingSnapshot struct {
	function.Snapshot
	recorder *patch.Recorder
	rows     []patch.RowID // one for each pair of Result.Output
}

func (s *tracingSnapshot) Get(key []byte) ([]byte, error) {
	stored, err := s.Snapshot.Get(key)
	if stored == nil {
		s.rows = append(s.rows, 0)
	} else {
		s.addRows(1, 0)
	}
	return stored, err
}

func (s *tracingSnapshot) Scan(span kv.Span, reverse bool, expectedCount int, visit func(key, stored []byte) bool) error {
	var flags patch.ScanFlags
	if reverse {
		flags = patch.Reverse
	}
	rowCount := 0
	err := s.Snapshot.Scan(span, reverse, expectedCount, func(key, stored []byte) bool {
		rowCount++
		continues := visit(key, stored)
		if !continues {
			flags |= patch.Limited
		}
		return continues
	})
	if rowCount > 0 {
		s.addRows(rowCount, flags)
	}
	return err
}

func (s *tracingSnapshot) addRows(rowCount int, flags patch.ScanFlags) {
	first := s.recorder.AddRead(rowCount, flags)
	for index := range patch.RowID(rowCount) {
		s.rows = append(s.rows, first+index)
	}
}

// tracedResult is a Result whose Output is split, so that each value is a JSON string and can be a hole.
type tracedResult struct {
	Result
	Pairs [][2]string
}

func (s *tracingSnapshot) encodeResult(result Result) []byte {
	text := fmt.Appendf(nil, `{"CatalogVersion":%d,"Pairs":[`, result.CatalogVersion)
	for index, pair := range strings.Fields(result.Output) {
		key, column, _ := strings.Cut(pair, "=")
		text = append(value.AppendString(append(text, '['), key), ',')
		start := len(text)
		text = value.AppendString(text, column)
		s.recorder.AddHole(s.rows[index], 0, start, len(text))
		text = append(text, "],"...)
	}
	s.recorder.Complete()
	return append(value.CloseList(text, ']'), '}')
}
