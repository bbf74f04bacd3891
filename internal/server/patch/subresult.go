package patch

import (
	"bytes"
	"sync"
	"unsafe"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/readset/readset/internal/server/value"
)

// A Trace describes the call of a subquery like one read. Its rows are the objects of Subresult.GetRows, and their columns are
// the members. With the flag Whole, it has one row, whose only column is the whole text. Without rows, any change needs a run.

// Subresult is the JSON result of a subquery. It is immutable, and safe for concurrent use.
type Subresult struct {
	Text []byte

	split sync.Once
	rows  []SubresultRow
}

// SubresultRow is the outermost object of a Subresult, or an element of its outermost array.
type SubresultRow struct {
	Members []Member
	// Text is the JSON of an element that is no object, and otherwise empty.
	Text string
}

// Member is a member of an object. Text is its JSON.
type Member struct{ Name, Text string }

// IsNull reports whether the value is null, which a function can tell without looking at it.
func (m *Member) IsNull() bool { return m.Text == "null" }

// IsArray reports whether the rows are the elements of an array.
func (s *Subresult) IsArray() bool { return bytes.HasPrefix(s.Text, []byte("[{")) }

// GetRows returns nil unless the text is well-formed Unicode, and is an object or an array that starts with an object.
func (s *Subresult) GetRows() []SubresultRow {
	s.split.Do(func() {
		if !s.IsArray() && !bytes.HasPrefix(s.Text, []byte("{")) {
			return
		}
		// A runtime has encoded the text, so it has no duplicate names.
		parts := splitter{s.getString(), jsontext.NewDecoder(bytes.NewBuffer(s.Text), jsontext.AllowDuplicateNames(true))}
		rows, err := parts.readRows()
		if err == nil {
			s.rows = rows
		}
	})
	return s.rows
}

func (s *Subresult) getString() string { return unsafe.String(unsafe.SliceData(s.Text), len(s.Text)) }

type splitter struct {
	text    string
	decoder *jsontext.Decoder
}

func (s splitter) readText() (string, error) {
	encoded, err := s.decoder.ReadValue()
	end := int(s.decoder.InputOffset())
	return s.text[end-len(encoded) : end], err
}

// readList calls readElement for each element of the next array, or each member of the next object.
func (s splitter) readList(closing jsontext.Kind, readElement func() error) error {
	_, err := s.decoder.ReadToken()
	for err == nil && s.decoder.PeekKind() != closing {
		err = readElement()
	}
	if err == nil {
		_, err = s.decoder.ReadToken()
	}
	return err
}

func (s splitter) readRows() (rows []SubresultRow, err error) {
	readElement := func() error {
		row, err := s.readRow()
		rows = append(rows, row)
		return err
	}
	if s.decoder.PeekKind() == '[' {
		err = s.readList(']', readElement)
	} else {
		err = readElement()
	}
	return rows, err
}

func (s splitter) readRow() (row SubresultRow, err error) {
	if s.decoder.PeekKind() != '{' {
		row.Text, err = s.readText()
		return row, err
	}
	err = s.readList('}', func() error {
		name, err := s.decoder.ReadToken()
		if err != nil {
			return err
		}
		member := Member{Name: name.String()}
		member.Text, err = s.readText()
		row.Members = append(row.Members, member)
		return err
	})
	return row, err
}

// SubqueryChange is the result of one call of a subquery at Request.From and at Request.To.
type SubqueryChange struct{ Before, After *Subresult }

// compareSubresults appends the changes of a call, and reports whether the function has looked at none of them.
func (p *Patcher) compareSubresults(call SubqueryChange, traced tracedRead) bool {
	switch {
	case call.Before == call.After || bytes.Equal(call.Before.Text, call.After.Text):
		return true
	case traced.rowCount == 0:
		return false
	case traced.flags&Whole != 0:
		p.addVerbatimChange(traced.firstRowIndex, 0, call.After.getString())
		return traced.lookedAt.readNumber() == 0
	}
	beforeRows, afterRows := call.Before.GetRows(), call.After.GetRows()
	if len(beforeRows) != len(afterRows) || call.Before.IsArray() != call.After.IsArray() {
		return false
	}
	for index, before := range beforeRows {
		after, lookedAt := afterRows[index], Columns(traced.lookedAt.readNumber())
		if before.Text != after.Text || len(before.Members) != len(after.Members) {
			return false
		}
		for columnID, member := range after.Members {
			switch previous := before.Members[columnID]; {
			case previous == member:
			case previous.Name != member.Name || previous.IsNull() || member.IsNull() || lookedAt&NewColumns(columnID) != 0:
				return false
			default:
				p.addVerbatimChange(traced.firstRowIndex+index, columnID, member.Text)
			}
		}
	}
	return true
}

func (p *Patcher) addVerbatimChange(rowIndex, columnID int, text string) {
	p.changes = append(p.changes, change{rowIndex: uint32(rowIndex), columnID: uint32(columnID), after: value.Value{Text: text}, isVerbatim: true})
}
