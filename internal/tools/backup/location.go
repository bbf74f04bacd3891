package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/google/renameio/v2"

	"github.com/readset/readset/internal/base/durable"
)

// Location holds the files of one backup. It is safe for concurrent use.
type Location interface {
	fmt.Stringer
	// createFile returns once the whole file is durable. It fails with fs.ErrExist instead of replacing another.
	createFile(ctx context.Context, name string, contents []byte) error
	// readFile returns fs.ErrNotExist for a missing or empty file, and ErrDamaged for a file of more than maxBytes.
	readFile(ctx context.Context, name string, maxBytes int64) ([]byte, error)
	// listFiles returns the names of the files that are not empty. An empty file is one whose creation has not ended.
	listFiles(ctx context.Context) ([]string, error)
	// removeFile accepts a missing file.
	removeFile(ctx context.Context, name string) error
	// removeEmptyFile frees the name of a file whose creation was interrupted, and leaves any other file.
	removeEmptyFile(name string) error
}

// prefixedLocation is the files of another Location whose names start with prefix. It lists none by itself.
type prefixedLocation struct {
	Location
	prefix string
}

func (p prefixedLocation) String() string { return fmt.Sprintf("%v/%s*", p.Location, p.prefix) }

func (p prefixedLocation) createFile(ctx context.Context, name string, contents []byte) error {
	return p.Location.createFile(ctx, p.prefix+name, contents)
}

func (p prefixedLocation) readFile(ctx context.Context, name string, maxBytes int64) ([]byte, error) {
	return p.Location.readFile(ctx, p.prefix+name, maxBytes)
}

func (p prefixedLocation) removeFile(ctx context.Context, name string) error {
	return p.Location.removeFile(ctx, p.prefix+name)
}

func (p prefixedLocation) removeEmptyFile(name string) error {
	return p.Location.removeEmptyFile(p.prefix + name)
}

// ParseLocation accepts a directory, or s3://BUCKET/PREFIX.
func ParseLocation(text string, options S3Options) (Location, error) {
	scheme, rest, hasScheme := strings.Cut(text, "://")
	if !hasScheme && text != "" {
		return directory(text), nil
	}
	bucketName, prefix, _ := strings.Cut(rest, "/")
	if scheme != "s3" || bucketName == "" {
		return nil, fmt.Errorf("location %q must be a directory or s3://BUCKET/PREFIX", text)
	}
	return newBucket(bucketName, prefix, options)
}

// readAndClose fails for a file of more than maxBytes.
func readAndClose(file io.ReadCloser, name string, maxBytes int64) ([]byte, error) {
	defer file.Close()
	contents, err := io.ReadAll(io.LimitReader(file, maxBytes+1))
	if int64(len(contents)) > maxBytes {
		return nil, fmt.Errorf("%w: %s has more than %d bytes", ErrDamaged, name, maxBytes)
	}
	if err == nil && len(contents) == 0 {
		return nil, fs.ErrNotExist
	}
	return contents, err
}

type directory string

func (d directory) String() string { return string(d) }

func (d directory) createFile(_ context.Context, name string, contents []byte) error {
	if err := durable.CreateDirectories(vfs.Default, string(d), 0o700); err != nil {
		return err
	}
	// An empty file reserves the name. Not every file system has hard links, or a rename that replaces nothing.
	filePath := filepath.Join(string(d), name)
	reservation, err := os.OpenFile(filePath, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	if err := errors.Join(reservation.Close(), renameio.WriteFile(filePath, contents, 0o600)); err != nil {
		return errors.Join(err, os.Remove(filePath))
	}
	return durable.SyncDirectory(vfs.Default, string(d))
}

func (d directory) readFile(_ context.Context, name string, maxBytes int64) ([]byte, error) {
	file, err := os.OpenInRoot(string(d), name)
	if err != nil {
		return nil, err
	}
	return readAndClose(file, name, maxBytes)
}

func (d directory) listFiles(context.Context) (names []string, _ error) {
	entries, err := os.ReadDir(string(d))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, entry := range entries {
		info, infoErr := entry.Info()
		if infoErr != nil && !errors.Is(infoErr, fs.ErrNotExist) {
			return nil, infoErr
		}
		if infoErr == nil && info.Size() > 0 {
			names = append(names, entry.Name())
		}
	}
	return names, err
}

func (d directory) removeFile(_ context.Context, name string) error {
	err := os.Remove(filepath.Join(string(d), name))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

func (d directory) removeEmptyFile(name string) error {
	filePath := filepath.Join(string(d), name)
	info, err := os.Stat(filePath)
	if err == nil && info.Size() == 0 {
		err = os.Remove(filePath)
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
