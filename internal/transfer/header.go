package transfer

import (
	"bufio"
	"bytes"
	"cmp"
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
	maxHeaderBytes     = 256 << 10
)

// header is the line that names the columns of a CSV file, and what it shows of the file's dialect.
type header struct {
	lineNumber int
	endOffset  int // of the next line
	delimiter  rune
	cells      []string
	matchCount int  // of cells that name a field
	isCRLF     bool // the line ends with CR LF
	isPadded   bool // its cells have white space around them, so the other cells do too
}

// findHeader returns the first line that names the most fields of table, under any delimiter, and
// advances input past it. Lines before it are a title.
func findHeader(input *bufio.Reader, table *schema.Table) (header, error) {
	start, err := input.Peek(maxHeaderBytes)
	if err != nil && !errors.Is(err, io.EOF) {
		return header{}, err
	}
	var best header
	for lineNumber, offset := 1, 0; lineNumber <= maxHeaderLineCount && offset < len(start); lineNumber++ {
		line, isCRLF := start[offset:], false
		if end := bytes.IndexAny(line, "\r\n"); end >= 0 {
			line, isCRLF = line[:end], bytes.HasPrefix(line[end:], []byte("\r\n"))
		}
		if offset += len(line) + 1; isCRLF {
			offset++
		}
		for _, delimiter := range ",;\t|" {
			candidate := header{lineNumber: lineNumber, endOffset: min(offset, len(start)), delimiter: delimiter, isCRLF: isCRLF}
			if candidate.parse(line, table); candidate.matchCount > best.matchCount {
				best = candidate
			}
		}
	}
	if best.matchCount == 0 {
		return header{}, fmt.Errorf("no header: none of the first %d lines names a field of table %q, which has %s",
			maxHeaderLineCount, table.Name, listFields(table))
	}
	_, err = input.Discard(best.endOffset)
	return best, err
}

func (h *header) parse(line []byte, table *schema.Table) {
	reader := csv.NewReader(bytes.NewReader(line))
	reader.Comma, reader.LazyQuotes = h.delimiter, true
	h.cells, _ = reader.Read() // a line that is no record matches nothing
	matched, paddedCount := map[*schema.Column]bool{}, 0
	for position, cell := range h.cells {
		if h.cells[position] = strings.TrimSpace(cell); h.cells[position] != cell {
			paddedCount++
		}
		if column := matchColumn(table, h.cells[position]); column != nil {
			matched[column] = true
		}
	}
	h.matchCount, h.isPadded = len(matched), paddedCount > 0 && paddedCount >= len(h.cells)-1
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

// bindColumns returns the format of each cell. One that is ignored or has no heading has a nil Column.
func (h *header) bindColumns(table *schema.Table, ignoredNames []string) ([]cellFormat, error) {
	formats := make([]cellFormat, len(h.cells))
	isBound := func(column *schema.Column) bool {
		return slices.ContainsFunc(formats, func(format cellFormat) bool { return format.Column == column })
	}
	for position, name := range h.cells {
		switch column := matchColumn(table, name); {
		case name == "" || slices.ContainsFunc(ignoredNames, func(ignored string) bool { return strings.EqualFold(ignored, name) }):
		case column == nil:
			return nil, fmt.Errorf("column %.100q is not a field of table %q, which has %s; rename it, or pass --ignore-column %[1]q",
				name, table.Name, listFields(table))
		case isBound(column):
			return nil, fmt.Errorf("two columns name the field %q", column.Name)
		default:
			formats[position] = newCellFormat(table, column)
		}
	}
	for _, column := range listColumns(table) {
		if !column.IsOptional && column.Name != schema.GeneratedKeyField && !isBound(column) {
			return nil, fmt.Errorf("the header has no column for the required field %q", column.Name)
		}
	}
	return formats, nil
}

// listColumns returns the columns in declaration order, as compileTable assigns their ids.
func listColumns(table *schema.Table) []*schema.Column {
	columns := make([]*schema.Column, len(table.Columns))
	for id := range columns {
		columns[id] = &table.Columns[id]
	}
	return columns
}

func listFields(table *schema.Table) string {
	var names []string
	for _, column := range table.Columns {
		names = append(names, column.Name)
	}
	return cmp.Or(strings.Join(names, ", "), "no fields")
}

// lineEndReader prepares the line ends of a file for encoding/csv, which does not take a lone CR
// as one, and drops the CR of a CR LF even inside a quoted cell.
type lineEndReader struct {
	input *bufio.Reader
	// keepsCRLF is set if the file's lines end otherwise, so a CR LF in a cell is part of its text.
	keepsCRLF bool
	isQuoted  bool
	isCRDue   bool
}

func (r *lineEndReader) Read(buffer []byte) (int, error) {
	for count := range buffer {
		if r.isCRDue {
			buffer[count], r.isCRDue = '\r', false
			continue
		}
		character, err := r.input.ReadByte()
		if err != nil {
			return count, err
		}
		switch character {
		case '"':
			r.isQuoted = !r.isQuoted
		case '\r':
			next, _ := r.input.Peek(1) // the next ReadByte repeats an error
			if isCRLF := string(next) == "\n"; isCRLF {
				r.isCRDue = r.isQuoted && r.keepsCRLF
			} else if !r.isQuoted {
				character = '\n'
			}
		}
		buffer[count] = character
	}
	return len(buffer), nil
}
