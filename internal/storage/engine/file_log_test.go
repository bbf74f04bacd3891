package engine

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func replayFrames(log Log) (frames []string, err error) {
	frames = []string{}
	err = log.Replay(func(frame []byte) error {
		frames = append(frames, string(frame))
		return nil
	})
	return frames, err
}

// reopenLog fails on damage at whichever step the log detects it.
func reopenLog(fileSystem vfs.FS) (*fileLog, []string, error) {
	log, err := openFileLog(fileSystem, "")
	if err != nil {
		return nil, nil, err
	}
	frames, err := replayFrames(log)
	return log, frames, err
}

// writeSegments starts a log with a segment for each list of frames, and leaves it open.
func writeSegments(t *testing.T, fileSystem vfs.FS, segments ...[]string) (log *fileLog) {
	log, _, err := reopenLog(fileSystem)
	for index, frames := range segments {
		if index > 0 {
			_, err = log.StartSegment()
		}
		require.NoError(t, err)
		for _, frame := range frames {
			require.NoError(t, log.Append([]byte(frame)))
		}
	}
	return log
}

func listSegmentPaths(t *testing.T, fileSystem vfs.FS) (paths []string) {
	names, err := fileSystem.List(logDirectoryName)
	require.NoError(t, err)
	for _, name := range slices.Sorted(slices.Values(names)) {
		if strings.HasSuffix(name, segmentSuffix) {
			paths = append(paths, fileSystem.PathJoin(logDirectoryName, name))
		}
	}
	return paths
}

func readFile(t *testing.T, fileSystem vfs.FS, path string) []byte {
	file, err := fileSystem.Open(path)
	require.NoError(t, err)
	defer file.Close()
	data, err := io.ReadAll(file)
	require.NoError(t, err)
	return data
}

// cloneWithFile returns what a power loss leaves of fileSystem, with other contents of one file.
func cloneWithFile(t *testing.T, fileSystem *vfs.MemFS, path string, data []byte) *vfs.MemFS {
	clone := fileSystem.CrashClone(vfs.CrashCloneCfg{})
	file, err := clone.Create(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.Write(bytes.Clone(data))
	require.NoError(t, err)
	require.NoError(t, file.Close())
	return clone
}

func TestLogConformance(t *testing.T) {
	for name, newDisk := range testDisks {
		t.Run(name, rapid.MakeCheck(func(t *rapid.T) {
			disk := newDisk()
			e := disk.open(t)
			expected, firstFrames := []string{}, map[uint64]int{} // how many of expected precede each segment
			for range 20 {
				switch log := e.GetLog(); rapid.SampledFrom([]string{"append", "append", "start", "remove", "crash"}).Draw(t, "action") {
				case "append":
					frame := []byte(rapid.StringN(1, 40, -1).Draw(t, "frame"))
					expected = append(expected, string(frame))
					require.NoError(t, log.Append(frame))
					clear(frame)
				case "start":
					number, err := log.StartSegment()
					require.NoError(t, err)
					firstFrames[number] = len(expected)
				case "remove":
					if numbers := slices.Sorted(maps.Keys(firstFrames)); len(numbers) > 0 {
						number := rapid.SampledFrom(numbers).Draw(t, "segment")
						require.NoError(t, log.RemoveSegments(number))
						expected = expected[firstFrames[number]:]
						clear(firstFrames)
					}
				case "crash":
					disk.losePower(t, e)
					e = disk.open(t)
					actual, err := replayFrames(e.GetLog())
					require.NoError(t, err)
					require.Equal(t, expected, actual)
					clear(firstFrames)
				}
			}
			require.NoError(t, e.Close())
		}))
	}
}

// Before every operation of the file system, copies of it lose their power, and again after their restart.
func TestLogSurvivesACrashAtEveryPoint(t *testing.T) {
	for seed := range uint64(5) {
		random, fileSystem := rand.New(rand.NewPCG(seed, 0)), vfs.NewCrashableMem()
		var frames []string
		var removedCount, durableCount int
		requireDurableFrames := func(crashed *vfs.MemFS) []string {
			_, actual, err := reopenLog(crashed)
			require.NoError(t, err)
			if len(actual) == 0 {
				require.Equal(t, durableCount, removedCount)
				return actual
			}
			first := slices.Index(frames, actual[0])
			require.True(t, first >= 0 && first <= removedCount && first+len(actual) >= durableCount && slices.Equal(frames[first:min(len(frames), first+len(actual))], actual),
				"seed %d: got %d frames from index %d, expected at least those in [%d, %d) without a gap", seed, len(actual), first, removedCount, durableCount)
			return actual
		}
		injector := errorfs.InjectorFunc(func(errorfs.Op) error {
			for _, percent := range []int{0, 50, 50, 100} {
				crashed := fileSystem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: random})
				replayed := requireDurableFrames(crashed)
				require.Equal(t, replayed, requireDurableFrames(crashed.CrashClone(vfs.CrashCloneCfg{})))
			}
			return nil
		})
		log, _, err := reopenLog(errorfs.Wrap(fileSystem, injector))
		require.NoError(t, err)
		for range 12 {
			number, err := log.StartSegment()
			require.NoError(t, err)
			firstIndex := len(frames)
			for range random.IntN(4) { // some span several blocks, of which a crash keeps any
				frames = append(frames, fmt.Sprint(len(frames), strings.Repeat("x", random.IntN(2)*random.IntN(10_000))))
				require.NoError(t, log.Append([]byte(frames[durableCount])))
				durableCount++
			}
			if random.IntN(2) == 0 {
				removedCount = firstIndex
				require.NoError(t, log.RemoveSegments(number))
			}
		}
		require.NoError(t, log.close())
	}
}

