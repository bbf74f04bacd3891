package largedata

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestCheckExportAcceptsOnlyTheExactRows(t *testing.T) {
	data := dataset{rowCount: rowsPerTruck, seed: 1}
	var lines [][]byte
	for index := range data.rowCount {
		row := data.getRow(index)
		lines = append(lines, row.appendLine(nil, &jsonSeparators))
	}
	check := func(parts ...[][]byte) error {
		return data.checkExport(bytes.NewReader(bytes.Join(slices.Concat(parts...), nil)))
	}
	assert.NoError(t, check(lines))
	assert.ErrorContains(t, check(lines[:999]), "line 1000 of the export")
	assert.ErrorContains(t, check(lines, lines[:1]), "line 1001 of the export")
	assert.ErrorContains(t, check(lines[:5], lines[6:]), "line 6 of the export")
}
