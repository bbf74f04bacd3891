// Package readset defines tables and functions in Go, and builds a server binary that runs them.
//
//	type Load struct {
//		ID    string `json:"id"`
//		Depot string `json:"depot"`
//	}
//
//	func main() {
//		app := readset.NewApp()
//		loads := readset.NewTable[Load](app, "loads", "id")
//		byDepot := loads.NewIndex("by_depot", "depot")
//		readset.Query(app, "loads:board", func(ctx *readset.QueryContext, args struct {
//			Depot string `json:"depot"`
//		}) ([]Load, error) {
//			return byDepot.Query(ctx).Eq(args.Depot).Take(25)
//		})
//		readset.Main(app)
//	}
//
// Rows, arguments and results use the struct tags of encoding/json. A query must be a pure function
// of its context and arguments: it is re-run only when a row or a time that it read changes, and its
// result is shared among callers.
package readset

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"runtime"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/readset/readset/internal/server/catalog"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/recurrence"
	"github.com/readset/readset/internal/server/schema"
	"github.com/readset/readset/internal/tools/cli"
)

// App is a set of tables and functions. Declare all of them, from one goroutine, before Main.
type App struct {
	// Version identifies the behavior of the functions. It defaults to a hash of the executable.
	// Servers with equal versions serve side by side, so they must give equal results.
	Version string

	tables      []*tableDeclaration
	functions   map[string]*functionDeclaration
	recurrences []recurrence.Declaration
	failures    []error // of declarations, which Build reports
}

// NewApp returns an app with no tables or functions.
func NewApp() *App {
	return &App{functions: map[string]*functionDeclaration{}}
}

// Main runs the readset command line, whose servers serve the app. It exits on failure.
func Main(app *App) {
	goApp, err := app.Build()
	if err != nil {
		fmt.Fprintln(os.Stderr, "readset:", err)
		os.Exit(1)
	}
	cli.Main(cli.Options{GoApp: goApp})
}

// Build checks the declarations and returns the form that a server runs. Main calls it.
func (a *App) Build() (*catalog.GoApp, error) {
	built := &builtApp{App: a, version: a.Version}
	for _, table := range a.tables {
		built.definition.Tables = append(built.definition.Tables, table.definition)
	}
	err := errors.Join(a.failures...)
	if err == nil {
		err = built.definition.Verify()
	}
	if err == nil {
		err = built.verifyRequestHomes()
	}
	if err == nil {
		built.recurrenceSet, err = recurrence.NewSet(a.recurrences, a.findMutationValidator)
	}
	if err == nil && built.version == "" {
		built.version, err = hashExecutable()
	} else if len(a.recurrences) > 0 {
		// Servers with one version must agree on the recurring jobs, even if App.Version was not updated.
		built.version += fmt.Sprintf("+%016x", xxhash.Sum64(fmt.Appendf(nil, "%q", built.recurrenceSet)))
	}
	if err != nil {
		return nil, err
	}
	return &catalog.GoApp{Code: built, Version: built.version}, nil
}

func (a *App) recordFailure(subject, name string, err error) {
	if err != nil {
		a.failures = append(a.failures, fmt.Errorf("%s %q: %w", subject, name, err))
	}
}

// openExecutable opens the file that this process runs. By now its path may name another build, or none.
func openExecutable() (*os.File, error) {
	if runtime.GOOS == "linux" {
		return os.Open("/proc/self/exe")
	}
	path, err := os.Executable()
	if err != nil {
		return nil, err
	}
	return os.Open(path)
}

func hashExecutable() (string, error) {
	executable, err := openExecutable()
	if err != nil {
		return "", fmt.Errorf("derive App.Version: %w", err)
	}
	defer executable.Close()
	digest := xxhash.New()
	if _, err := io.Copy(digest, executable); err != nil {
		return "", fmt.Errorf("derive App.Version: %w", err)
	}
	return fmt.Sprintf("%016x", digest.Sum64()), nil
}

// builtApp implements catalog.Code.
type builtApp struct {
	*App
	definition    schema.Definition
	version       string
	recurrenceSet recurrence.Set
}

func (b *builtApp) GetDefinition() schema.Definition { return b.definition }

func (b *builtApp) ListFunctions() []string { return slices.Sorted(maps.Keys(b.functions)) }

func (b *builtApp) Bind(tables *schema.Schema) (function.Program, error) {
	bound := &program{app: b.App, functions: map[string]*boundFunction{}}
	for _, declaration := range b.tables {
		binding, err := declaration.bind(tables)
		if err != nil {
			return nil, err
		}
		bound.tables = append(bound.tables, binding)
	}
	for name, declaration := range b.functions {
		bound.functions[name] = &boundFunction{
			functionDeclaration: declaration,
			homeRule:            tables.BindRequestHome(declaration.home),
			program:             bound,
			recurrences:         b.recurrenceSet[name],
			version:             xxhash.Sum64(fmt.Appendf(nil, "%q %q %d", b.version, name, tables.Hash)),
		}
	}
	return bound, nil
}

// program is an App bound to the schema of one catalog version.
type program struct {
	app       *App
	tables    []*tableBinding // parallel to App.tables
	functions map[string]*boundFunction
}

func (p *program) FindFunction(name string) (function.Function, error) {
	if found := p.functions[name]; found != nil {
		return found, nil
	}
	return nil, function.NewNotFoundError(name)
}
