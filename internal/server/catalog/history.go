package catalog

import (
	"fmt"
	"slices"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/schema"
)

// SchemaVersion is a schema that describes the rows from Timestamp on.
//
// Storage does not keep when a catalog version was activated. But a version is a timestamp between its proposal and its activation, and from then
// until its activation, every row is valid both in its schema and in the previous schema, with the same column ids.
type SchemaVersion struct {
	Timestamp kv.Timestamp
	*schema.Schema
}

// ListSchemas returns, newest first, the schemas of the rows from the timestamp from up to the stamp to. The last is empty if
// nothing was deployed at from.
func (c *Catalog) ListSchemas(from kv.Timestamp, to kv.Stamp) (versions []SchemaVersion, _ error) {
	for at := to; ; {
		loaded := c.findProgram(at.CatalogVersion)
		if loaded == nil { // getProgram would evict a current program
			stored, err := readRecord(c.Store, at)
			if err != nil {
				return nil, err
			}
			loaded = &program{record: stored, schema: stored.compileSchema()}
		}
		versions = append(versions, SchemaVersion{at.CatalogVersion, loaded.schema})
		if at.CatalogVersion <= from {
			return versions, nil
		}
		var err error
		if at, err = loaded.record.findPrevious(at.CatalogVersion); err != nil {
			return nil, err
		}
	}
}

// findPrevious returns a stamp at which the predecessor of r was current. version is the catalog version of r.
func (r *record) findPrevious(version uint64) (kv.Stamp, error) {
	if r.PreviousVersion == nil {
		return kv.Stamp{}, fmt.Errorf("%w: an earlier release wrote catalog version %d", kv.ErrSnapshotTooOld, version)
	}
	return kv.Stamp{Timestamp: version, CatalogVersion: *r.PreviousVersion}, nil
}

// ListActivations returns, oldest first, the catalog versions that followed from up to the stamp to. Each has the first timestamp above
// from at which it could have been activated: its record had been committed by then.
func ListActivations(store kv.Store, from, to kv.Stamp) (activations []kv.Stamp, _ error) {
	for at := to; at.CatalogVersion > from.CatalogVersion; {
		stored, err := readRecord(store, at)
		if err != nil {
			return nil, err
		}
		writes, err := store.Read(at, []kv.ReadRange{{Span: kv.Span{Start: getRecordKey(at.CatalogVersion)}, ChangesAfter: from.Timestamp}}, storageTimeout)
		if err != nil {
			return nil, err
		}
		activation := kv.Stamp{Timestamp: from.Timestamp + 1, CatalogVersion: at.CatalogVersion}
		if timestamps := writes[0].Timestamps; len(timestamps) > 0 {
			activation.Timestamp = timestamps[0]
		}
		activation.Timestamp = max(activation.Timestamp, at.CatalogVersion+1) // a version may be ahead of its record
		activations = slices.Insert(activations, 0, activation)
		if at, err = stored.findPrevious(at.CatalogVersion); err != nil {
			return nil, err
		}
	}
	return activations, nil
}
