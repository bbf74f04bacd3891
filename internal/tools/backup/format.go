// Package backup copies the whole database, as of one timestamp, to a directory or an S3-compatible
// bucket, and restores it into a new cluster.
//
// A backup is chunk files and a manifest. The manifest
// has the checksum of each chunk and of itself, and is written last: without it there is no backup. A continuous backup
// adds a log of all commits; see archive.go.
package backup

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"

	"github.com/readset/readset/internal/cluster/clusterversion"
	"github.com/readset/readset/internal/cluster/kv"
)

const (
	// Version 1 has no request records. Version 3 adds Manifest.MinClusterVersion, and is written only with it.
	formatVersion    = 3
	manifestName     = "manifest.json"
	maxManifestBytes = 1 << 30
)

// ErrDamaged is the error of a backup that is incomplete or has changed.
var ErrDamaged = errors.New("the backup is damaged")

// Manifest describes a complete backup.
type Manifest struct {
	Timestamp      kv.Timestamp `json:"timestamp"`
	CatalogVersion uint64       `json:"catalogVersion"`
	// RegionStarts lets a restored cluster begin with the splits that load had caused.
	RegionStarts [][]byte `json:"regionStarts"`
	Chunks       []Chunk  `json:"chunks"` // in key order
	// RequestChunks hold the records of all requests with a time of at least RequestFloorMillis, which came from clocks that were ahead.
	RequestFloorMillis uint64  `json:"requestFloorMillis"`
	RequestChunks      []Chunk `json:"requestChunks"`
	// UnrecordedRequestMillis is that of kvclient.RequestFloors.
	UnrecordedRequestMillis uint64 `json:"unrecordedRequestMillis,omitempty"`
	// HasLifetimes means that the cluster has had a table whose rows expire.
	HasLifetimes bool       `json:"hasLifetimes,omitempty"`
	Variables    *Variables `json:"variables,omitempty"` // nil if there are none
	// MinClusterVersion is the cluster version that the contents need, or 0.
	MinClusterVersion clusterversion.Version `json:"minClusterVersion,omitempty"`
	// ExtensionTime is the result of catalog.ReadExtensionTime. The chunks then also have the values that have expired since.
	ExtensionTime kv.Timestamp `json:"extensionTime,omitempty"`
	archiveIdentity
	// LogSegmentCount is set by Verify and Restore, if so many segments of a continuous backup lead from Chunks to Timestamp.
	LogSegmentCount int `json:"-"`
	// AreActionsPaused is set by Restore, unless the cluster version is too low for that.
	AreActionsPaused bool `json:"-"`
}

// archiveIdentity is in each full backup and segment of a continuous backup, except in those of release 7038974d. A file
// that has it ends at a mark; see history.go.
type archiveIdentity struct {
	ClusterID uint64 `json:"clusterId,omitempty"`
	// HoldID is the id of the changelog.Hold of the archive. It is drawn at random, and passed on from file to file.
	HoldID uint64 `json:"holdId,omitempty"`
}

// Chunk describes one file of pairs.
type Chunk struct {
	Name      string `json:"name"`
	SHA256    string `json:"sha256"`
	PairCount int    `json:"pairCount"`
	DataBytes int64  `json:"dataBytes"` // of the keys and values
}

// manifestFile is the stored form of a Manifest.
type manifestFile struct {
	FormatVersion int             `json:"formatVersion"`
	SHA256        string          `json:"sha256"` // of the text of Backup
	Backup        json.RawMessage `json:"backup"`
}

// GetTotals returns the number of pairs in the backup, and the size of their keys and values.
func (m *Manifest) GetTotals() (pairCount int, dataBytes int64) {
	for _, chunk := range m.Chunks {
		pairCount, dataBytes = pairCount+chunk.PairCount, dataBytes+chunk.DataBytes
	}
	return pairCount, dataBytes
}

func computeChecksum(contents []byte) string {
	sum := sha256.Sum256(contents)
	return hex.EncodeToString(sum[:])
}

func encodeManifest(manifest *Manifest) ([]byte, error) {
	if manifest.MinClusterVersion == 0 {
		return encodeRecord(2, manifest)
	}
	return encodeRecord(formatVersion, manifest)
}

func encodeRecord(version int, record any) ([]byte, error) {
	text, err := json.Marshal(record)
	if err != nil {
		return nil, err
	}
	return json.Marshal(manifestFile{FormatVersion: version, SHA256: computeChecksum(text), Backup: text})
}

func decodeManifest(contents []byte) (*Manifest, error) {
	manifest := &Manifest{}
	if err := decodeRecord(manifestName, contents, manifest); err != nil {
		return nil, err
	}
	return manifest, nil
}

func decodeRecord(name string, contents []byte, record any) error {
	var file manifestFile
	if err := json.Unmarshal(contents, &file); err != nil {
		return fmt.Errorf("%w: %s: %w", ErrDamaged, name, err)
	}
	if file.FormatVersion < 1 || file.FormatVersion > formatVersion {
		return fmt.Errorf("%s has format version %d, and this binary supports 1 to %d", name, file.FormatVersion, formatVersion)
	}
	if computeChecksum(file.Backup) != file.SHA256 || json.Unmarshal(file.Backup, record) != nil {
		return fmt.Errorf("%w: %s does not match its checksum", ErrDamaged, name)
	}
	return nil
}

// missingManifestError is an ErrDamaged, since a full backup that was listed can lose its manifest.
type missingManifestError struct{ location Location }

func (e missingManifestError) Error() string {
	return fmt.Sprintf("%v has no %s, or an empty one: it is not a backup, or the backup did not finish", e.location, manifestName)
}

func (missingManifestError) Unwrap() error { return ErrDamaged }

func readManifest(ctx context.Context, location Location) (*Manifest, error) {
	contents, err := location.readFile(ctx, manifestName, maxManifestBytes)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, missingManifestError{location}
	} else if err != nil {
		return nil, fmt.Errorf("read %s from %v: %w", manifestName, location, err)
	}
	return decodeManifest(contents)
}
