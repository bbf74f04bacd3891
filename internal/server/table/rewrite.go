package table

import (
	"bytes"
	"fmt"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/index"
	"github.com/readset/readset/internal/server/schema"
	"github.com/readset/readset/internal/server/value"
)

// Rewrite gives a batch of stored rows, and their index entries, the expiry that the lifetime of Table gives them. It also restores
// their missing entries in unique indexes. It works on stored values, which include their expiry and may have expired.
//
// Its writes stay correct at any later timestamp while the keys of Reads are unchanged, so their transaction needs no ValidUntil.
type Rewrite struct {
	Table *schema.Table
	// Timestamp is that of the snapshot from which all values are read.
	Timestamp kv.Timestamp
	// ExtensionTime, unless 0, is when a longer lifetime became active. A row whose stored expiry is above it still counts as live.
	ExtensionTime kv.Timestamp

	// ByteCount is the size of the rows and entries so far.
	ByteCount int
	// Finish sets these three.
	Writes     []kv.Pair
	Reads      [][]byte
	Duplicates []Duplicate

	rows []rewrittenRow
}

// Duplicate is two live rows with the same values in a unique index, which has only one of them.
type Duplicate struct {
	IndexPrefix []byte `json:"indexPrefix"`
	Text        string `json:"text"` // for the admin
}

type rewrittenRow struct {
	kv.Pair              // without its expiry
	storedExpiry, expiry kv.Timestamp
	entries              []kv.Pair
	exclusive            []exclusiveEntry
}

func hasExpired(expiry, timestamp kv.Timestamp) bool { return expiry != 0 && expiry <= timestamp }

// AddRow adds a stored row of Table.
func (r *Rewrite) AddRow(stored kv.Pair) error {
	row := rewrittenRow{Pair: stored}
	row.Value, row.storedExpiry = kv.SplitExpiry(stored.Key, stored.Value)
	fields := make([]value.Value, len(r.Table.Columns))
	if err := value.Row(row.Value).Decode(fields); err != nil {
		return fmt.Errorf("table %q, key %q: %w", r.Table.Name, row.Key, err)
	}
	row.expiry = r.Table.ComputeExpiry(fields)
	isExtensible := r.ExtensionTime != 0 && row.storedExpiry > r.ExtensionTime && !hasExpired(row.expiry, r.Timestamp)
	if hasExpired(row.storedExpiry, r.Timestamp) && !isExtensible {
		return nil
	}
	r.ByteCount += len(row.Key) + len(row.Value)
	primaryKey := row.Key[len(r.Table.Primary.Prefix):]
	for _, target := range r.Table.Indexes {
		entries, err := target.Kind.AppendEntries(nil, fields, primaryKey)
		if err != nil {
			return fmt.Errorf("table %q, key %q: %w", r.Table.Name, row.Key, err)
		}
		for _, entry := range entries {
			pair := entry.ToPair(primaryKey)
			r.ByteCount += len(pair.Key) + len(pair.Value)
			if entry.IsExclusive {
				row.exclusive = append(row.exclusive, exclusiveEntry{pair, target, row.Value})
			} else {
				row.entries = append(row.entries, pair)
			}
		}
	}
	r.rows = append(r.rows, row)
	return nil
}

// ListExclusiveKeys returns the keys whose stored values Finish needs.
func (r *Rewrite) ListExclusiveKeys() (keys [][]byte) {
	for _, row := range r.rows {
		for _, entry := range row.exclusive {
			keys = append(keys, entry.Key)
		}
	}
	return keys
}

// Finish computes the writes. storedEntries has the value of each key of ListExclusiveKeys that exists; Finish modifies it.
func (r *Rewrite) Finish(storedEntries map[string][]byte) {
	writtenKeys := map[string]bool{} // of exclusive entries, which several rows can take in turn if all but the last expire
	for _, row := range r.rows {
		available, duplicates := r.selectAvailableEntries(&row, storedEntries)
		if !hasExpired(row.expiry, r.Timestamp) {
			r.Duplicates = append(r.Duplicates, duplicates...)
		}
		needsWrite := row.expiry != row.storedExpiry
		for _, entry := range available {
			stored := kv.AddExpiry(entry.Value, row.expiry)
			if !bytes.Equal(storedEntries[string(entry.Key)], stored) {
				storedEntries[string(entry.Key)], writtenKeys[string(entry.Key)], needsWrite = stored, true, true
			}
		}
		if needsWrite {
			firstIndex := len(r.Writes)
			r.Writes, r.Reads = append(append(r.Writes, row.Pair), row.entries...), append(r.Reads, row.Key)
			addExpiry(r.Writes[firstIndex:], row.expiry)
		}
	}
	for key := range writtenKeys {
		r.Writes, r.Reads = append(r.Writes, kv.Pair{Key: []byte(key), Value: storedEntries[key]}), append(r.Reads, []byte(key))
	}
}

// selectAvailableEntries returns the exclusive entries of row that no other live row has, and describes the others.
func (r *Rewrite) selectAvailableEntries(row *rewrittenRow, storedEntries map[string][]byte) (available []kv.Pair, duplicates []Duplicate) {
	for _, entry := range row.exclusive {
		content, expiry := kv.SplitExpiry(entry.Key, storedEntries[string(entry.Key)])
		if content == nil || hasExpired(expiry, r.Timestamp) || bytes.Equal(content, entry.Value) {
			available = append(available, entry.Pair)
			continue
		}
		owner := index.GetPrimaryKey(kv.Pair{Key: entry.Key, Value: content})
		text := fmt.Sprintf("%s, so the index lacks the row with primary key %s",
			newDuplicateError(entry.index, owner).Detail, formatPrimaryKey(index.GetPrimaryKey(entry.Pair)))
		duplicates = append(duplicates, Duplicate{entry.index.Prefix, text})
	}
	return available, duplicates
}
