package typescript

import (
	"fmt"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"

	esbuild "github.com/evanw/esbuild/pkg/api"
)

// This file finds the functions in files that look like modules, but are none.

// otherSourceExtensions are those of the files that a module may import, and that are no modules.
var otherSourceExtensions = []string{".tsx", ".jsx", ".cts", ".cjs"}

var (
	// definitionPattern matches an export of a call of query, mutation, action or a wrapper with such a name.
	definitionPattern = regexp.MustCompile(`\bexport\s+(?:default|(?:const|let|var)\s+\w+\s*=)\s*[\w.]*(?i:query|mutation|action)[(<]`)
	hookPattern       = regexp.MustCompile(`\buse[A-Z]\w*\(`)
)

// listLinkedSources returns the source files behind a symbolic link of the app directory. It does not follow further links.
func listLinkedSources(root, link string) (files []string) {
	_ = walkSources(root, link, func(file string, _ bool) error { // a file or a dangling link has none
		files = append(files, file)
		return nil
	})
	return slices.DeleteFunc(files, func(file string) bool { return !hasSourceExtension(file) })
}

func hasSourceExtension(file string) bool {
	return slices.Contains(sourceExtensions, path.Ext(file)) || slices.Contains(otherSourceExtensions, path.Ext(file))
}

// verifyIgnoredFiles returns an error for one of files that defines a function, unless its resolved path is a key of importedFiles.
func verifyIgnoredFiles(root string, files []string, importedFiles *sync.Map) error {
	for _, file := range files {
		resolvedPath, err := filepath.EvalSymlinks(filepath.Join(root, file))
		_, isImported := importedFiles.Load(resolvedPath)
		if err == nil && !isImported && definesFunction(root, file) {
			return fmt.Errorf("%s defines a function, which would be ignored: a module has one of the extensions %s, and is not in a linked directory; "+
				`export the function from a module, or start the name of the file or directory with "_"`, file, strings.Join(sourceExtensions, " "))
		}
	}
	return nil
}

// definesFunction is false for a file that does not compile as a module, as that of a front end does not.
func definesFunction(root, file string) bool {
	source, err := os.ReadFile(filepath.Join(root, file))
	if err != nil || !definitionPattern.Match(hookPattern.ReplaceAll(source, nil)) {
		return false
	}
	// The bundler keeps this property only if one of the library's builders of functions is used.
	outputs, err := runBundler(root, []esbuild.EntryPoint{{InputPath: "./" + file, OutputPath: "candidate"}}, false)
	return err == nil && strings.Contains(outputs["candidate.js"], "isReadsetFunction")
}
