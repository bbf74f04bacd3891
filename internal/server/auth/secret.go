package auth

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/google/renameio/v2"

	"github.com/readset/readset/internal/base/durable"
)

// ReadSecret returns the contents of a secret file, without surrounding white space.
func ReadSecret(path string) (string, error) {
	contents, err := os.ReadFile(path)
	if err != nil {
		return "", err
	}
	secret := strings.TrimSpace(string(contents))
	if secret == "" {
		return "", fmt.Errorf("secret file %s is empty", path)
	}
	return secret, nil
}

// LoadOrCreateSecret is ReadSecret, but first durably writes a random secret that only the owner can read
// if the file does not exist, or has 0 bytes, as after a power loss under an earlier release.
func LoadOrCreateSecret(path string) (string, error) {
	if info, err := os.Lstat(path); err == nil && info.Mode().IsRegular() && info.Size() == 0 {
		if err := os.Remove(path); err != nil {
			return "", err
		}
	}
	secret, err := ReadSecret(path)
	if !errors.Is(err, fs.ErrNotExist) {
		return secret, err
	}
	if err := durable.CreateDirectories(vfs.Default, filepath.Dir(path), 0o700); err != nil {
		return "", err
	}
	secret = rand.Text() + rand.Text()
	if err := renameio.WriteFile(path, []byte(secret+"\n"), 0o600); err != nil {
		return "", err
	}
	return secret, durable.SyncDirectory(vfs.Default, filepath.Dir(path))
}
