package catalog

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"slices"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/klauspost/compress/zstd"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/protocol/errorcode"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/keyspace"
	"github.com/readset/readset/internal/server/schema"
)

const (
	// Version 2 added component.Signatures and schema.GoConstraint. Version 1 is read as it is.
	recordFormatVersion = 2
	// Version 3 is read as version 2. Release d8c76a2 stored it during the first upgrade of a Go app.

	// indexKindsFormatVersion is used only with an index that earlier releases would maintain wrongly, as after a restore.
	indexKindsFormatVersion = 4
	// indexTypesFormatVersion is likewise used only with an aggregate, geospatial or search index.
	indexTypesFormatVersion = 5
	// lifetimeFormatVersion is used only with a table whose rows expire.
	lifetimeFormatVersion = 6
	// searchTermsFormatVersion is used only with a search index whose terms are not index.FirstTerms.
	searchTermsFormatVersion = 7

	storageTimeout = 10 * time.Second

	// MaxBundleBytes limits a TypeScript bundle, which is stored in one transaction.
	MaxBundleBytes   = 24 << 20
	bundleChunkBytes = 1 << 20

	maxReleaseBytes     = 1900 << 10
	compressedRecordTag = 'z' // JSON cannot start with it
)

// record is the content of one catalog version. It is immutable once written.
type record struct {
	FormatVersion int     `json:"formatVersion"`
	Active        release `json:"active"`
	// Target becomes active once the existing rows are checked and its indexes are backfilled.
	Target *release `json:"target,omitzero"`
	// IsEnforced means that the rows are ready, and that a write which violates Target now fails.
	IsEnforced bool `json:"isEnforced,omitzero"`
	// IsHotfix means that the code of Target becomes active before its schema; see hotfix.go.
	IsHotfix bool `json:"isHotfix,omitzero"`
	// HasBegunRebuild keeps a rebuild of the search indexes that a row has refused from starting again; see terms.go.
	HasBegunRebuild bool `json:"hasBegunRebuild,omitzero"`
	// Refusal says why the last target was abandoned.
	Refusal *refusal `json:"refusal,omitzero"`
	// DroppedIndexIDs are unused indexes that may still have entries.
	DroppedIndexIDs []uint64 `json:"droppedIndexIds,omitempty"`
	// publish sets these four. PreviousVersion is nil in a record that an earlier release wrote.
	PreviousVersion *uint64       `json:"previousVersion,omitzero"`
	StaleExpiries   staleExpiries `json:"staleExpiries,omitzero"`
	exactHistory
	indexVerification

	deployOrder

	endsRewrite bool // tells publish that the rows of StaleExpiries have been rewritten
}

// release is a schema and the code that runs on it.
type release struct {
	ID         uint64          `json:"id"` // the catalog version that proposed it
	Layout     schema.Layout   `json:"layout"`
	Go         component       `json:"go,omitzero"`
	TypeScript component       `json:"typescript,omitzero"`
	GoCheck    *schema.GoCheck `json:"goCheck,omitzero"` // of a target
	// DefersExtensions is set in a target with a longer lifetime, unless an earlier release proposed it; see listEarlyExtensions.
	DefersExtensions bool `json:"defersExtensions,omitzero"`

	ScheduleVersions scheduleVersions `json:"scheduleVersions,omitempty"`

	comparedGoSignatures []signature // of a planned release; see goDeclarations
}

// component is the code of one language. Its Version is empty if there is none.
type component struct {
	Version    string   `json:"version"` // for TypeScript, the hash of the bundle
	ChunkCount int      `json:"chunkCount,omitzero"`
	Tables     []string `json:"tables"`
	Functions  []string `json:"functions"` // sorted
	// Signatures is stored for Go, whose code the next version lacks. It is nil if the component was
	// written in format version 1.
	Signatures []signature `json:"signatures,omitzero"`
	// HasExactTypes is false for Go code that a release up to 9c81c87 registered. Its Signatures lack Go constraints, and
	// some of its validators are opaque; see schema.Validator.OpaqueName.
	HasExactTypes bool `json:"hasExactTypes,omitzero"`
}

