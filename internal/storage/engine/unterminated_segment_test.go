package engine

import (
	"bytes"
	"errors"
	"hash/crc32"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/testing/knownissue"
)

// forEachUnterminatedFrame passes checkFrame segments as release 7038974d writes them: data ends with the frame of a, and fill has no frame.
func forEachUnterminatedFrame(t *testing.T, checkFrame func(a recordedAppend, data, fill []byte, verifySegment func([]byte) error)) {
	checkedCount := 0
	for _, a := range recordAppends(t, 6) {
		fillEnd, lastSectorBytes := len(readFile(t, a.before, a.path)), a.end%sectorBytes
		if needsTailSync(int64(a.start), int64(a.end), int64(fillEnd)) || lastSectorBytes < patternBytes || lastSectorBytes > sectorBytes-patternBytes {
			continue // release 7038974d syncs the tail record for such a frame
		}
		checkedCount++
		s, _ := parseSegmentName(filepath.Base(a.path))
		fill := bytes.Repeat(newFillSector(s.marker), fillEnd/sectorBytes)
		data := slices.Concat(readFile(t, a.after, a.path)[:a.end], fill[a.end:])
		tail := encodeRecord(map[string]any{
			"name": filepath.Join(logDirectoryName, filepath.Base(a.path)), "bytes": a.start, "crc32c": crc32.Checksum(data[:a.start], castagnoliTable), "fillEnd": fillEnd,
		})
		verifySegment := func(segmentData []byte) error {
			store := cloneWithFile(t, a.before, a.path, segmentData)
			file, err := store.Create(filepath.Join(testStoreDirectory, tailName), vfs.WriteCategoryUnspecified)
			require.NoError(t, err)
			_, err = file.Write(bytes.Clone(tail))
			require.NoError(t, errors.Join(err, file.Close()))
			return (&inventory{fileSystem: store, directory: testStoreDirectory}).verify()
		}
		checkFrame(a, data, fill, verifySegment)
	}
	require.GreaterOrEqual(t, checkedCount, 10)
}

func TestLogWithoutTerminatorsAcceptsATornFrameAndRefusesDamage(t *testing.T) {
	t.Parallel()
	forEachUnterminatedFrame(t, func(a recordedAppend, data, fill []byte, verifySegment func([]byte) error) {
		require.NoError(t, verifySegment(data))
		for offset := a.start; offset < a.end; offset += sectorBytes - offset%sectorBytes {
			require.NoError(t, verifySegment(slices.Concat(data[:offset], fill[offset:])), "frame [%d, %d) torn at %d", a.start, a.end, offset)
		}
		for _, offset := range []int{a.start, a.start + lengthOffset + 1, (a.start + a.end) / 2, a.end - 1} {
			damaged := bytes.Clone(data)
			damaged[offset] ^= 0x20
			require.ErrorContains(t, verifySegment(damaged), "was written in full", "frame [%d, %d) damaged at %d", a.start, a.end, offset)
		}
	})
}

// The rule for a log without terminators needs a whole sector of the pattern. See journal/bugs/torn-sector.md.
func TestKnownIssueTornSectorInALogWithoutTerminatorsIsRefused(t *testing.T) {
	t.Parallel()
	forEachUnterminatedFrame(t, func(a recordedAppend, data, fill []byte, verifySegment func([]byte) error) {
		offset := a.end - patternBytes
		if offset%sectorBytes < patternBytes {
			return // so few written bytes may equal the random pattern, and leave the sector unwritten
		}
		violation := verifySegment(slices.Concat(data[:offset], fill[offset:]))
		knownissue.ExpectFailure(t, violation)
		require.ErrorContains(t, violation, "was written in full")
	})
}
