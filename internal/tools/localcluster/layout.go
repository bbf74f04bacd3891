package localcluster

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/google/renameio/v2"

	"github.com/readset/readset/internal/base/durable"
)

const (
	layoutFile    = "layout.json"
	layoutVersion = 1
)

// layout is what a data directory remembers of its cluster between runs. Storage nodes know each
// other by address, so addresses must not change.
type layout struct {
	Version int `json:"version"`
	// IsInitialized prevents a second bootstrap, even if every store has been deleted.
	IsInitialized    bool     `json:"isInitialized"`
	HasNodeTLS       bool     `json:"hasNodeTls"`
	StorageAddresses []string `json:"storageAddresses"`
	MetricsAddresses []string `json:"metricsAddresses"` // of each storage node
	ServerAddresses  []string `json:"serverAddresses"`

	directory    string
	lock         *os.File
	reservations []*Reservation // of the addresses chosen in this run
}

// openLayout locks a data directory until close, and creates it if necessary.
func openLayout(directory string) (*layout, error) {
	if directory == "" {
		return nil, errors.New("a data directory is required")
	}
	directory, err := filepath.Abs(directory)
	if err != nil {
		return nil, err
	}
	if err := durable.CreateDirectories(vfs.Default, directory, 0o700); err != nil {
		return nil, err
	}
	l := &layout{Version: layoutVersion, directory: directory}
	if l.lock, err = os.Open(directory); err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(l.lock.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		l.close()
		if errors.Is(err, syscall.EWOULDBLOCK) {
			return nil, fmt.Errorf("data directory %s is in use by another cluster", directory)
		}
		return nil, fmt.Errorf("lock data directory %s: %w", directory, err)
	}
	if err := l.load(); err != nil && !errors.Is(err, fs.ErrNotExist) {
		l.close()
		return nil, fmt.Errorf("%s: %w", l.getPath(layoutFile), err)
	}
	return l, nil
}

// ReadAddresses returns the storage addresses of the cluster in a data directory, and its certificate
// directory if it uses one.
func ReadAddresses(dataDirectory string) (addresses []string, certsDirectory string, err error) {
	l := &layout{directory: dataDirectory}
	if err := l.load(); err != nil || !l.HasNodeTLS {
		return l.StorageAddresses, "", err
	}
	return l.StorageAddresses, l.getPath(CertsDirectory), nil
}

func (l *layout) load() error {
	contents, err := os.ReadFile(l.getPath(layoutFile))
	if err != nil {
		return err
	}
	if err := json.Unmarshal(contents, l); err != nil {
		return err
	}
	if l.Version != layoutVersion {
		return fmt.Errorf("format version is %d, and this binary supports only %d", l.Version, layoutVersion)
	}
	if len(l.MetricsAddresses) != len(l.StorageAddresses) {
		return errors.New("storageAddresses and metricsAddresses differ in length")
	}
	return nil
}

func (l *layout) save() error { return writeJSON(l.getPath(layoutFile), l) }

func (l *layout) close() {
	for _, reservation := range l.reservations {
		reservation.Release()
	}
	// A child process has a copy of the descriptor between its fork and its exec, so closing alone may leave the lock held.
	_ = syscall.Flock(int(l.lock.Fd()), syscall.LOCK_UN)
	_ = l.lock.Close()
}

func (l *layout) getPath(name string) string { return filepath.Join(l.directory, name) }

func getStorageName(index int) string { return fmt.Sprintf("storage-%d", index+1) }

// growStorage gives the cluster count storage nodes; 0 keeps those it has, or else gives it
// defaultCount.
func (l *layout) growStorage(count, defaultCount int, hasDistinctIPs bool) error {
	switch existingCount := len(l.StorageAddresses); {
	case count < 0 || count > maxNodeCount:
		return fmt.Errorf("the number of storage nodes must be from 1 to %d, got %d", maxNodeCount, count)
	case count == 0 && existingCount == 0:
		count = defaultCount
	case count != 0 && count < existingCount:
		return fmt.Errorf("data directory %s holds a cluster of %d storage nodes, which cannot start with %d",
			l.directory, existingCount, count)
	}
	for index := len(l.StorageAddresses); index < count; index++ {
		ip := chooseIP(1, index, hasDistinctIPs)
		if err := errors.Join(l.appendFreeAddress(&l.StorageAddresses, ip), l.appendFreeAddress(&l.MetricsAddresses, ip)); err != nil {
			return err
		}
	}
	return l.save()
}

// growServers makes sure that there are addresses for count servers.
func (l *layout) growServers(count int, hasDistinctIPs bool) error {
	if count < 0 || count > maxNodeCount {
		return fmt.Errorf("the number of subscription servers must be from 0 to %d, got %d", maxNodeCount, count)
	}
	for index := len(l.ServerAddresses); index < count; index++ {
		if err := l.appendFreeAddress(&l.ServerAddresses, chooseIP(2, index, hasDistinctIPs)); err != nil {
			return err
		}
	}
	return l.save()
}

func chooseIP(subnet, index int, isDistinct bool) string {
	if isDistinct {
		return fmt.Sprintf("127.0.%d.%d", subnet, index+1)
	}
	return "127.0.0.1"
}

func (l *layout) appendFreeAddress(addresses *[]string, ip string) error {
	reservation, err := ReserveAddress(ip)
	if err != nil {
		return err
	}
	l.reservations, *addresses = append(l.reservations, reservation), append(*addresses, reservation.Address)
	return nil
}

func writeJSON(path string, value any) error {
	contents, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	return renameio.WriteFile(path, append(contents, '\n'), 0o644)
}
