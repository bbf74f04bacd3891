package engine

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/testing/knownissue"
)

func TestStoreOpensWithATornSector(t *testing.T) {
	t.Parallel()
	for _, a := range recordAppends(t, 1) {
		before, after := readFile(t, a.before, a.path), readFile(t, a.after, a.path)
		for _, offset := range []int{a.start + 1, a.start + lengthOffset + 1, max(a.start, a.end-sectorBytes/2), a.end - 1, a.end + 1} {
			torn := slices.Concat(after[:offset], before[min(offset, len(before)):])
			e, err := openTestStore(cloneWithFile(t, a.before, a.path, torn))
			require.NoError(t, err, "frame [%d, %d) torn at %d", a.start, a.end, offset)
			require.NoError(t, e.Close())
		}
	}
}

// A hole of under patternBytes equals damage. See journal/bugs/torn-sector.md.
func TestKnownIssueShortHoleInATornFrameIsRefused(t *testing.T) {
	t.Parallel()
	appends := recordAppends(t, 1)
	index := slices.IndexFunc(appends, func(a recordedAppend) bool {
		_, needsOneSync := newFrameCheck(t, a)
		return needsOneSync && a.end-a.start > sectorBytes
	})
	require.GreaterOrEqual(t, index, 0)
	a := appends[index]
	openWithHole := func(holeBytes int) error {
		torn, fill, offset := readFile(t, a.after, a.path), readFile(t, a.before, a.path), a.start+frameHeaderBytes
		for torn[offset-1] == fill[offset-1] || torn[offset+holeBytes] == fill[offset+holeBytes] {
			offset++ // the pattern is random, and an equal byte would extend the hole
		}
		copy(torn[offset:offset+holeBytes], fill[offset:])
		e, err := openTestStore(cloneWithFile(t, a.before, a.path, torn))
		if err != nil {
			require.ErrorContains(t, err, "was written in full")
			return err
		}
		require.NoError(t, e.Close())
		return nil
	}
	require.NoError(t, openWithHole(patternBytes))
	knownissue.ExpectFailure(t, openWithHole(patternBytes-1))
}

// newFrameCheck returns isTornOrUnwritten for versions of the segment of a, and false unless a needed only one sync.
func newFrameCheck(t *testing.T, a recordedAppend) (isTorn func(data []byte) bool, needsOneSync bool) {
	s, _ := parseSegmentName(filepath.Base(a.path))
	fillEnd, sequence := len(readFile(t, a.before, a.path)), binary.LittleEndian.Uint64(readFile(t, a.after, a.path)[a.start+sequenceOffset:])
	isTorn = func(data []byte) bool { return isTornOrUnwritten(data[:fillEnd], a.start, s.marker, sequence) }
	return isTorn, !needsTailSync(int64(a.start), int64(a.end), int64(fillEnd))
}

func TestFrameTornAtAnyByteIsAccepted(t *testing.T) {
	t.Parallel()
	for _, a := range recordAppends(t, 3) {
		isTorn, _ := newFrameCheck(t, a)
		torn, after := readFile(t, a.before, a.path), readFile(t, a.after, a.path)
		for offset := a.start; offset < min(a.end, len(torn)); offset++ {
			if torn[offset] = after[offset]; offset < a.start+3*sectorBytes || offset > a.end-sectorBytes {
				require.True(t, isTorn(torn), "frame [%d, %d) torn after %d", a.start, a.end, offset)
			}
		}
	}
}

func TestDamageToAnyBytesOfAFrameIsNoTornWrite(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(4, 0))
	for _, a := range recordAppends(t, 4) {
		isTorn, needsOneSync := newFrameCheck(t, a)
		data := readFile(t, a.after, a.path)
		for offset := a.start; needsOneSync && offset < min(a.end, a.start+3*sectorBytes); offset += 1 + (offset-a.start)/64 {
			for _, byteCount := range []int{1, 2, 8, 100} {
				damaged := data[offset : offset+min(byteCount, len(data)-offset)]
				original := bytes.Clone(damaged)
				for index := range damaged {
					damaged[index] ^= byte(1 + random.IntN(255))
				}
				require.False(t, isTorn(data), "frame [%d, %d) with %d damaged bytes at %d", a.start, a.end, byteCount, offset)
				copy(damaged, original)
			}
		}
	}
}

func TestTailRecordTornAtAnyByteIsAccepted(t *testing.T) {
	t.Parallel()
	a, path := recordAppends(t, 5)[23], filepath.Join(testStoreDirectory, tailName) // which extends the fill, so its record is synced
	before, after := readFile(t, a.before, path), readFile(t, a.after, path)
	require.NotEqual(t, before, after)
	for offset := range sectorBytes {
		require.NoError(t, verifyWithSegment(t, a.after, path, slices.Concat(after[:offset], before[offset:])), "torn at %d", offset)
	}
}
