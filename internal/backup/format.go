// Package backup copies the whole database, as of one timestamp, to a directory or an S3-compatible
// bucket, and restores it into a new cluster.
//
// A backup is chunk files and a manifest. A chunk is a zstd-compressed wire.ReadResult. The manifest
// has the checksum of each chunk and of itself, and is written last: without it there is no backup.
package backup

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"

	"github.com/klauspost/compress/zstd"

	"github.com/readset/readset/internal/kv"
	"github.com/readset/readset/internal/wire"
)

const (
	formatVersion = 1
	manifestName  = "manifest.json"

	// targetChunkBytes is the size, before compression, at which a chunk is closed.
	targetChunkBytes = 16 << 20
	maxChunkBytes    = 128 << 20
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
	text, err := json.Marshal(manifest)
	if err != nil {
		return nil, err
	}
	return json.Marshal(manifestFile{FormatVersion: formatVersion, SHA256: computeChecksum(text), Backup: text})
}

func decodeManifest(contents []byte) (*Manifest, error) {
	var file manifestFile
	if err := json.Unmarshal(contents, &file); err != nil {
		return nil, fmt.Errorf("%w: %s: %w", ErrDamaged, manifestName, err)
	}
	if file.FormatVersion != formatVersion {
		return nil, fmt.Errorf("%s has format version %d, and this binary supports only %d", manifestName, file.FormatVersion, formatVersion)
	}
	manifest := &Manifest{}
	if computeChecksum(file.Backup) != file.SHA256 || json.Unmarshal(file.Backup, manifest) != nil {
		return nil, fmt.Errorf("%w: %s does not match its checksum", ErrDamaged, manifestName)
	}
	return manifest, nil
}

func readManifest(ctx context.Context, location Location) (*Manifest, error) {
	contents, err := readFile(ctx, location, manifestName, maxManifestBytes)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%v has no %s: it is not a backup, or the backup did not finish", location, manifestName)
	} else if err != nil {
		return nil, fmt.Errorf("read %s from %v: %w", manifestName, location, err)
	}
	return decodeManifest(contents)
}

func writeChunk(ctx context.Context, location Location, name string, pairs []*wire.Pair) (Chunk, error) {
	encoded, err := (&wire.ReadResult{Pairs: pairs}).MarshalVT()
	if err != nil {
		return Chunk{}, err
	}
	compressed := zstd.EncodeTo(nil, encoded)
	chunk := Chunk{Name: name, SHA256: computeChecksum(compressed), PairCount: len(pairs)}
	for _, pair := range pairs {
		chunk.DataBytes += int64(len(pair.Key) + len(pair.Value))
	}
	if err := location.writeFile(ctx, name, compressed); err != nil {
		return Chunk{}, fmt.Errorf("write %s to %v: %w", name, location, err)
	}
	return chunk, nil
}

func readChunk(ctx context.Context, location Location, chunk Chunk) ([]*wire.Pair, error) {
	compressed, err := readFile(ctx, location, chunk.Name, maxChunkBytes)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w: %s is missing", ErrDamaged, chunk.Name)
	} else if err != nil {
		return nil, fmt.Errorf("read %s from %v: %w", chunk.Name, location, err)
	}
	if computeChecksum(compressed) != chunk.SHA256 {
		return nil, fmt.Errorf("%w: %s does not match its checksum", ErrDamaged, chunk.Name)
	}
	encoded, err := zstd.DecodeTo(nil, compressed)
	decoded := &wire.ReadResult{}
	if err != nil || decoded.UnmarshalVT(encoded) != nil || len(decoded.Pairs) != chunk.PairCount {
		return nil, fmt.Errorf("%w: %s does not hold %d pairs", ErrDamaged, chunk.Name, chunk.PairCount)
	}
	return decoded.Pairs, nil
}
