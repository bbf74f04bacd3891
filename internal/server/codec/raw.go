package codec

import "encoding/json"

// RawResult is the JSON result of a function, which is valid and so is encoded by copying it. Its zero value is null.
type RawResult struct {
	text []byte // immutable
}

// NewRawResult retains text.
func NewRawResult(text []byte) RawResult { return RawResult{text} }

func (r RawResult) appendJSON(dst []byte) []byte {
	if r.text == nil {
		return append(dst, "null"...)
	}
	return append(dst, r.text...)
}

// MarshalJSON implements json.Marshaler.
func (r RawResult) MarshalJSON() ([]byte, error) { return r.appendJSON(nil), nil }

// UnmarshalJSON implements json.Unmarshaler.
func (r *RawResult) UnmarshalJSON(text []byte) (err error) {
	r.text, err = Marshal(json.RawMessage(text))
	return err
}
