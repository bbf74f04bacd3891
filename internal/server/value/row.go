package value

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
)

// Row is a stored row: a format version, then one tagged field per column in column id order.
// Trailing absent fields are omitted, so a new optional column needs no rewrite. Field names live
// in the schema. A Row is immutable; the strings decoded from it share its memory.
type Row []byte

const rowFormatVersion = 1

// The tags of row fields.
const (
	tagAbsent = iota
	tagNull
	tagFalse
	tagTrue
	tagInteger   // a signed varint follows
	tagFloat     // 8 little-endian bytes follow
	tagString    // a varint length and the text follow
	tagComposite // a varint length and the JSON text follow

	// tagShortString plus a length up to maxShortString precedes text for which IsPlain holds.
	tagShortString = 0x20
	maxShortString = 0xff - tagShortString
)

// ErrCorruptRow means that stored bytes are not a row of the table.
var ErrCorruptRow = errors.New("corrupt row")

// AppendRow appends the row that holds fields, which are indexed by column id.
func AppendRow(dst []byte, fields []Value) Row {
	for len(fields) > 0 && fields[len(fields)-1].Kind == Absent {
		fields = fields[:len(fields)-1]
	}
	dst = append(dst, rowFormatVersion)
	for _, field := range fields {
		dst = appendField(dst, field)
	}
	return dst
}

func appendField(dst []byte, field Value) []byte {
	switch field.Kind {
	case Absent:
		return append(dst, tagAbsent)
	case Null:
		return append(dst, tagNull)
	case Boolean:
		return append(dst, tagFalse+byte(field.Number))
	case Number:
		if integer, ok := ConvertToSafeInteger(field.Number); ok {
			return binary.AppendVarint(append(dst, tagInteger), integer)
		}
		return binary.LittleEndian.AppendUint64(append(dst, tagFloat), math.Float64bits(field.Number))
	case String:
		if len(field.Text) <= maxShortString && IsPlain(field.Text) {
			return append(append(dst, tagShortString+byte(len(field.Text))), field.Text...)
		}
		dst = append(dst, tagString)
	default:
		dst = append(dst, tagComposite)
	}
	return append(binary.AppendUvarint(dst, uint64(len(field.Text))), field.Text...)
}

// FirstFieldOffset is where the fields of a Row start.
const FirstFieldOffset = 1

// CheckVersion returns an ErrCorruptRow unless the row has the format that this package reads.
func (r Row) CheckVersion() error {
	if len(r) > 0 && r[0] == rowFormatVersion {
		return nil
	}
	return r.newVersionError()
}

func (r Row) newVersionError() error {
	return fmt.Errorf("%w: format version %x, but this server reads only version %d",
		ErrCorruptRow, []byte(r[:min(len(r), 1)]), rowFormatVersion)
}

// ReadShortString is the commonest case of ReadField, small enough to be inlined. It returns the next
// offset, or 0 for any other field.
func (r Row) ReadShortString(offset int) (text string, next int) {
	if next = offset + 1 + int(r[offset]) - tagShortString; offset < next && next <= len(r) {
		return viewAsString(r[offset+1 : next]), next
	}
	return "", 0
}

// ReadField decodes the field at offset and returns the next offset, or 0 if the row is corrupt.
func (r Row) ReadField(offset int, field *Value) int {
	tag, payload := r[offset], r[offset+1:]
	size := 0
	switch {
	case tag >= tagShortString:
		if size = int(tag - tagShortString); size > len(payload) {
			return 0
		}
		*field = NewString(viewAsString(payload[:size]))
	case tag == tagInteger:
		var integer int64
		if integer, size = binary.Varint(payload); size <= 0 {
			return 0
		}
		*field = NewNumber(float64(integer))
	case tag == tagFloat && len(payload) >= 8:
		size = 8
		*field = NewNumber(math.Float64frombits(binary.LittleEndian.Uint64(payload)))
	case tag == tagFalse || tag == tagTrue:
		*field = NewBoolean(tag == tagTrue)
	case tag == tagAbsent:
		*field = Value{}
	case tag == tagNull:
		*field = Value{Kind: Null}
	case tag == tagString || tag == tagComposite:
		length, start := binary.Uvarint(payload)
		if start <= 0 || length > uint64(len(payload)-start) {
			return 0
		}
		size = start + int(length)
		*field = NewString(viewAsString(payload[start:size]))
		if tag == tagComposite {
			field.Kind = Composite
		}
	default:
		return 0
	}
	return offset + 1 + size
}

// Get returns one field. It skips the fields before it without copying them.
func (r Row) Get(columnID int) (Value, error) {
	if err := r.CheckVersion(); err != nil {
		return Value{}, err
	}
	var field Value
	for id, offset := 0, FirstFieldOffset; offset < len(r); id++ {
		if offset = r.ReadField(offset, &field); offset == 0 {
			return Value{}, ErrCorruptRow
		}
		if id == columnID {
			return field, nil
		}
	}
	return Value{}, nil
}

// Decode sets every element of fields, which has one element per column of the table.
func (r Row) Decode(fields []Value) error {
	if err := r.CheckVersion(); err != nil {
		return err
	}
	id := 0
	for offset := FirstFieldOffset; offset < len(r); id++ {
		if id == len(fields) {
			return ErrCorruptRow
		}
		if offset = r.ReadField(offset, &fields[id]); offset == 0 {
			return ErrCorruptRow
		}
	}
	clear(fields[id:])
	return nil
}

// AppendJSON appends the row as an object. labels holds `"name":` for each column id.
func (r Row) AppendJSON(dst []byte, labels []string) ([]byte, error) {
	if err := r.CheckVersion(); err != nil {
		return nil, err
	}
	dst = append(dst, '{')
	var field Value
	for id, offset := 0, FirstFieldOffset; offset < len(r); id++ {
		tag := r[offset]
		if offset = r.ReadField(offset, &field); offset == 0 || id == len(labels) {
			return nil, ErrCorruptRow
		}
		switch {
		case tag >= tagShortString:
			dst = append(appendPlainString(append(dst, labels[id]...), field.Text), ',')
		case tag != tagAbsent:
			dst = append(field.AppendJSON(append(dst, labels[id]...)), ',')
		}
	}
	return CloseList(dst, '}'), nil
}
