package engine

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

// recordedAppend is one append to the log, with what a power loss leaves of the store before and after it.
type recordedAppend struct {
	path          string
	start, end    int // of the frame
	before, after *vfs.MemFS
}

// recordAppends appends frames that start and end at many offsets in a sector, the last of them beyond the first fill.
func recordAppends(t *testing.T, seed uint64) (appends []recordedAppend) {
	w := newStoreWriter(t, seed)
	log, end := w.engine.log, frameHeaderBytes // an open appends an empty frame
	appendUntil := func(nextEnd int) {
		frame := make([]byte, nextEnd-end-frameHeaderBytes)
		_, _ = rand.NewChaCha8([32]byte{byte(len(appends))}).Read(frame)
		before := w.fileSystem.CrashClone(vfs.CrashCloneCfg{})
		require.NoError(t, log.Append(frame))
		appends = append(appends, recordedAppend{log.getPath(log.current), end, nextEnd, before, w.fileSystem.CrashClone(vfs.CrashCloneCfg{})})
		end = nextEnd
	}
	for _, offset := range []int{0, 1, 7, 8, 100, 488, 489, 504, 505, 511, 200} {
		appendUntil((end/sectorBytes+2+w.random.IntN(2))*sectorBytes + offset)
		appendUntil(end + 60)
	}
	appendUntil(minFillBytes - 100)
	appendUntil(minFillBytes + 700)
	require.NoError(t, w.engine.Close())
	return appends
}

func verifyWithSegment(t *testing.T, fileSystem *vfs.MemFS, path string, data []byte) error {
	return (&inventory{fileSystem: cloneWithFile(t, fileSystem, path, data), directory: testStoreDirectory}).verify()
}

func TestFrameTornAtAnySectorIsAccepted(t *testing.T) {
	t.Parallel()
	for _, a := range recordAppends(t, 1) {
		before, after := readFile(t, a.before, a.path), readFile(t, a.after, a.path)
		firstSector, sectorCount := a.start/sectorBytes, (a.end-1)/sectorBytes-a.start/sectorBytes+1
		for writtenMask := range 1 << min(sectorCount, 4) {
			torn := slices.Concat(before, make([]byte, len(after)-len(before)))
			for index := range sectorCount {
				if offset := (firstSector + index) * sectorBytes; writtenMask>>(index%4)&1 == 1 {
					copy(torn[offset:], after[offset:offset+sectorBytes])
				}
			}
			require.NoError(t, verifyWithSegment(t, a.before, a.path, torn), "frame [%d, %d), writtenMask %04b", a.start, a.end, writtenMask)
		}
	}
}

func TestDamageToTheLastFrameAfterAPowerLossIsRefused(t *testing.T) {
	t.Parallel()
	for _, a := range recordAppends(t, 2) {
		data := readFile(t, a.after, a.path)
		require.NoError(t, verifyWithSegment(t, a.after, a.path, data))
		const lengthEnd = lengthOffset + 4
		for _, offset := range []int{0, checksumOffset, lengthOffset, lengthOffset + 1, lengthEnd - 1, sequenceOffset, (a.end - a.start) / 2, a.end - a.start - 1} {
			offset += a.start
			sectorEnd := (a.end + sectorBytes - 1) / sectorBytes * sectorBytes
			flipped, zeroed, overwritten := bytes.Clone(data), bytes.Clone(data), bytes.Clone(data)
			flipped[offset] ^= 0x20
			clear(zeroed[offset:sectorEnd])
			copy(overwritten[offset:], bytes.Repeat([]byte{0xff}, sectorEnd-offset))
			for name, damaged := range map[string][]byte{"flipped": flipped, "zeroed": zeroed, "overwritten": overwritten, "truncated": data[:offset]} {
				require.ErrorContains(t, verifyWithSegment(t, a.after, a.path, damaged), "is corrupt", "frame [%d, %d) %s at %d", a.start, a.end, name, offset)
			}
		}
	}
}

func TestMostAppendsNeedOneSync(t *testing.T) {
	t.Parallel()
	var syncCount atomic.Int64
	e, err := openTestStore(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileSyncData || operation.Kind == errorfs.OpFileSync {
			syncCount.Add(1)
		}
		return nil
	})))
	require.NoError(t, err)
	const appendCount = 500
	syncCount.Store(0)
	for index := range appendCount {
		require.NoError(t, e.log.Append(make([]byte, 300+index)))
	}
	require.InDelta(t, 1.1*appendCount, syncCount.Load(), 0.1*appendCount)
	require.NoError(t, e.Close())
}
