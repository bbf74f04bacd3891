package codec

import (
	"encoding/json"
	"fmt"

	"github.com/readset/readset/internal/server/patch"
)

// RawResult is the JSON result of a function, which is valid and so is encoded by copying it. Its zero value is null.
type RawResult struct {
	origin patch.Origin // first, so that reflection reads it before it finds a difference in text
	text   []byte       // immutable
}

// NewRawResult retains text.
func NewRawResult(text []byte, origin patch.Origin) RawResult { return RawResult{origin, text} }

func (r RawResult) appendText(dst []byte) []byte {
	if r.text == nil {
		return append(dst, "null"...)
	}
	return append(dst, r.text...)
}

// appendJSON makes the text a hole, as Codec.appendTraced does.
func (r RawResult) appendJSON(dst []byte) []byte {
	extended := r.appendText(dst)
	r.origin.AddHole(len(dst), len(extended))
	return extended
}

// copyText records that the function has looked at the text.
func (r RawResult) copyText() []byte {
	r.origin.Mark()
	return r.appendText(nil)
}

// MarshalJSON implements json.Marshaler.
func (r RawResult) MarshalJSON() ([]byte, error) { return r.copyText(), nil }

// Format implements fmt.Formatter, and formats the JSON text as a string.
func (r RawResult) Format(state fmt.State, verb rune) {
	_, _ = fmt.Fprintf(state, fmt.FormatString(state, verb), string(r.copyText())) // state is a buffer
}

// UnmarshalJSON implements json.Unmarshaler.
func (r *RawResult) UnmarshalJSON(text []byte) error {
	compact, err := Marshal(json.RawMessage(text))
	*r = RawResult{text: compact}
	return err
}
