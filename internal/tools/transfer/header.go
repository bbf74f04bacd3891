package transfer

import (
	"bufio"
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode"

	"golang.org/x/text/unicode/norm"

	"github.com/readset/readset/internal/server/schema"
)

const (
	// The header is searched for in this much of a file.
	maxHeaderLineCount = 100
	maxHeaderBytes     = 512 << 10

	delimiters = ",;\t|"
)

// header is the line that names the columns of a CSV file, and what it shows of the file's dialect.
type header struct {
	lineNumber int
	delimiter  rune
	cells      []string
	matchCount int      // of cells that name a field
	isPadded   bool     // its cells have white space around them, so the other cells do too
	linesAbove []string // from the first line of the file
}

// findHeader returns the first line that names a field of the table, and advances input past it. Its
// delimiter is the one with which it names the most.
func findHeader(input *bufio.Reader, source *Source) (header, error) {
	start, err := input.Peek(maxHeaderBytes)
	if err != nil && !errors.Is(err, io.EOF) {
		return header{}, err
	}
	var linesAbove []string
	for offset := 0; len(linesAbove)-source.SkippedLineCount < maxHeaderLineCount && offset < len(start); {
		line, isCRLF := start[offset:], false
		if end := bytes.IndexAny(line, "\r\n"); end >= 0 {
			line, isCRLF = line[:end], bytes.HasPrefix(line[end:], []byte("\r\n"))
		} else if len(start) == maxHeaderBytes {
			break
		}
		if offset += len(line) + 1; isCRLF {
			offset++
		}
		var best header
		for _, delimiter := range delimiters {
			if candidate := parseHeader(string(line), delimiter, source.table); candidate.matchCount > best.matchCount {
				best = candidate
			}
		}
		if best.matchCount > 0 && len(linesAbove) >= source.SkippedLineCount {
			best.lineNumber, best.linesAbove = len(linesAbove)+1, linesAbove
			_, err = input.Discard(min(offset, len(start)))
			return best, err
		}
		linesAbove = append(linesAbove, string(line))
	}
	return header{}, fmt.Errorf("no header: none of the first %d lines names a field of table %q, which has %s",
		maxHeaderLineCount, source.table.Name, strings.Join(listFieldNames(source.table), ", "))
}

func splitLine(line string, delimiter rune) []string {
	reader := csv.NewReader(strings.NewReader(line))
	reader.Comma, reader.LazyQuotes = delimiter, true
	cells, _ := reader.Read() // fails only for an empty line
	return cells
}

func parseHeader(line string, delimiter rune, table *schema.Table) header {
	h := header{delimiter: delimiter, cells: splitLine(line, delimiter)}
	paddedCount := 0
	for position, cell := range h.cells {
		if h.cells[position] = strings.TrimSpace(cell); h.cells[position] != cell {
			paddedCount++
		}
		if matchColumn(table, h.cells[position]) != nil {
			h.matchCount++
		}
	}
	h.isPadded = paddedCount > 0 && paddedCount >= len(h.cells)-1
	return h
}

// matchColumn returns the column called name, or else the only one that differs from it just in
// case, spaces and punctuation.
func matchColumn(table *schema.Table, name string) *schema.Column {
	if exact := table.FindColumn(name); exact != nil {
		return exact
	}
	var matches []*schema.Column
	folded := foldName(name)
	for _, column := range listColumns(table) {
		// "ID" is a column of the user's own, not the generated key.
		if column.Name != schema.GeneratedKeyField && foldName(column.Name) == folded || strings.EqualFold(column.Name, name) {
			matches = append(matches, column)
		}
	}
	if len(matches) != 1 {
		return nil
	}
	return matches[0]
}

func foldName(name string) string {
	return strings.Map(func(character rune) rune {
		if unicode.IsLetter(character) || unicode.IsNumber(character) {
			return unicode.ToLower(character)
		}
		return -1
	}, norm.NFC.String(name))
}

// bindColumns returns the column of each cell, which is nil if the cell is ignored or has no heading.
func (h *header) bindColumns(source *Source) (columns []*schema.Column, problems []problem) {
	columns = make([]*schema.Column, len(h.cells))
	for position, name := range h.cells {
		switch column, ignored := matchColumn(source.table, name), source.findIgnored(name); {
		case name == "" || source.isIgnored(name, column):
		case ignored != "" && !slices.Contains(h.cells, ignored):
			problems = append(problems, newProblem(h.lineNumber, "--ignore-column %q differs in case from column %q, which is a field; "+
				"to leave that out, pass --ignore-column %[2]q", ignored, name))
		case column == nil:
			problems = append(problems, newProblem(h.lineNumber, "column %.100q is not a field of table %q, which has %s; "+
				"rename it, or pass --ignore-column %[1]q", name, source.table.Name, strings.Join(listFieldNames(source.table), ", ")))
		case slices.Contains(columns, column):
			problems = append(problems, newProblem(h.lineNumber, "two columns name the field %q", column.Name))
		default:
			columns[position] = column
		}
	}
	return columns, problems
}

// isRepeatedBy reports whether cells are the header again, as where two exports were joined. The only
// heading of a file could as well be a value.
func (h *header) isRepeatedBy(cells []string) bool {
	return h.matchCount > 1 && slices.EqualFunc(cells, h.cells, func(cell, heading string) bool {
		return strings.TrimSpace(strings.TrimPrefix(cell, "\ufeff")) == heading
	})
}

// listColumns returns the columns in declaration order, as compileTable assigns their ids.
func listColumns(table *schema.Table) []*schema.Column {
	columns := make([]*schema.Column, len(table.Columns))
	for id := range columns {
		columns[id] = &table.Columns[id]
	}
	return columns
}

func listFieldNames(table *schema.Table) (names []string) {
	for _, column := range table.Columns {
		names = append(names, column.Name)
	}
	return names
}
