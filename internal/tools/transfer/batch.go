package transfer

import (
	"bytes"
	"errors"
	"io"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/readset/readset/internal/server/bulk"
	"github.com/readset/readset/internal/server/schema"
	"github.com/readset/readset/internal/server/table"
	"github.com/readset/readset/internal/server/value"
)

// record is one record of a file before its conversion, or only the problems of a part that is none.
type record struct {
	lineNumber int
	byteCount  int // in the file, with the names of its fields
	problems   []problem
	line       []byte   // of JSON Lines
	cells      []string // of CSV
	holdsRows  bool     // it has the ambiguity Multiline
}

// row is a converted record.
type row struct {
	lineNumber   int
	fields       []value.Value // by column id; one that could not be parsed is Absent
	problems     []problem
	isIncomplete bool // for a reason that is reported with the header
	isLast       bool // the remaining records belong to another header
}

// rowReader finds the records of a file one after another, which is quick, and lets any goroutine convert them.
type rowReader interface {
	// readRecord returns io.EOF after the last record. After any other error the file cannot be read on.
	readRecord() (record, error)
	convertRecord(record) row
	// getPosition returns the position after the last record, and the share of the file that has been read.
	getPosition() (_ textPosition, fraction float64)
	// openAt returns another reader, which continues at a result of getPosition.
	openAt(textPosition) (rowReader, error)
}

// textPosition is a position between two records.
type textPosition struct {
	offset    int64 // in the text, once it is UTF-8
	lineCount int
}

// recordBatch is the records of one request.
type recordBatch struct {
	records      []record
	start        textPosition
	readFraction float64
	isLast       bool
}

// readBatch ends a batch by the file alone, so that a resumed import has the same batches under any schema.
func readBatch(rows rowReader) (next recordBatch) {
	next.start, next.readFraction = rows.getPosition()
	next.records = make([]record, 0, batchRowCount)
	for byteCount, lastLineNumber := 0, next.start.lineCount; len(next.records) < batchRowCount && byteCount < batchBytes && !next.isLast; {
		current, err := rows.readRecord()
		if next.isLast = err != nil; errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			current = record{problems: []problem{newProblem(0, "after line %d: %v", lastLineNumber, err)}}
		}
		next.records, byteCount, lastLineNumber = append(next.records, current), byteCount+current.byteCount, max(lastLineNumber, current.lineNumber)
	}
	return next
}

func (b *recordBatch) computeHash() uint64 {
	hash := xxh3.New()
	for _, current := range b.records {
		_, _ = hash.Write(current.line) // a hash never fails
		for _, cell := range current.cells {
			_, _ = hash.WriteString(cell)
		}
	}
	return hash.Sum64()
}

func (b *recordBatch) convertRecords(rows rowReader) []row {
	converted := make([]row, len(b.records))
	for index, current := range b.records {
		if converted[index].problems = current.problems; current.problems == nil {
			converted[index] = rows.convertRecord(current)
		}
	}
	return converted
}

// sequence is the state that passes from each batch to the next.
type sequence struct {
	ids     table.IDSequence
	isEnded bool
}

// advance generates the primary keys that rows lack, and returns the rows up to the end of the table.
func (s *sequence) advance(target *schema.Table, rows []row) []row {
	for index, current := range rows {
		if s.isEnded {
			return rows[:index]
		}
		if s.isEnded = current.isLast; current.fields != nil && target.HasGeneratedKey {
			if key := &current.fields[target.Primary.Columns[0].ID]; key.Kind == value.Absent {
				*key = s.ids.GenerateKey()
			}
		}
	}
	return rows
}

// batch is the rows of one request.
type batch struct {
	lines       []byte
	lineNumbers []int // in the file
	part        bulk.BatchPart
	lastRow     []byte // as JSON
}

// encodeBatch returns those of rows that can be sent, and the problems of the others.
func encodeBatch(target *schema.Table, rows []row) (next batch, problems []problem, err error) {
	var encoded value.Row
	for _, current := range rows {
		if problems = append(problems, current.problems...); current.problems != nil || current.isIncomplete {
			continue
		}
		start := len(next.lines)
		encoded = value.AppendRow(encoded[:0], current.fields)
		if next.lines, err = target.AppendRowJSON(next.lines, encoded); err != nil {
			return batch{}, nil, err
		}
		if len(next.lines)-start > maxLineBytes {
			next.lines, problems = next.lines[:start], append(problems, newProblem(current.lineNumber, "the row exceeds the limit of %d bytes", table.MaxRowBytes))
			continue
		}
		if start == 0 { // the other rows are probably alike
			next.lines = slices.Grow(next.lines, min(len(next.lines)*len(rows)*9/8, 2*batchBytes))
		}
		next.lastRow = next.lines[start:]
		next.lines, next.lineNumbers = append(next.lines, '\n'), append(next.lineNumbers, current.lineNumber)
	}
	if len(next.lineNumbers) > 0 {
		next.part = bulk.BatchPart{FirstLine: next.lineNumbers[0], LastLine: slices.Max(next.lineNumbers)}
	}
	return next, problems, nil
}

func (b batch) split() (first, second batch) {
	rowCount := len(b.lineNumbers) / 2
	rest := bytes.SplitN(b.lines, []byte("\n"), rowCount+1)[rowCount]
	first = batch{lines: b.lines[:len(b.lines)-len(rest)], lineNumbers: b.lineNumbers[:rowCount], part: b.part}
	second = batch{lines: rest, lineNumbers: b.lineNumbers[rowCount:], part: b.part}
	second.part.RowOffset += rowCount
	return first, second
}
