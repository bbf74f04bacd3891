package protocol

import (
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"math"
	"strings"
)

// MaxHomeBytes bounds the home of a request id.
const MaxHomeBytes = 64

// HomeRule says how to compute the home of a mutation's request id: the key at which storage keeps the request's record. A wrong
// home costs only time.
type HomeRule struct {
	Prefix    string   `json:"prefix"` // hexadecimal
	Arguments []string `json:"args"`   // whose values follow Prefix
}

// HomeRules has the rule of each mutation that declares one, by name.
type HomeRules map[string]HomeRule

// AddHome returns the new requestID, a UUID, with the home that the rule of the call's function gives. The result is another
// id, so it must not be computed again for a retry.
func (r HomeRules) AddHome(requestID string, call Call) string {
	rule, hasRule := r[call.Function]
	if !hasRule {
		return requestID
	}
	var arguments map[string]json.RawMessage
	_ = json.Unmarshal(call.Arguments, &arguments) // the server refuses what is no object
	var components []byte
	for _, name := range rule.Arguments {
		component := encodeHomeComponent(arguments[name])
		if component == nil {
			break
		}
		components = append(components, component...)
	}
	home := rule.Prefix + hex.EncodeToString(components[:min(len(components), MaxHomeBytes)])
	return requestID + "." + home[:min(len(home), 2*MaxHomeBytes)]
}

var homeEscaper = strings.NewReplacer("\x00", "\x01\x01", "\x01", "\x01\x02")

// encodeHomeComponent encodes a JSON value as storage does in a key. It returns nil for a missing value, an array or an object.
func encodeHomeComponent(text json.RawMessage) []byte {
	var decoded any
	if json.Unmarshal(text, &decoded) != nil {
		return nil
	}
	switch value := decoded.(type) {
	case nil:
		return []byte{2}
	case bool:
		if value {
			return []byte{4}
		}
		return []byte{3}
	case float64:
		bits := math.Float64bits(value) | 1<<63
		if value < 0 {
			bits = ^bits
		}
		return binary.BigEndian.AppendUint64([]byte{5}, bits)
	case string:
		return []byte("\x06" + homeEscaper.Replace(value) + "\x00")
	}
	return nil
}