func TestReplayMakesTheFramesOfAKilledProcessDurable(t *testing.T) {
	fileSystem, isKilled := vfs.NewCrashableMem(), false
	log := writeSegments(t, errorfs.Wrap(fileSystem, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if isKilled && op.Kind == errorfs.OpFileSyncData {
			return errorfs.ErrInjected
		}
		return nil
	})), []string{"synced"})
	isKilled = true
	require.Error(t, log.Append([]byte("written")))
	for range 2 {
		_, frames, err := reopenLog(fileSystem)
		require.NoError(t, err)
		require.Equal(t, []string{"synced", "written"}, frames)
		fileSystem = fileSystem.CrashClone(vfs.CrashCloneCfg{})
	}
}

// The last frame is torn in a reused file, and holds the bytes of an earlier segment, as a user's row might.
func TestTornTailIsDroppedAndOldContentsAreIgnored(t *testing.T) {
	fileSystem := vfs.NewCrashableMem()
	log := writeSegments(t, fileSystem, slices.Repeat([]string{"old frame"}, 30), []string{"first"})
	oldContents := readFile(t, fileSystem, listSegmentPaths(t, fileSystem)[0])
	require.NoError(t, log.RemoveSegments(2))
	_, err := log.StartSegment()
	require.NoError(t, err)
	path := listSegmentPaths(t, fileSystem)[1]
	require.Equal(t, oldContents, readFile(t, fileSystem, path))
	require.NoError(t, log.Append([]byte("new frame")))
	before := readFile(t, fileSystem, path)
	require.NoError(t, log.Append(oldContents[:100]))
	after := readFile(t, fileSystem, path)
	for offset := range after {
		for _, torn := range [][]byte{slices.Concat(after[:offset], before[offset:]), slices.Concat(before[:offset], after[offset:])} {
			expected := []string{"first", "new frame"}
			if bytes.Equal(torn, after) {
				expected = append(expected, string(oldContents[:100]))
			}
			crashed := cloneWithFile(t, fileSystem, path, torn)
			for range 2 {
				reopened, frames, err := reopenLog(crashed)
				require.NoError(t, err, "offset %d", offset)
				require.Equal(t, expected, frames, "offset %d", offset)
				require.NoError(t, reopened.Append([]byte("later")))
				expected = append(expected, "later")
			}
		}
	}
}

