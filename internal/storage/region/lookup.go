package region

import (
	"slices"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/wire"
	"github.com/readset/readset/internal/storage/disk"
	"github.com/readset/readset/internal/storage/engine"
	"github.com/readset/readset/internal/storage/format"
	"github.com/readset/readset/internal/storage/mvcc"
)

// Lookup finds the stored records of some requests, and whether some keys have a value. Its Read runs outside the region's actor,
// since the disk may be slow. The state marks the result as outdated when it writes any of them.
type Lookup struct {
	Duplicates []*wire.CommittedRequest
	HasValue   bool
	IsOutdated bool

	storedRecords []*format.RequestRecord // those that are not later than every record
	rowKeys       kv.PackedSpans
	watchedKeys   []string // the rows' keys and the records' hashes
}

// StartLookup returns a Lookup of records and of the points rowKeys. EndLookup must follow.
func (s *State) StartLookup(records []*format.RequestRecord, rowKeys kv.PackedSpans) *Lookup {
	lookup := &Lookup{rowKeys: rowKeys}
	for _, record := range records {
		if record.RestoredTimestamp != 0 { // a restore replaces records
			continue
		}
		lookup.watchedKeys = append(lookup.watchedKeys, string(record.Hash))
		if record.TimeMillis <= s.Applied.MaxRequestMillis {
			lookup.storedRecords = append(lookup.storedRecords, record)
		}
	}
	for key := range rowKeys.All() {
		lookup.watchedKeys = append(lookup.watchedKeys, string(key.Start))
	}
	if s.lookups == nil {
		s.lookups = map[string][]*Lookup{}
	}
	for _, key := range lookup.watchedKeys {
		s.lookups[key] = append(s.lookups[key], lookup)
	}
	return lookup
}

// EndLookup stops watching the keys of lookup.
func (s *State) EndLookup(lookup *Lookup) {
	for _, key := range lookup.watchedKeys {
		if others := slices.DeleteFunc(s.lookups[key], func(other *Lookup) bool { return other == lookup }); len(others) > 0 {
			s.lookups[key] = others
		} else {
			delete(s.lookups, key)
		}
	}
}

func (s *State) outdateLookups(key []byte) {
	for _, lookup := range s.lookups[string(key)] {
		lookup.IsOutdated = true
	}
}

// NeedsRead reports whether the result depends on the disk.
func (l *Lookup) NeedsRead() bool { return len(l.storedRecords)+len(l.rowKeys) > 0 }

// Read sets Duplicates and HasValue. reader must have the writes before StartLookup.
func (l *Lookup) Read(reader engine.Reader) (err error) {
	defer disk.Recover(&err)
	for _, record := range l.storedRecords {
		if committed := FindRequest(reader, record); committed != nil {
			l.Duplicates = append(l.Duplicates, committed)
		}
	}
	if len(l.rowKeys) > 0 {
		l.HasValue, err = mvcc.HasValue(reader, l.rowKeys)
	}
	return err
}
