// Package variablestore is the stored form of variables: the configuration and the secrets of an app.
//
// Each variable has a key of its own, so a query that reads one runs again only when that variable changes.
package variablestore

import (
	"regexp"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/keyspace"
	"github.com/readset/readset/internal/server/redact"
)

// Limits of variables.
const (
	MaxCount      = 512
	MaxNameBytes  = 128
	MaxValueBytes = 32 << 10
)

// formatVersion precedes each value, so an empty value is stored too.
const formatVersion = 1

var (
	prefix      = keyspace.Variables.NewKey()
	namePattern = regexp.MustCompile(`^[A-Za-z_][A-Za-z0-9_]*$`)
)

// Span contains the keys of all variables. It is immutable.
var Span = kv.Span{Start: prefix, End: kv.GetPrefixEnd(prefix)}

// IsValidName reports whether a variable can have the name.
func IsValidName(name string) bool { return len(name) <= MaxNameBytes && namePattern.MatchString(name) }

// NewKey returns the key of the variable called name.
func NewKey(name string) []byte { return append(prefix, name...) }

// GetName is the inverse of NewKey.
func GetName(key []byte) string { return string(key[len(prefix):]) }

// EncodeValue returns the stored form of value.
func EncodeValue(value string) []byte { return append([]byte{formatVersion}, value...) }

// DecodeValue is the inverse of EncodeValue. From then on, this process redacts the value.
func DecodeValue(stored []byte) string {
	value := string(stored[1:])
	redact.AddValue(value)
	return value
}