type refusal struct {
	ReleaseID uint64 `json:"releaseId"`
	Reason    string `json:"reason"`
	// IsAbandoned means that no row violated the release, but that it had no server, or lost the region of a new index.
	IsAbandoned bool `json:"isAbandoned,omitzero"`
}

func (r *refusal) toError() error {
	if r.IsAbandoned {
		return newRefusal("nothing was deployed: %s", r.Reason)
	}
	return newRefusal("the schema is refused: %s", r.Reason)
}

func newComponent(version string, code Code) component {
	described := component{Version: version, Functions: slices.Sorted(slices.Values(code.ListFunctions()))}
	for _, table := range code.GetDefinition().Tables {
		described.Tables = append(described.Tables, table.Name)
	}
	return described
}

func (c *component) hasFunction(name string) bool {
	_, exists := slices.BinarySearch(c.Functions, name)
	return exists
}

func (r *release) findExtendedIndex() string {
	if r == nil {
		return ""
	}
	return r.Layout.GetDefinition().FindExtendedIndex()
}

func (r *release) hasTypedIndex() bool {
	return r != nil && r.Layout.GetDefinition().FindTypedIndex() != ""
}

// getFormatVersion returns the lowest format version that has the content of r.
func (r *record) getFormatVersion() int {
	if r.Active.hasLaterTerms() || r.Target.hasLaterTerms() {
		return searchTermsFormatVersion
	}
	if r.Active.hasLifetime() || r.Target.hasLifetime() {
		return lifetimeFormatVersion
	}
	if r.Active.hasTypedIndex() || r.Target.hasTypedIndex() {
		return indexTypesFormatVersion
	}
	if r.Active.findExtendedIndex() != "" || r.Target.findExtendedIndex() != "" {
		return indexKindsFormatVersion
	}
	return recordFormatVersion
}

func (r *record) compileSchema() *schema.Schema {
	if r.Target == nil {
		return r.markStaleTables(schema.Compile(r.Active.Layout, nil))
	}
	target := &schema.Target{Layout: r.Target.Layout, GoCheck: r.Target.GoCheck}
	if r.Active.Go.lacksGoConstraints() && !r.isCheckingLegacyRows() {
		// All Go constraints count as new, so they would be checked.
		target.Layout.Tables = slices.Clone(target.Layout.Tables)
		for position, layout := range target.Layout.Tables {
			target.Layout.Tables[position].Definition = layout.Definition.RemoveGoConstraints()
		}
	}
	if !r.IsEnforced {
		target.ViolationKey = getViolationKey(r.Target.ID)
	}
	return r.markStaleTables(schema.Compile(r.Active.Layout, target))
}

// A release's progress and violation follow
// the record that proposed it, so that one range holds everything about the versions before another.
func getRecordKey(version uint64) []byte {
	return binary.BigEndian.AppendUint64(keyspace.CatalogVersions.NewKey(), version)
}

func getProgressKey(releaseID uint64) []byte  { return append(getRecordKey(releaseID), 'p') }
func getViolationKey(releaseID uint64) []byte { return append(getRecordKey(releaseID), 'x') }

func getChunkKey(bundleHash string, chunkIndex int) []byte {
	return append(append(keyspace.BundleChunks.NewKey(), bundleHash...), byte(chunkIndex))
}

func hashContent(content []byte) string {
	digest := sha256.Sum256(content)
	return hex.EncodeToString(digest[:])
}

// encodeJSON encodes a value of this package, which cannot fail.
func encodeJSON(source any) []byte {
	encoded, err := json.Marshal(source)
	if err != nil {
		panic(fmt.Sprintf("encode %T: %v", source, err))
	}
	return encoded
}

