package testbed

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/readset/readset/internal/tools/localcluster"
)

const (
	// storeDirectory holds the current store. Its siblings are stores that the node has set aside.
	storeDirectory = "store"
	tableExtension = ".sst"
	logExtension   = ".log"
	logTailBytes   = 6000
	// corruptionStride is the distance between the bytes that CorruptFile changes, about one per block.
	corruptionStride = 4096
)

// Node is the process of a storage node or a subscription server.
type Node struct {
	process *localcluster.Node

	mutex   sync.Mutex // held during each call of process
	mustRun bool
}

func (n *Node) String() string { return n.process.Name }

// IsStorage reports whether n is a storage node.
func (n *Node) IsStorage() bool { return n.process.Role == localcluster.RoleStorage }

// GetAddress returns the host and port at which other nodes, or clients, reach n.
func (n *Node) GetAddress() string { return n.process.Address }

func (n *Node) hasCrashed() bool {
	if !n.mutex.TryLock() {
		return false
	}
	defer n.mutex.Unlock()
	return n.mustRun && !n.process.IsRunning()
}

func (n *Node) control(mustRun bool, action func()) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.mustRun = mustRun
	action()
}

// Kill sends SIGKILL and waits for the process to end.
func (n *Node) Kill() { n.control(false, n.process.Kill) }

// Terminate sends SIGTERM and waits for the process to end.
func (n *Node) Terminate() { n.control(false, n.process.Stop) }

// Pause sends SIGSTOP and waits for the process to stop.
func (n *Node) Pause() { n.control(true, n.process.Pause) }

// Resume sends SIGCONT.
func (n *Node) Resume() { n.control(true, n.process.Resume) }

// IsRunning reports whether the process exists.
func (n *Node) IsRunning() bool {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.process.IsRunning()
}

// StartDamaged starts a node that may end by itself.
func (n *Node) StartDamaged() (err error) {
	n.control(false, func() { err = n.process.Start() })
	return err
}

// KillNodes kills nodes at the same time.
func KillNodes(nodes ...*Node) {
	var killing sync.WaitGroup
	for _, node := range nodes {
		killing.Go(node.Kill)
	}
	killing.Wait()
}

// StartNodes starts nodes with their usual commands, and waits until they are ready.
func StartNodes(ctx context.Context, nodes ...*Node) (err error) {
	for _, node := range nodes {
		if node.control(true, func() { err = node.process.Start() }); err != nil {
			return err
		}
	}
	for _, node := range nodes {
		if node.control(true, func() { err = node.process.WaitUntilReady(ctx) }); err != nil {
			return err
		}
	}
	return nil
}

// ReadLogTail returns the end of the node's log, or the start of its last panic.
func (n *Node) ReadLogTail() string {
	log, err := os.ReadFile(n.process.LogFile)
	if err != nil {
		return err.Error()
	}
	start := max(bytes.LastIndex(log, []byte("\npanic: ")), bytes.LastIndex(log, []byte("\nfatal error: ")))
	if start < 0 {
		start = max(len(log)-logTailBytes, 0)
	}
	return string(bytes.TrimSpace(log[start:min(start+logTailBytes, len(log))]))
}

// EraseDisk deletes the data of a storage node that is not running.
func (n *Node) EraseDisk() error { return os.RemoveAll(n.process.DataDirectory) }

func (n *Node) getImagePath() string { return n.process.DataDirectory + ".image" }

// SaveDiskImage copies the data of a storage node that is paused or not running.
func (n *Node) SaveDiskImage() error {
	return os.CopyFS(n.getImagePath(), os.DirFS(n.process.DataDirectory))
}

// RestoreDiskImage replaces the data of a storage node that is not running with its saved image.
func (n *Node) RestoreDiskImage() error {
	if err := n.EraseDisk(); err != nil {
		return err
	}
	return os.Rename(n.getImagePath(), n.process.DataDirectory)
}

// visitFiles skips the files that a running node deletes meanwhile.
func (n *Node) visitFiles(extension string, visit func(path string, byteCount int64)) {
	_ = filepath.WalkDir(filepath.Join(n.process.DataDirectory, storeDirectory), func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() && strings.HasSuffix(path, extension) {
			if info, err := entry.Info(); err == nil {
				visit(path, info.Size())
			}
		}
		return nil
	})
}

func (n *Node) measureFiles(extension string) (total int64) {
	n.visitFiles(extension, func(_ string, byteCount int64) { total += byteCount })
	return total
}

// CorruptFile flips bits throughout a random table or log file of a storage node that is not running,
// and returns the file's name.
func (n *Node) CorruptFile(random *rand.Rand) (string, error) {
	var paths []string
	for _, extension := range []string{tableExtension, logExtension} {
		n.visitFiles(extension, func(path string, byteCount int64) {
			if byteCount > corruptionStride {
				paths = append(paths, path)
			}
		})
	}
	if len(paths) == 0 {
		return "", errors.New(n.String() + " has no table or log file")
	}
	path := paths[random.IntN(len(paths))]
	contents, err := os.ReadFile(path)
	if err != nil {
		return "", err
	}
	for offset := random.IntN(corruptionStride); offset < len(contents); offset += corruptionStride {
		contents[offset] ^= 1 << random.IntN(8)
	}
	return filepath.Base(path), os.WriteFile(path, contents, 0o600)
}

// FailWrites makes the node's writes to its data files fail, as on a full disk, until it is restarted.
// It limits the size of files to just above that of the node's text log, which can thus report the failure.
func (n *Node) FailWrites() error {
	info, err := os.Stat(n.process.LogFile)
	if err != nil {
		return err
	}
	limit := uint64(info.Size() + 2*logTailBytes)
	n.control(false, func() {
		err = unix.Prlimit(n.process.PID, unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: limit, Max: limit}, nil)
	})
	return err
}
