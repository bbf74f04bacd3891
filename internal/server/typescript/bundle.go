// Package typescript bundles an app directory and runs its functions.
//
// Each module is bundled with its imports and runs in VMs of its own. So a function's version
// depends on nothing but that code and the schema, and a run restores only the heap of its module.
package typescript

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	esbuild "github.com/evanw/esbuild/pkg/api"

	library "github.com/readset/readset/packages/readset/src/server"
)

const (
	schemaModule     = "schema"
	libraryName      = "readset/server"
	libraryNamespace = "readset"
	// PublicDirectory is the directory of an app that holds its web page, and no functions.
	PublicDirectory = "public"
)

var sourceExtensions = []string{".ts", ".mts", ".js", ".mjs"}

// Build bundles the schema and the modules of an app directory. Equal sources give equal bundles.
// Each line of a compile error starts with "file:line:column".
func Build(appDirectory string) ([]byte, error) {
	root, err := resolveDirectory(appDirectory)
	if err != nil {
		return nil, err
	}
	return buildBundle(root, func(string) {})
}

// buildBundle calls onRead, concurrently, with the path of each file that it is about to read.
func buildBundle(root string, onRead func(file string)) ([]byte, error) {
	entryPoints, ignoredFiles, err := findModules(root)
	if err != nil {
		return nil, err
	}
	if !slices.ContainsFunc(entryPoints, func(entry esbuild.EntryPoint) bool { return entry.OutputPath == schemaModule }) {
		return nil, fmt.Errorf("%s is not an app directory: it has no schema.ts", root)
	}
	var importedFiles sync.Map
	outputs, err := runBundler(root, entryPoints, true, esbuild.Plugin{Name: "observer", Setup: func(build esbuild.PluginBuild) {
		build.OnLoad(esbuild.OnLoadOptions{Filter: ".", Namespace: "file"}, func(request esbuild.OnLoadArgs) (esbuild.OnLoadResult, error) {
			onRead(request.Path)
			importedFiles.Store(request.Path, true)
			return esbuild.OnLoadResult{}, nil // esbuild loads the file itself
		})
	}})
	if err != nil {
		return nil, err
	}
	for _, file := range ignoredFiles {
		onRead(filepath.Join(root, file))
	}
	if err := verifyIgnoredFiles(root, ignoredFiles, &importedFiles); err != nil {
		return nil, err
	}
	var modules []bundledModule
	for _, entry := range entryPoints {
		name := entry.OutputPath
		code, sourceMap := outputs[name+".js"], outputs[name+".js.map"]
		modules = append(modules, bundledModule{Name: name, Code: correctAsyncFields(restoreSwitchFunctions(code, sourceMap)), SourceMap: sourceMap})
	}
	return encodeBundle(modules)
}

// resolveDirectory returns the path by which esbuild knows appDirectory.
func resolveDirectory(appDirectory string) (string, error) {
	root, err := filepath.Abs(appDirectory)
	if err == nil {
		root, err = filepath.EvalSymlinks(root)
	}
	if err != nil {
		return "", fmt.Errorf("open the app directory: %w", err)
	}
	return root, nil
}

// findModules lists the files that may export functions, in a fixed order, and the source files that only their extension or a
// linked directory keeps from being modules.
func findModules(root string) (entryPoints []esbuild.EntryPoint, ignoredFiles []string, _ error) {
	fileOfModule := map[string]string{}
	err := walkSources(root, ".", func(file string, isLink bool) error {
		switch {
		case slices.Contains(sourceExtensions, path.Ext(file)):
			name := strings.TrimSuffix(file, path.Ext(file))
			if other, exists := fileOfModule[name]; exists {
				return fmt.Errorf("%s and %s both define the module %q", other, file, name)
			}
			fileOfModule[name] = file
			entryPoints = append(entryPoints, esbuild.EntryPoint{InputPath: "./" + file, OutputPath: name})
		case hasSourceExtension(file):
			ignoredFiles = append(ignoredFiles, file)
		case isLink:
			ignoredFiles = append(ignoredFiles, listLinkedSources(root, file)...)
		}
		return nil
	})
	return entryPoints, ignoredFiles, err
}

// walkSources calls visit for each file or symbolic link within directory that is neither private nor foreign.
func walkSources(root, directory string, visit func(file string, isLink bool) error) error {
	return fs.WalkDir(os.DirFS(root), directory, func(file string, entry fs.DirEntry, err error) error {
		if err != nil || file == "." {
			return err
		}
		isPrivate := strings.HasPrefix(entry.Name(), "_")
		if entry.IsDir() {
			if isPrivate || isForeignDirectory(root, file) {
				return fs.SkipDir
			}
			return nil
		}
		// A second dot marks a hidden file, a declaration, a test or a configuration.
		if isPrivate || strings.Contains(strings.TrimSuffix(entry.Name(), path.Ext(file)), ".") {
			return nil
		}
		return visit(file, entry.Type()&fs.ModeSymlink != 0)
	})
}