func TestDamageBeforeTheTailIsAnError(t *testing.T) {
	segments := [][]string{{"one", "two", "three"}, {"four"}, {}, {"five", "six", "seven"}}
	for name, damage := range map[string]func(data []byte, offset int) []byte{
		"flipped bit":  func(data []byte, offset int) []byte { data[offset] ^= 1 << (offset % 8); return data },
		"zeroed range": func(data []byte, offset int) []byte { clear(data[offset:min(offset+40, len(data))]); return data },
		"truncation":   func(data []byte, offset int) []byte { return data[:offset] },
	} {
		t.Run(name, func(t *testing.T) {
			// Damage that reaches the last frame looks like a torn write, and the loss of the whole first segment like its removal.
			fileSystem := vfs.NewCrashableMem()
			writeSegments(t, fileSystem, slices.Concat([][]string{{"zero"}}, segments, [][]string{{"before last", strings.Repeat("last", 20)}})...)
			paths := listSegmentPaths(t, fileSystem)
			for _, path := range paths[1:] {
				data := readFile(t, fileSystem, path)
				for offset := range data {
					damaged := damage(bytes.Clone(data), offset)
					tailOffset := bytes.Index(data, []byte("before last")) + len("before last")
					if bytes.Equal(damaged, data) || path == paths[len(paths)-1] && (offset >= tailOffset || !bytes.HasSuffix(damaged, data[tailOffset:])) {
						continue
					}
					_, frames, err := reopenLog(cloneWithFile(t, fileSystem, path, damaged))
					require.ErrorContains(t, err, logDirectoryName, "offset %d of %s; replayed %q", offset, path, frames)
				}
			}
		})
	}
}

func TestMissingSegmentIsAnError(t *testing.T) {
	fileSystem := vfs.NewCrashableMem()
	writeSegments(t, fileSystem, []string{"one"}, []string{"two"}, []string{"three"})
	require.NoError(t, fileSystem.Remove(listSegmentPaths(t, fileSystem)[1]))
	_, frames, err := reopenLog(fileSystem)
	require.ErrorContains(t, err, logDirectoryName, "replayed %q", frames)
}

func TestDamageToTheLastFrameIsAnErrorOnceItIsKnownToBeWhole(t *testing.T) {
	for name, finish := range map[string]func(*fileLog) error{
		"close":   (*fileLog).close,
		"restart": func(log *fileLog) error { _, _, err := reopenLog(log.fileSystem); return err },
	} {
		t.Run(name, func(t *testing.T) {
			fileSystem := vfs.NewCrashableMem()
			require.NoError(t, finish(writeSegments(t, fileSystem, []string{"first", "last"})))
			path := listSegmentPaths(t, fileSystem)[0]
			damaged := bytes.Replace(readFile(t, fileSystem, path), []byte("last"), []byte("lost"), 1)
			_, frames, err := reopenLog(cloneWithFile(t, fileSystem, path, damaged))
			require.ErrorContains(t, err, logDirectoryName, "replayed %q", frames)
		})
	}
}

func TestLogReusesItsFilesWhileFramesAreAppended(t *testing.T) {
	directory := t.TempDir()
	log, err := openFileLog(vfs.Default, directory)
	require.NoError(t, err)
	const frameCount = 100
	appended := make(chan error)
	go func() {
		defer close(appended)
		for index := range frameCount {
			appended <- log.Append(fmt.Append(nil, index))
		}
	}()
	for index := 0; index < frameCount; index++ {
		if require.NoError(t, <-appended); index%10 == 0 {
			number, err := log.StartSegment()
			require.NoError(t, err)
			require.NoError(t, log.RemoveSegments(number-1))
		}
	}
	require.NoError(t, log.close())
	entries, err := os.ReadDir(log.directory)
	require.NoError(t, err)
	require.Len(t, entries, 3, "two segments and the spare")

	log, err = openFileLog(vfs.Default, directory)
	require.NoError(t, err)
	frames, err := replayFrames(log)
	require.NoError(t, err)
	require.GreaterOrEqual(t, len(frames), 18)
	for offset, frame := range frames {
		require.Equal(t, fmt.Sprint(frameCount-len(frames)+offset), frame)
	}
	require.NoError(t, log.close())
}

func TestLogReportsEveryFailureOfTheFileSystem(t *testing.T) {
	for failingIndex, hasFailed := 0, true; hasFailed; failingIndex++ {
		var failed *errorfs.Op
		index := -1
		fileSystem := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if index++; index != failingIndex {
				return nil
			}
			failed = &op
			return syscall.ENOSPC
		}))
		err := func() error {
			for range 3 {
				log, _, err := reopenLog(fileSystem)
				if err != nil {
					return err
				}
				number, err := log.StartSegment()
				if err != nil {
					return err
				}
				if err := errors.Join(log.Append([]byte("frame")), log.RemoveSegments(number), log.close()); err != nil {
					return err
				}
			}
			return nil
		}()
		if hasFailed = failed != nil; hasFailed {
			require.ErrorIs(t, err, syscall.ENOSPC, "%+v", failed)
		} else {
			require.NoError(t, err)
		}
	}
}
