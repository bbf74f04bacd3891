package transfer

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"unicode/utf8"

	"github.com/readset/readset/internal/server/bulk"
	"github.com/readset/readset/internal/server/schema"
	"github.com/readset/readset/internal/server/value"
)

type jsonReader struct {
	source     *Source
	lines      *bufio.Scanner
	lineNumber int
	imported   schema.Validator // of the fields that are not ignored
}

func newJSONReader(source *Source, input io.Reader) *jsonReader {
	reader := &jsonReader{source: source, lines: bufio.NewScanner(input), imported: schema.Validator{Type: schema.TypeObject}}
	reader.lines.Buffer(nil, maxLineBytes)
	for _, column := range source.table.Columns {
		if !source.isIgnored(column.Name, &column) {
			reader.imported.Fields = append(reader.imported.Fields, column.Field)
		}
	}
	return reader
}

func (r *jsonReader) readRow() (row, error) {
	for r.lines.Scan() {
		r.lineNumber++
		if line := bytes.TrimSpace(r.lines.Bytes()); len(line) > 0 {
			return r.convertLine(line), nil
		}
	}
	switch err := r.lines.Err(); {
	case errors.Is(err, bufio.ErrTooLong):
		return row{}, fmt.Errorf("the next line exceeds the limit of %d bytes", maxLineBytes)
	case err != nil:
		return row{}, err
	}
	return row{}, io.EOF
}

// convertLine keeps a null that clears a field, which the server must tell from an omitted field.
func (r *jsonReader) convertLine(line []byte) row {
	table := r.source.table
	members, err := value.ParseRowObject(line, len(table.Columns))
	if !utf8.Valid(line) {
		err = r.source.newEncodingError()
	}
	if err != nil {
		return row{problems: []problem{newProblem(r.lineNumber, "%v", err)}}
	}
	converted := row{lineNumber: r.lineNumber, byteCount: len(line), fields: make([]value.Value, len(table.Columns))}
	if violation := r.imported.CheckExactNumbers(line); violation != nil {
		converted.problems = append(converted.problems, newProblem(r.lineNumber, "%v", violation))
	}
	for _, member := range members {
		switch column := table.FindColumn(member.Name); {
		case r.source.isIgnored(member.Name, column):
		case column == nil:
			converted.problems = append(converted.problems, newProblem(r.lineNumber,
				"%.100q is not a field of table %q; rename it, or pass --ignore-column %[1]q", member.Name, table.Name))
		default:
			converted.fields[column.ID] = member.Value
		}
	}
	for id := range table.Columns {
		column, field := &table.Columns[id], &converted.fields[id]
		if field.Kind == value.Absent && !r.source.isRequired(column) || bulk.IsClearedBy(column, *field) {
			continue
		}
		if err := r.source.checkField(column, field); err != nil {
			refusal := newProblem(r.lineNumber, "%v", err)
			if field.Kind == value.String {
				refusal = refusal.withCell(field.Text)
			}
			converted.problems = append(converted.problems, refusal)
		}
	}
	return converted
}