// isForeignDirectory reports whether a subdirectory of the app belongs to a tool or a front end.
func isForeignDirectory(root, directory string) bool {
	name := path.Base(directory)
	if strings.HasPrefix(name, ".") || name == "node_modules" || directory == PublicDirectory {
		return true
	}
	_, err := os.Stat(filepath.Join(root, directory, "package.json"))
	return err == nil
}

// runBundler returns the contents of each output file by its path. keepsNames adds code that restores the name of
// each function and class, which the bundler may change.
func runBundler(root string, entryPoints []esbuild.EntryPoint, keepsNames bool, plugins ...esbuild.Plugin) (map[string]string, error) {
	result := esbuild.Build(esbuild.BuildOptions{
		AbsWorkingDir:       root,
		Outdir:              root,
		AllowOverwrite:      true, // nothing is written
		EntryPointsAdvanced: entryPoints,
		Bundle:              true,
		Format:              esbuild.FormatESModule,
		Platform:            esbuild.PlatformBrowser,
		Target:              esbuild.ES2023,
		Sourcemap:           esbuild.SourceMapExternal,
		SourcesContent:      esbuild.SourcesContentExclude,
		LegalComments:       esbuild.LegalCommentsNone,
		KeepNames:           keepsNames,
		// See runtime/web/environment.ts. Libraries read NODE_ENV in top-level code, so it is a constant.
		Define: map[string]string{"process.env": "readsetVariables", "process.env.NODE_ENV": `"production"`},
		// With the second message, the bundler replaces a reference to a class by a throw, even in a closure that runs later.
		LogOverride: map[string]esbuild.LogLevel{"import-is-undefined": esbuild.LogLevelError, "class-name-will-throw": esbuild.LogLevelError},
		Plugins:     append(plugins, esbuild.Plugin{Name: libraryName, Setup: serveLibrary}),
	})
	if len(result.Errors) > 0 {
		return nil, formatMessages(result.Errors)
	}
	outputs := map[string]string{}
	for _, file := range result.OutputFiles {
		outputs[filepath.ToSlash(strings.TrimPrefix(strings.TrimPrefix(file.Path, root), string(filepath.Separator)))] = string(file.Contents)
	}
	return outputs, nil
}

// serveLibrary resolves "readset/server" to the embedded sources, whatever node_modules holds.
func serveLibrary(build esbuild.PluginBuild) {
	resolve := func(file string) (esbuild.OnResolveResult, error) {
		return esbuild.OnResolveResult{Path: file, Namespace: libraryNamespace, SideEffects: esbuild.SideEffectsFalse}, nil
	}
	build.OnResolve(esbuild.OnResolveOptions{Filter: "^" + libraryName + "$"}, func(esbuild.OnResolveArgs) (esbuild.OnResolveResult, error) {
		return resolve("index.ts")
	})
	build.OnResolve(esbuild.OnResolveOptions{Filter: "^" + runtimeEntryPrefix}, func(request esbuild.OnResolveArgs) (esbuild.OnResolveResult, error) {
		return resolve(strings.TrimPrefix(request.Path, libraryName+"/") + ".ts")
	})
	build.OnResolve(esbuild.OnResolveOptions{Filter: "^readset/(client|react)$"}, func(request esbuild.OnResolveArgs) (esbuild.OnResolveResult, error) {
		text := fmt.Sprintf(`%q is for clients, but this file is deployed as functions; move client code to a directory `+
			`that is named %q, starts with "_" or has its own package.json`, request.Path, PublicDirectory)
		return esbuild.OnResolveResult{Errors: []esbuild.Message{{Text: text}}}, nil
	})
	build.OnResolve(esbuild.OnResolveOptions{Filter: `^\.`, Namespace: libraryNamespace}, func(request esbuild.OnResolveArgs) (esbuild.OnResolveResult, error) {
		return resolve(path.Join(path.Dir(request.Importer), strings.TrimSuffix(request.Path, ".js")+".ts"))
	})
	build.OnLoad(esbuild.OnLoadOptions{Filter: ".", Namespace: libraryNamespace}, func(request esbuild.OnLoadArgs) (esbuild.OnLoadResult, error) {
		source, err := library.Sources.ReadFile(request.Path)
		contents := string(source)
		return esbuild.OnLoadResult{Contents: &contents, Loader: esbuild.LoaderTS}, err
	})
}

func formatMessages(messages []esbuild.Message) error {
	var problems []error
	for _, message := range messages {
		text := message.Text
		if at := message.Location; at != nil {
			text = fmt.Sprintf("%s:%d:%d: %s", at.File, at.Line, at.Column+1, text)
		}
		problems = append(problems, errors.New(text))
	}
	return errors.Join(problems...)
}
