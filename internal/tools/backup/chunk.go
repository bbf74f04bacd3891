package backup

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/klauspost/compress/zstd"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/readset/readset/internal/cluster/kv"
)

// A chunk is this protobuf message, compressed with zstd:
//
//	message Chunk { repeated Pair pairs = 1; }
//	message Pair { bytes key = 1; bytes value = 2; }
const (
	pairField  = 1
	keyField   = 1
	valueField = 2

	// targetChunkBytes is the size, before compression, at which a chunk is closed.
	targetChunkBytes = 16 << 20
	maxChunkBytes    = 128 << 20
)

// chunkWriter divides pairs among files.
type chunkWriter struct {
	location   Location
	namePrefix string
	addBytes   func(int64)
	chunks     []Chunk
	open       Chunk
	encoded    []byte // of open
}

func appendField(output []byte, number protowire.Number, contents []byte) []byte {
	return protowire.AppendBytes(protowire.AppendTag(output, number, protowire.BytesType), contents)
}

func (w *chunkWriter) addPair(ctx context.Context, pair kv.Pair) error {
	var buffer [256]byte
	w.encoded = appendField(w.encoded, pairField, appendField(appendField(buffer[:0], keyField, pair.Key), valueField, pair.Value))
	w.open.PairCount++
	if w.open.DataBytes += int64(len(pair.Key) + len(pair.Value)); w.open.DataBytes < targetChunkBytes {
		return nil
	}
	return w.closeChunk(ctx)
}

func (w *chunkWriter) closeChunk(ctx context.Context) error {
	if w.open.PairCount == 0 {
		return nil
	}
	chunk, compressed := w.compressChunk(fmt.Sprintf("%s-%04d.chunk", w.namePrefix, len(w.chunks)))
	if err := w.location.createFile(ctx, chunk.Name, compressed); err != nil {
		return fmt.Errorf("write %s to %v: %w", chunk.Name, w.location, err)
	}
	w.addBytes(chunk.DataBytes)
	w.chunks, w.open, w.encoded = append(w.chunks, chunk), Chunk{}, w.encoded[:0]
	return nil
}

// compressChunk returns the open chunk under name.
func (w *chunkWriter) compressChunk(name string) (chunk Chunk, compressed []byte) {
	chunk, compressed = w.open, zstd.EncodeTo(nil, w.encoded)
	chunk.Name, chunk.SHA256 = name, computeChecksum(compressed)
	return chunk, compressed
}

// cutField returns nil for rest unless input starts with the field.
func cutField(input []byte, number protowire.Number) (contents, rest []byte) {
	found, kind, tagLength := protowire.ConsumeTag(input)
	if tagLength < 0 || found != number || kind != protowire.BytesType {
		return nil, nil
	}
	contents, length := protowire.ConsumeBytes(input[tagLength:])
	if length < 0 {
		return nil, nil
	}
	return contents, input[tagLength+length:]
}

// readRequiredFile reports a missing file as ErrDamaged.
func readRequiredFile(ctx context.Context, location Location, name string) ([]byte, error) {
	contents, err := location.readFile(ctx, name, maxChunkBytes)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w: %s is missing or empty", ErrDamaged, name)
	} else if err != nil {
		return nil, fmt.Errorf("read %s from %v: %w", name, location, err)
	}
	return contents, nil
}

func readChunk(ctx context.Context, location Location, chunk Chunk) ([]kv.Pair, error) {
	compressed, err := readRequiredFile(ctx, location, chunk.Name)
	if err != nil {
		return nil, err
	}
	return decodeChunk(compressed, chunk)
}

func decodeChunk(compressed []byte, chunk Chunk) (pairs []kv.Pair, _ error) {
	if computeChecksum(compressed) != chunk.SHA256 {
		return nil, fmt.Errorf("%w: %s does not match its checksum", ErrDamaged, chunk.Name)
	}
	const maxPairOverhead = 14 // of the tags and lengths
	encoded, err := zstd.DecodeTo(make([]byte, 0, min(chunk.DataBytes+maxPairOverhead*int64(chunk.PairCount), maxChunkBytes)), compressed)
	pairs = slices.Grow(pairs, min(chunk.PairCount, len(encoded)))
	for err == nil && len(encoded) > 0 {
		var fields []byte
		fields, encoded = cutField(encoded, pairField)
		key, fields := cutField(fields, keyField)
		if value, rest := cutField(fields, valueField); rest != nil {
			pairs = append(pairs, kv.Pair{Key: key, Value: value})
		}
	}
	if err != nil || len(pairs) != chunk.PairCount {
		return nil, fmt.Errorf("%w: %s does not hold %d pairs", ErrDamaged, chunk.Name, chunk.PairCount)
	}
	return pairs, nil
}

// requestKeyBytes is the size of the key of a request record's pair: its hash, and then its time and its commit timestamp as
// big-endian integers. Its home, if any, follows them. The value is its reply.
const requestKeyBytes = 32

func encodeRequest(request kv.CommittedRequest) kv.Pair {
	key := binary.BigEndian.AppendUint64(request.Hash[:], request.TimeMillis)
	return kv.Pair{Key: append(binary.BigEndian.AppendUint64(key, request.Timestamp), request.Home...), Value: request.Reply}
}

func decodeRequest(pair kv.Pair) (kv.Request, error) {
	if len(pair.Key) < requestKeyBytes {
		return kv.Request{}, fmt.Errorf("%w: a request record has a key of %d bytes", ErrDamaged, len(pair.Key))
	}
	return kv.Request{
		Hash: [16]byte(pair.Key), TimeMillis: binary.BigEndian.Uint64(pair.Key[16:]), RestoredTimestamp: binary.BigEndian.Uint64(pair.Key[24:]), Reply: pair.Value,
		Home: append([]byte(nil), pair.Key[requestKeyBytes:]...),
	}, nil
}
