package backup

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"fmt"

	"github.com/readset/readset/internal/cluster/changelog"
	"github.com/readset/readset/internal/cluster/clusterversion"
	"github.com/readset/readset/internal/cluster/kv"
)

const (
	segmentFormatVersion = 1
	timestampBytes       = 8
)

// segmentHeader describes the writes in (From, To]. The file of a segment is one line with the header, in a manifestFile, and then
// the bytes of Tail. Each pair of a chunk is a version: its key ends with its timestamp, in big-endian order, and an empty
// value is a delete. The versions of a segment are in key order, and then newest first.
type segmentHeader struct {
	From kv.Timestamp `json:"from"`
	To   kv.Timestamp `json:"to"`
	// PreviousName is the segment that ends at From. It is empty at the start of a log.
	PreviousName string  `json:"previousName,omitempty"`
	Chunks       []Chunk `json:"chunks,omitempty"`
	Tail         Chunk   `json:"tail"` // follows Chunks

	archiveIdentity
	CatalogVersion uint64 `json:"catalogVersion"` // at To
	// Activations are the result of catalog.ListActivations.
	Activations []activation `json:"activations,omitempty"`
	// MaxRequestMillis is at least the time of every request that has committed up to To.
	MaxRequestMillis uint64 `json:"maxRequestMillis"`
	// Unless RequestFloorMillis is 0, RequestChunks hold the records of the requests of this segment with a time of at least that.
	RequestFloorMillis uint64  `json:"requestFloorMillis,omitzero"`
	RequestChunks      []Chunk `json:"requestChunks,omitempty"`

	ClusterVersion clusterversion.Version `json:"clusterVersion"`
	HasLifetimes   bool                   `json:"hasLifetimes,omitempty"`
	// ClockLagMillis is kv.GetClockLag when the segment was written.
	ClockLagMillis int64 `json:"clockLagMillis,omitzero"`
	// VariablesTimestamp is the first write of a variable in the segment, or 0. Variables then has all of them as of To.
	VariablesTimestamp kv.Timestamp `json:"variablesTimestamp,omitempty"`
	Variables          *Variables   `json:"variables,omitempty"`
}

// getMaxUnrecordedMillis returns the latest time that a request of the segment may have without a record in it.
func (h *segmentHeader) getMaxUnrecordedMillis() uint64 {
	if h.RequestFloorMillis == 0 {
		return h.MaxRequestMillis
	}
	return min(h.MaxRequestMillis, h.RequestFloorMillis-1)
}

type activation struct {
	Timestamp      kv.Timestamp `json:"timestamp"`
	CatalogVersion uint64       `json:"catalogVersion"`
}

func encodeVersion(version changelog.Version) kv.Pair {
	key := append(make([]byte, 0, len(version.Key)+timestampBytes), version.Key...)
	return kv.Pair{Key: binary.BigEndian.AppendUint64(key, version.Timestamp), Value: version.Value}
}

// decodeVersion requires a result of encodeVersion.
func decodeVersion(pair kv.Pair) changelog.Version {
	length := len(pair.Key) - timestampBytes
	return changelog.Version{Pair: kv.Pair{Key: pair.Key[:length:length], Value: pair.Value}, Timestamp: binary.BigEndian.Uint64(pair.Key[length:])}
}

func encodeSegment(header *segmentHeader, tail []byte) ([]byte, error) {
	line, err := encodeRecord(segmentFormatVersion, header)
	return append(append(line, '\n'), tail...), err
}

// readSegment returns the header of a segment, and the pairs of its tail.
func readSegment(ctx context.Context, location Location, segment segmentRange) (*segmentHeader, []kv.Pair, error) {
	name := segment.getName()
	contents, err := readRequiredFile(ctx, location, name)
	if err != nil {
		return nil, nil, err
	}
	line, tail, _ := bytes.Cut(contents, []byte{'\n'})
	var (
		file   manifestFile
		header segmentHeader
	)
	switch isDecoded := json.Unmarshal(line, &file) == nil; {
	case isDecoded && file.FormatVersion > segmentFormatVersion:
		return nil, nil, fmt.Errorf("%s has format version %d, and this binary supports up to %d", name, file.FormatVersion, segmentFormatVersion)
	case !isDecoded || computeChecksum(file.Backup) != file.SHA256 || json.Unmarshal(file.Backup, &header) != nil:
		return nil, nil, fmt.Errorf("%w: %s does not match its checksum", ErrDamaged, name)
	case header.From != segment.from || header.To != segment.to:
		return nil, nil, fmt.Errorf("%w: %s holds the timestamps from %d to %d", ErrDamaged, name, header.From, header.To)
	}
	pairs, err := decodeChunk(tail, header.Tail)
	return &header, pairs, err
}
