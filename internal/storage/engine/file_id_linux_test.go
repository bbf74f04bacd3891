package engine

import (
	"errors"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func checkIsCopy(t *testing.T, directory string) bool {
	e, err := OpenPebble(directory, PebbleOptions{})
	require.NoError(t, err)
	require.NoError(t, e.Close())
	return e.IsCopy()
}

func TestCopyOfAStoreIsRecognizedUntilItIsAccepted(t *testing.T) {
	parent := t.TempDir()
	original, renamed, copied := filepath.Join(parent, "original"), filepath.Join(parent, "renamed"), filepath.Join(parent, "copied")
	require.False(t, checkIsCopy(t, original))
	require.NoError(t, errors.Join(os.CopyFS(copied, os.DirFS(original)), os.Rename(original, renamed), os.Chmod(filepath.Join(renamed, inventoryName), 0o600)))
	require.False(t, checkIsCopy(t, renamed))
	require.True(t, checkIsCopy(t, copied))

	e, err := OpenPebble(copied, PebbleOptions{})
	require.NoError(t, err)
	require.True(t, e.IsCopy())
	require.NoError(t, errors.Join(e.AcceptCopy(), e.Close()))
	require.False(t, checkIsCopy(t, copied))
}

func TestCopyStateOutlastsARestartButNotAFurtherCopy(t *testing.T) {
	original, first, second := t.TempDir(), t.TempDir(), t.TempDir()
	require.False(t, checkIsCopy(t, original))
	require.NoError(t, os.CopyFS(first, os.DirFS(original)))
	e, err := OpenPebble(first, PebbleOptions{})
	require.NoError(t, err)
	state := CopyState{IsClusterCopy: true, DiscardedStoreIDs: []uint64{1<<63 + 1}}
	require.NoError(t, errors.Join(e.SetCopyState(state), e.Close(), os.CopyFS(second, os.DirFS(first))))
	for directory, expected := range map[string]CopyState{first: state, second: {}} {
		e, err := OpenPebble(directory, PebbleOptions{})
		require.NoError(t, err)
		require.True(t, e.IsCopy())
		require.Equal(t, expected, e.GetCopyState())
		require.NoError(t, e.Close())
	}
}

// cp keeps the inodes of the directory and of the files that it overwrites.
func TestCopyRestoredOverTheOriginalIsRecognized(t *testing.T) {
	original, copied := t.TempDir(), t.TempDir()
	e, err := OpenPebble(original, PebbleOptions{})
	require.NoError(t, err)
	require.NoError(t, errors.Join(os.CopyFS(copied, os.DirFS(original)), commitPair(e, "a"), e.Close()))
	require.NoError(t, exec.CommandContext(t.Context(), "cp", "-a", copied+"/.", original).Run())
	require.True(t, checkIsCopy(t, original))
}

func TestCopyOpensAfterAReleaseWithoutInventoriesHasOpenedIt(t *testing.T) {
	original, copied := t.TempDir(), t.TempDir()
	e, err := OpenPebble(original, PebbleOptions{})
	require.NoError(t, err)
	require.NoError(t, commitPair(e, "a"))
	expected := readContents(t, e)
	require.NoError(t, errors.Join(e.Close(), os.CopyFS(copied, os.DirFS(original))))
	db, err := pebble.Open(copied, buildPebbleOptions(vfs.Default, e.(*pebbleEngine).options.Logger.(pebbleLogger), 1<<20))
	require.NoError(t, err)
	require.NoError(t, db.Close())

	e, err = OpenPebble(copied, PebbleOptions{})
	require.NoError(t, err)
	require.True(t, e.IsCopy())
	require.Equal(t, expected, readContents(t, e))
	require.NoError(t, e.Close())
}

func TestCopyWithoutAnInventoryIsRecognizedByItsFileTimes(t *testing.T) {
	runOldRelease := func(t *testing.T, directory string) {
		checkIsCopy(t, directory)
		for _, name := range []string{inventoryName, tailName, CopyMarkerName} {
			require.NoError(t, os.RemoveAll(filepath.Join(directory, name)))
		}
	}
	// getAge returns how long before its birth a file was written.
	for name, test := range map[string]struct {
		getAge                  func(name string) time.Duration
		hasRunSince, isExpected bool
	}{
		"original":            {func(string) time.Duration { return 0 }, false, false},
		"old copy":            {func(string) time.Duration { return time.Hour }, false, true},
		"copy after a stop":   {func(string) time.Duration { return 100 * time.Millisecond }, false, true},
		"copy that has run":   {func(string) time.Duration { return time.Hour }, true, false},
		"copy during writing": {getOptionsAge, false, true},
	} {
		t.Run(name, func(t *testing.T) {
			directory, hasBirthTimes := t.TempDir(), false
			runOldRelease(t, directory)
			require.NoError(t, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, _ error) error {
				file, err := vfs.Default.Open(path)
				require.NoError(t, err)
				birthTime, err := getBirthTime(file)
				require.NoError(t, errors.Join(err, file.Close()))
				if hasBirthTimes = !birthTime.IsZero(); !hasBirthTimes {
					return nil
				}
				return os.Chtimes(path, time.Time{}, birthTime.Add(-test.getAge(entry.Name())))
			}))
			if test.hasRunSince {
				runOldRelease(t, directory)
			}
			require.Equal(t, test.isExpected && hasBirthTimes, checkIsCopy(t, directory))
		})
	}
}

func getOptionsAge(name string) time.Duration {
	if strings.HasPrefix(name, "OPTIONS") {
		return time.Hour
	}
	return 0
}
