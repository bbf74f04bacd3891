package engine

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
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

// Each script copies "store" while it is closed. The original then runs, and the second script puts the copy in its place.
func TestOutdatedCopyIsRecognizedWhateverToolMadeIt(t *testing.T) {
	const replaceDirectory = "rm -r store && mv copy store"
	for name, scripts := range map[string][2]string{
		"hard links":                           {"cp -al store copy", replaceDirectory},
		"hard links in the original directory": {"cp -al store copy", "rm -r store/* && mv copy/* store"},
		"a hard link to the inventory only":    {"cp -a store copy && ln -f store/INVENTORY copy", replaceDirectory},
		"reflinks where possible":              {"cp -a --reflink=auto store copy", replaceDirectory},
		"an archive":                           {"tar -cf copy store", "rm -r store && tar -xf copy"},
		"no inventory":                         {"cp -al store copy && rm copy/INVENTORY*", replaceDirectory},
	} {
		t.Run(name, func(t *testing.T) {
			directory := filepath.Join(t.TempDir(), "store")
			for _, script := range scripts {
				e, err := OpenPebble(directory, PebbleOptions{})
				require.NoError(t, err)
				require.False(t, e.IsCopy(), "the original")
				require.NoError(t, errors.Join(e.GetLog().Append([]byte("frame")), e.Close()))
				command := exec.CommandContext(t.Context(), "sh", "-c", script)
				command.Dir = filepath.Dir(directory)
				time.Sleep(20 * time.Millisecond) // above the resolution of birth times
				require.NoError(t, command.Run())
			}
			require.True(t, checkIsCopy(t, directory))
		})
	}
}
