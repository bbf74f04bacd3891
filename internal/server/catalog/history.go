package catalog

import (
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/schema"
)

// SchemaVersion is a schema that describes the rows from Timestamp on.
//
// Storage does not keep when a catalog version was activated. But a version is the timestamp at which it was proposed, and from then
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
		at = kv.Stamp{Timestamp: at.CatalogVersion, CatalogVersion: loaded.record.PreviousVersion}
	}
}
