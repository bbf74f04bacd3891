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
	source   *Source
	input    *textReader
	lines    *bufio.Scanner
	position textPosition
	imported schema.Validator // of the fields that are not ignored
}

// newJSONReader requires that input is at start.
func newJSONReader(source *Source, input *textReader, start textPosition) *jsonReader {
	reader := &jsonReader{source: source, input: input, lines: bufio.NewScanner(input), position: start, imported: schema.Validator{Type: schema.TypeObject}}
	reader.lines.Buffer(nil, maxLineBytes)
	reader.lines.Split(func(data []byte, isAtEOF bool) (byteCount int, line []byte, err error) {
		byteCount, line, err = bufio.ScanLines(data, isAtEOF)
		reader.position.offset += int64(byteCount)
		return byteCount, line, err
	})
	for _, column := range source.table.Columns {
		if !source.isIgnored(column.Name, &column) {
			reader.imported.Fields = append(reader.imported.Fields, column.Field)
		}
	}
	return reader
}

func (r *jsonReader) getPosition() (textPosition, float64) {
	return r.position, r.input.getReadFraction()
}

func (r *jsonReader) openAt(start textPosition) (rowReader, error) {
	input, err := r.source.openText(start.offset)
	if err != nil {
		return nil, err
	}
	return newJSONReader(r.source, input, start), nil
}

func (r *jsonReader) readRecord() (record, error) {
	for r.lines.Scan() {
		r.position.lineCount++
		if line := bytes.TrimSpace(r.lines.Bytes()); len(line) > 0 {
			return record{lineNumber: r.position.lineCount, byteCount: len(line), line: bytes.Clone(line)}, nil
		}
	}
	switch err := r.lines.Err(); {
	case errors.Is(err, bufio.ErrTooLong):
		return record{}, fmt.Errorf("the next line exceeds the limit of %d bytes", maxLineBytes)
	case err != nil:
		return record{}, err
	}
	return record{}, io.EOF
}

// convertRecord keeps a null that clears a field, which the server must tell from an omitted field.
func (r *jsonReader) convertRecord(next record) row {
	line, lineNumber := next.line, next.lineNumber
	table := r.source.table
	members, err := value.ParseRowObject(line, len(table.Columns))
	if !utf8.Valid(line) {
		err = r.source.newEncodingError()
	}
	if err != nil {
		return row{problems: []problem{newProblem(lineNumber, "%v", err)}}
	}
	converted := row{lineNumber: lineNumber, fields: make([]value.Value, len(table.Columns))}
	if violation := r.imported.CheckExactNumbers(line); violation != nil {
		converted.problems = append(converted.problems, newProblem(lineNumber, "%v", violation))
	}
	for _, member := range members {
		switch column := table.FindColumn(member.Name); {
		case r.source.isIgnored(member.Name, column):
		case column == nil:
			converted.problems = append(converted.problems, newProblem(lineNumber,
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
			refusal := newProblem(lineNumber, "%v", err)
			if field.Kind == value.String {
				refusal = refusal.withCell(field.Text)
			}
			converted.problems = append(converted.problems, refusal)
		}
	}
	return converted
}