// encodeStored compresses only a value that needs it.
func encodeStored(source any) []byte {
	encoded := encodeJSON(source)
	if len(encoded) <= kv.MaxValueBytes {
		return encoded
	}
	return zstd.EncodeTo([]byte{compressedRecordTag}, encoded)
}

// checkSize leaves room in a record for two releases and its other fields.
func (r *release) checkSize() error {
	encoded := encodeJSON(r)
	if len(encoded) > maxReleaseBytes {
		encoded = zstd.EncodeTo(nil, encoded)
	}
	if len(encoded) > maxReleaseBytes {
		return function.NewLimitError("the schema and the function signatures have %d bytes when compressed, and the limit is %d", len(encoded), maxReleaseBytes)
	}
	return nil
}

// decompressStored returns the JSON in a result of encodeStored.
func decompressStored(encoded []byte) ([]byte, error) {
	if bytes.HasPrefix(encoded, []byte{compressedRecordTag}) {
		return zstd.DecodeTo(nil, encoded[1:])
	}
	return encoded, nil
}

func decodeRecord(encoded []byte) (*record, error) {
	encoded, err := decompressStored(encoded)
	if err != nil {
		return nil, fmt.Errorf("decompress catalog record: %w", err)
	}
	var decoded record
	err = json.Unmarshal(encoded, &decoded)
	if decoded.FormatVersion > searchTermsFormatVersion {
		return nil, function.NewError(errorcode.Unavailable, "the catalog has format version %d, but this server reads "+
			"only up to version %d; upgrade it", decoded.FormatVersion, searchTermsFormatVersion)
	}
	if err != nil {
		return nil, fmt.Errorf("decode catalog record: %w", err)
	}
	return &decoded, nil
}

// readImmutableValue reads a record, whose key has its version, or a chunk, whose key has the hash of its bundle. It needs only one
// replica of the catalog's region.
func readImmutableValue(store kv.Store, at kv.Stamp, key []byte) ([]byte, error) {
	results, err := store.Read(at, []kv.ReadRange{{Span: kv.Span{Start: key}, IsImmutable: true}}, storageTimeout)
	if err != nil || len(results[0].Pairs) == 0 {
		return nil, err
	}
	return results[0].Pairs[0].Value, nil
}

func readRecord(store kv.Store, at kv.Stamp) (*record, error) {
	if at.CatalogVersion == 0 {
		return &record{}, nil
	}
	if err := function.CheckNotRestoring(at); err != nil {
		return nil, err
	}
	encoded, err := readImmutableValue(store, at, getRecordKey(at.CatalogVersion))
	if err == nil && encoded == nil {
		err = kv.ErrSnapshotTooOld // the version was replaced and its record deleted
	}
	if err != nil {
		return nil, fmt.Errorf("read catalog version %d: %w", at.CatalogVersion, err)
	}
	return decodeRecord(encoded)
}

func readBundle(store kv.Store, at kv.Stamp, stored component) ([]byte, error) {
	var bundle []byte
	for chunkIndex := range stored.ChunkCount {
		chunk, err := readImmutableValue(store, at, getChunkKey(stored.Version, chunkIndex))
		if err != nil {
			return nil, fmt.Errorf("read bundle %s: %w", stored.Version, err)
		}
		bundle = append(bundle, chunk...)
	}
	return bundle, nil
}

// ReadSchema returns the current schema, for a tool that runs no functions.
func ReadSchema(store kv.Store) (*schema.Schema, error) {
	at, err := store.GetFreshStamp(storageTimeout)
	if err != nil {
		return nil, err
	}
	return ReadSchemaAt(store, at)
}

// ReadSchemaAt is ReadSchema for the schema in force at the stamp.
func ReadSchemaAt(store kv.Store, at kv.Stamp) (*schema.Schema, error) {
	current, err := readRecord(store, at)
	if err != nil {
		return nil, err
	}
	return current.compileSchema(), nil
}
