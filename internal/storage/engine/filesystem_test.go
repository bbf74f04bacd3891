package engine

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/kv"
)

const directoryVariable = "TEST_DIRECTORY"

// requireExit runs body in a child process, which the engine must end with a cause that matches causePattern.
func requireExit(t *testing.T, causePattern string, body func(directory string)) {
	if directory := os.Getenv(directoryVariable); directory != "" {
		body(directory)
		return
	}
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	command := exec.CommandContext(ctx, os.Args[0], "-test.run="+regexp.MustCompile(`[^/]+`).ReplaceAllString(t.Name(), "^$0$$"))
	command.Env = append(os.Environ(), directoryVariable+"="+filepath.Join(t.TempDir(), "store"))
	output, _ := command.CombinedOutput()
	require.Equal(t, 1, command.ProcessState.ExitCode(), "%.2000s", output)
	require.Regexp(t, `storage engine failed; stopping the process.* cause=.*`+causePattern, string(output))
}

// useEveryFile reads, writes and syncs each kind of file. It ignores errors, which must end the process anyway.
func useEveryFile(directory string, fileSystem vfs.FS, onOpen func()) {
	for range 2 {
		e, err := OpenPebble(directory, PebbleOptions{FileSystem: fileSystem})
		if err != nil {
			return
		}
		onOpen()
		db := e.(*pebbleEngine).db
		for range 3 { // the third log reuses the file of the first
			batch := e.NewBatch()
			for index := range 40 { // above 1 MiB, a table is also synced while it is written
				value := make([]byte, 64<<10)
				rand.Read(value)
				batch.Set(fmt.Append(nil, "a", index), value)
			}
			_ = errors.Join(batch.Commit(), e.Sync(), db.Flush())
			_, _ = replayFrames(e.GetLog())
			number, _ := e.GetLog().StartSegment()
			_ = errors.Join(e.GetLog().Append([]byte("frame")), e.GetLog().RemoveSegments(number))
		}
		ingestion, _ := e.NewIngestion([]kv.Span{{Start: []byte("b"), End: []byte("c")}})
		if ingestion.Set([]byte("b"), []byte("value")) == nil {
			_ = ingestion.Commit()
		}
		_, _ = e.Get([]byte("a1"))
		_ = errors.Join(db.Compact(context.Background(), []byte("a"), []byte("z"), false), commitPair(e, "d"), e.Sync(), e.Close())
	}
}

func TestIOErrorEndsTheProcess(t *testing.T) {
	operationKinds := map[string][]errorfs.OpKind{
		"read":         {errorfs.OpFileRead, errorfs.OpFileReadAt},
		"write":        {errorfs.OpFileWrite, errorfs.OpFileWriteAt},
		"sync":         {errorfs.OpFileSync, errorfs.OpFileSyncData},
		"partial_sync": {errorfs.OpFileSyncTo},
		"create":       {errorfs.OpCreate, errorfs.OpReuseForWrite},
	}
	for _, file := range []struct {
		kind, pathPattern string
		operations        []string
	}{
		{"log", `store/\d+\.log`, []string{"read", "write", "sync", "create"}},
		{"raft_log", `raft-log/[\w-]+\.log`, []string{"read", "write", "sync"}},
		{"raft_log_directory", `/raft-log`, []string{"sync"}},
		{"table", `store/\d+\.sst`, []string{"read", "write", "sync", "partial_sync", "create"}},
		{"staged_table", `staging/\w+\.sst`, []string{"read", "write", "sync"}},
		{"manifest", `/MANIFEST-\d+`, []string{"read", "write", "sync"}},
		{"options", `(OPTIONS-\d+|\.dbtmp)`, []string{"read", "write", "sync"}},
		{"inventory", `/INVENTORY(\.tmp)?`, []string{"read", "write", "sync", "create"}},
		{"inventory_tail", `/INVENTORY-TAIL`, []string{"read", "write"}},
		{"directory", `/store`, []string{"sync"}},
	} {
		for _, operation := range file.operations {
			t.Run(file.kind+"_"+operation, func(t *testing.T) {
				causePattern := file.pathPattern + ": input/output error"
				requireExit(t, causePattern, func(directory string) {
					// The error comes once, as from a kernel that then drops the pages.
					var isArmed, hasFailed atomic.Bool
					pathPattern := regexp.MustCompile(file.pathPattern + "$")
					useEveryFile(directory, errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
						switch {
						case !isArmed.Load() || !slices.Contains(operationKinds[operation], op.Kind) || !pathPattern.MatchString(op.Path) || hasFailed.Swap(true):
							return nil
						case op.Kind == errorfs.OpCreate:
							return &os.PathError{Op: "open", Path: op.Path, Err: syscall.EIO}
						}
						return syscall.EIO // as fdatasync returns it, without a path
					})), func() { isArmed.Store(true) })
				})
			})
		}
	}
}

func TestCorruptTableEndsTheProcess(t *testing.T) {
	requireExit(t, "corruption", func(directory string) {
		e, err := OpenPebble(directory, PebbleOptions{})
		require.NoError(t, err)
		require.NoError(t, errors.Join(commitPair(e, "a"), e.(*pebbleEngine).db.Flush()))
		paths, err := filepath.Glob(filepath.Join(directory, "*.sst"))
		require.NoError(t, err)
		file, err := os.OpenFile(paths[0], os.O_WRONLY, 0)
		require.NoError(t, err)
		_, err = file.WriteAt([]byte("garbage"), 4)
		require.NoError(t, errors.Join(err, file.Close()))
		readContents(t, e)
	})
}

func TestTableDamagedBeforeACompactionEndsTheProcess(t *testing.T) {
	for name, damage := range map[string]func(file *os.File) error{
		"overwritten": func(file *os.File) error { _, err := file.WriteAt([]byte("garbage"), 4); return err },
		"truncated":   func(file *os.File) error { return file.Truncate(10) },
	} {
		t.Run(name, func(t *testing.T) {
			requireExit(t, `corrupt`, func(directory string) {
				e, err := OpenPebble(directory, PebbleOptions{})
				require.NoError(t, err)
				db := e.(*pebbleEngine).db
				require.NoError(t, errors.Join(commitPair(e, "a"), db.Flush(), commitPair(e, "a"), db.Flush()))
				paths, err := filepath.Glob(filepath.Join(directory, "*.sst"))
				require.NoError(t, err)
				file, err := os.OpenFile(paths[0], os.O_WRONLY, 0)
				require.NoError(t, errors.Join(err, damage(file), file.Close()))
				_ = db.Compact(t.Context(), []byte("a"), []byte("z"), false)
			})
		})
	}
}

func TestReadThatDoesNotReturnIsCounted(t *testing.T) {
	var isStalled atomic.Bool
	hasBegun, release := make(chan struct{}), make(chan struct{})
	fileSystem := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt && isStalled.CompareAndSwap(true, false) {
			close(hasBegun)
			<-release
		}
		return nil
	}))
	e, err := OpenPebble("store", PebbleOptions{FileSystem: fileSystem})
	require.NoError(t, err)
	require.NoError(t, errors.Join(commitPair(e, "a"), e.(*pebbleEngine).db.Flush()))
	isStalled.Store(true)
	done := make(chan error)
	go func() {
		_, err := e.Get([]byte("a"))
		done <- err
	}()
	<-hasBegun
	for range 9 {
		e.TickReads()
	}
	require.GreaterOrEqual(t, e.TickReads(), 9)
	close(release)
	require.NoError(t, errors.Join(<-done, e.Close()))
	require.Zero(t, e.TickReads())
}
