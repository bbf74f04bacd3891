// Package unique is the index in which no two rows have the same fields. It omits the primary key from the keys of another kind,
// so duplicates are writes of one key, and concurrent ones conflict. See journal/index-kinds.md.
package unique

import (
	"github.com/readset/readset/internal/server/index"
	"github.com/readset/readset/internal/server/value"
)

// Kind implements index.Kind.
type Kind struct {
	index.Kind
	PrefixBytes int // the length of index.Descriptor.Prefix
}

// AppendEntries implements index.Kind. As in SQL, an entry with an absent or null field is no duplicate, so it keeps the primary key.
func (k Kind) AppendEntries(dst []index.Entry, fields []value.Value, primaryKey []byte) ([]index.Entry, error) {
	entries, err := k.Kind.AppendEntries(dst, fields, primaryKey)
	if err != nil {
		return dst, err
	}
	for entryIndex := len(dst); entryIndex < len(entries); entryIndex++ {
		key := entries[entryIndex].Key
		key = key[:len(key)-len(primaryKey)]
		if !hasMissingComponent(key[k.PrefixBytes:]) {
			entries[entryIndex] = index.Entry{Key: key, IsExclusive: true}
		}
	}
	return entries, nil
}

func hasMissingComponent(key []byte) bool {
	for component, rest, ok := value.CutKey(key); ok; component, rest, ok = value.CutKey(rest) {
		if component.Kind == value.Absent || component.Kind == value.Null {
			return true
		}
	}
	return false
}
