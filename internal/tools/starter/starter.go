// Package starter writes the app that "readset init" creates: a live load board.
package starter

import (
	"embed"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// The languages of the functions. Each names a directory of templates.
const (
	TypeScript = "typescript"
	Go         = "go"
)

// templateSuffix marks a file that would affect this repository under its real name.
const templateSuffix = ".template"

//go:embed all:common all:typescript all:go
var templates embed.FS

// Write creates the app in directory, and returns the paths of its files relative to that. If any
// of them exists, it writes nothing.
func Write(directory, language string) ([]string, error) {
	if language != TypeScript && language != Go {
		return nil, fmt.Errorf("the language must be %s or %s, got %q", TypeScript, Go, language)
	}
	contents := map[string][]byte{}
	for _, source := range []string{"common", language} {
		err := fs.WalkDir(templates, source, func(file string, entry fs.DirEntry, err error) error {
			if err == nil && !entry.IsDir() {
				contents[strings.TrimSuffix(strings.TrimPrefix(file, source+"/"), templateSuffix)], err = templates.ReadFile(file)
			}
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	names := slices.Sorted(maps.Keys(contents))
	for _, name := range names {
		file := filepath.Join(directory, name)
		if _, err := os.Lstat(file); err == nil {
			return nil, fmt.Errorf("%s already exists; choose a new directory", file)
		} else if !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	for _, name := range names {
		file := filepath.Join(directory, name)
		if err := os.MkdirAll(filepath.Dir(file), 0o777); err != nil {
			return nil, err
		}
		if err := os.WriteFile(file, contents[name], 0o666); err != nil {
			return nil, err
		}
	}
	return names, nil
}
