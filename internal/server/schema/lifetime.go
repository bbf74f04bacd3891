package schema

import (
	"bytes"
	"cmp"
	"fmt"
	"time"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/value"
)

// maxLifetimeMillis is 100 years.
const maxLifetimeMillis = 36525 * 24 * 3600 * 1000

// Lifetime makes each row of a table expire Millis after the time in Field, which is in epoch milliseconds. A row without a number
// in Field never expires, and neither does a row of a table whose Lifetime is nil.
type Lifetime struct {
	Field  string `json:"field"`
	Millis int64  `json:"milliseconds"`
}

func (l *Lifetime) String() string {
	const dayMillis = 24 * 3600 * 1000
	if l.Millis >= dayMillis && l.Millis%dayMillis == 0 {
		return fmt.Sprintf("%dd after %s", l.Millis/dayMillis, l.Field)
	}
	return fmt.Sprintf("%v after %s", time.Duration(l.Millis)*time.Millisecond, l.Field)
}

// MayOutlast reports whether some row could expire later under l than under other. Either may be nil.
func (l *Lifetime) MayOutlast(other *Lifetime) bool {
	return other != nil && (l == nil || l.Field != other.Field || l.Millis > other.Millis)
}

func (t *TableDefinition) verifyLifetime() error {
	if t.Lifetime == nil {
		return nil
	}
	field := findField(t.Fields, t.Lifetime.Field)
	const allowedKinds = 1<<value.Number | 1<<value.Null
	switch {
	case field == nil:
		return fmt.Errorf("the table has no top-level field %q", t.Lifetime.Field)
	case !field.Validator.GetKinds().Has(value.Number) || field.Validator.GetKinds()&^allowedKinds != 0:
		return fmt.Errorf("field %q must be a number of milliseconds since the Unix epoch, and is %v", field.Name, field.Validator)
	case t.Lifetime.Millis < 0 || t.Lifetime.Millis > maxLifetimeMillis:
		return fmt.Errorf("the lifetime is %d ms, and must be from 0 to 100 years", t.Lifetime.Millis)
	}
	return nil
}

// FindExpiringTable returns the name of the first table with a Lifetime, or "".
func (d Definition) FindExpiringTable() string {
	for _, table := range d.Tables {
		if table.Lifetime != nil {
			return table.Name
		}
	}
	return ""
}

// ComputeExpiry returns the timestamp at which a row with fields, and each of its index entries, is stored to expire, or 0 for never.
func (t *Table) ComputeExpiry(fields []value.Value) kv.Timestamp {
	if t.Lifetime == nil {
		return 0
	}
	start := getField(fields, t.columnsByName[t.Lifetime.Field].ID)
	if start.Kind != value.Number {
		return 0
	}
	return function.ConvertMillis(start.Number + float64(t.Lifetime.Millis))
}

// ComputeExtendedExpiry returns the timestamp at which a stored row expires, or 0 for never. That is later than its stored expiry if
// the rewrite of a longer lifetime has yet to reach it.
func (t *Table) ComputeExtendedExpiry(stored kv.Pair) (kv.Timestamp, error) {
	row, storedExpiry := kv.SplitExpiry(stored.Key, stored.Value)
	if t.ExtensionTime == 0 || storedExpiry <= t.ExtensionTime {
		return storedExpiry, nil
	}
	fields := make([]value.Value, len(t.Columns))
	if err := value.Row(row).Decode(fields); err != nil {
		return 0, err
	}
	if expiry := t.ComputeExpiry(fields); expiry == 0 || expiry > storedExpiry {
		return expiry, nil
	}
	return storedExpiry, nil
}

// FindExtendedIndex returns the element of ExtendedIndexes that has key, or nil.
func (s *Schema) FindExtendedIndex(key []byte) *Index {
	for _, extended := range s.ExtendedIndexes {
		if bytes.HasPrefix(key, extended.Prefix) {
			return extended
		}
	}
	return nil
}

// GetFirstExtensionTime returns the lowest ExtensionTime of the tables that have one, or 0.
func (s *Schema) GetFirstExtensionTime() (first kv.Timestamp) {
	for _, extended := range s.ExtendedIndexes {
		first = min(extended.Table.ExtensionTime, cmp.Or(first, extended.Table.ExtensionTime))
	}
	return first
}
