package typescript

import (
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"
	"golang.org/x/time/rate"

	"github.com/readset/readset/internal/cluster/clusterversion"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/recurrence"
	"github.com/readset/readset/internal/server/schema"
	"github.com/readset/readset/internal/server/typescript/quickjs"
)

// moduleFileName is the name of a bundled module in stack traces.
const moduleFileName = "module.js"

// Code is a loaded bundle. It implements catalog.Code.
type Code struct {
	logger      *slog.Logger
	limits      quickjs.Limits
	format      int // of the bundle
	definition  schema.Definition
	modules     []*module // those that export functions
	recurrences recurrence.Set
	// declarations has an element for each module that loaded.
	declarations []moduleDeclarations
	// contextVersion is the highest of the contextMethodVersions that a module names.
	contextVersion clusterversion.Version
	// moduleFailures holds the error of each module that did not load, by name.
	moduleFailures map[string]error
	// jobTexts has the recurring jobs of each module that loaded, as JSON, by name.
	jobTexts map[string][]byte
}

// contextMethodVersions has the methods of a function's context that the servers of an earlier cluster version lack. Such a
// server would throw where the others return a result. A call cannot be seen without a run, so the name of the method counts.
var contextMethodVersions = map[string]clusterversion.Version{"runQuery": clusterversion.Versioned, "isPast": clusterversion.Expiry, "readsetVariables": clusterversion.Actions}

// module is a compiled module and the functions that it exports.
type module struct {
	name      string
	codeHash  uint64
	seed      [32]byte // of the random numbers of top-level code
	bytecode  quickjs.Bytecode
	stacks    *stackMapper
	functions []declaration
	// heapBytes is the memory of a VM that has evaluated the module, without its snapshot.
	heapBytes int
}

// declaration is an element of the result of describeFunctions in the runtime.
type declaration struct {
	Name        string              `json:"name"`
	Kind        function.Kind       `json:"kind"`
	Visibility  string              `json:"visibility"`
	Arguments   json.RawMessage     `json:"arguments"`
	Returns     json.RawMessage     `json:"returns"` // nil if the result is not checked
	RequestHome *schema.RequestHome `json:"requestHome"`
	// ClockGranularityMillis is 0 unless the function is a query that may read the clock.
	ClockGranularityMillis uint64          `json:"clockGranularityMs"`
	Policy                 json.RawMessage `json:"policy"` // of an action, or nil
	RateLimit              json.RawMessage `json:"rateLimit"`

	rateLimit                  *function.RateLimit
	policy                     function.ActionPolicy
	validator, resultValidator *schema.Validator
}

// Load checks a result of Build by evaluating each module, under the limits of a run. The output
// of console.log goes to logger. Beside an error, it returns the modules that loaded.
func Load(encodedBundle []byte, logger *slog.Logger) (*Code, error) {
	return loadWithLimits(encodedBundle, logger, defaultLimits)
}

func loadWithLimits(encodedBundle []byte, logger *slog.Logger, limits quickjs.Limits) (*Code, error) {
	return (&Code{logger: logger, limits: limits}).LoadMissingModules(encodedBundle)
}

// LoadMissingModules returns a Code with the modules of c, and the others of its bundle that load now. It leaves c unchanged.
func (c *Code) LoadMissingModules(encodedBundle []byte) (*Code, error) {
	code := new(*c)
	code.modules = slices.Clone(c.modules)
	code.declarations = slices.DeleteFunc(slices.Clone(c.declarations), func(declared moduleDeclarations) bool { return c.jobTexts[declared.moduleName] == nil })
	code.moduleFailures, code.jobTexts = map[string]error{}, map[string][]byte{}
	maps.Copy(code.jobTexts, c.jobTexts)
	code.limits.Budget = loadHeapBudget
	defer func() { code.limits = c.limits }()
	decoded, err := decodeBundle(encodedBundle, func(name string) bool { return c.jobTexts[name] == nil })
	if err != nil {
		return c, err
	}
	code.format = decoded.Format
	if !slices.ContainsFunc(decoded.Modules, func(source bundledModule) bool { return source.Name == schemaModule }) {
		return code, errors.New("the bundle has no schema")
	}
	var (
		recurrences                 []recurrence.Declaration
		firstFailure, memoryFailure error
	)
	for index, source := range decoded.Modules {
		decoded.Modules[index].Code = "" // which its bytecode replaces
		for method, version := range contextMethodVersions {
			if strings.Contains(source.Code, method) {
				code.contextVersion = max(code.contextVersion, version)
			}
		}
		var declarations []recurrence.Declaration
		var err error
		if code.jobTexts[source.Name] == nil {
			if err = memoryFailure; err == nil {
				err = code.addModule(source)
			}
		}
		if errors.Is(err, quickjs.ErrBudgetExhausted) { // each further module would wait as long
			memoryFailure = fmt.Errorf("the server's --memory leaves no room to load module %q", source.Name)
			err = memoryFailure
		}
		if err != nil {
			code.moduleFailures[source.Name] = err
		} else if declarations, err = parseRecurrences(code.jobTexts[source.Name]); err != nil {
			declarations, err = nil, fmt.Errorf("module %q: %w", source.Name, err)
		}
		recurrences, firstFailure = append(recurrences, declarations...), cmp.Or(firstFailure, err)
	}
	code.recurrences, err = recurrence.NewSet(recurrences, code.findMutationValidator)
	return code, cmp.Or(firstFailure, err, code.verifyRequestHomes(), code.verifyDeclarations())
}

func (c *Code) verifyRequestHomes() error {
	for _, loaded := range c.modules {
		for index, declared := range loaded.functions {
			if err := c.definition.VerifyRequestHome(declared.RequestHome, declared.validator); err != nil {
				return fmt.Errorf("%s: %w", loaded.getFunctionName(index), err)
			}
		}
	}
	return nil
}

// moduleDescription is what a module exports, as JSON.
type moduleDescription struct{ functions, routes, jobs, declarations, schema []byte }

func (c *Code) describeModule(loaded *module, source string, isForActions bool) (described moduleDescription, _ error) {
	sandbox, err := newInstance(c, loaded, isForActions, func(i *instance) error {
		var err error
		if loaded.bytecode, err = i.vm.Compile(moduleFileName, source); err != nil {
			return err
		}
		exports, err := i.evaluateModule()
		if err == nil {
			described.functions, err = i.describe("describeFunctions", exports)
		}
		if err == nil {
			described.routes, err = i.describe("listRoutes", exports)
		}
		if err == nil {
			described.jobs, err = i.describe("describeRecurringJobs", exports)
		}
		if err == nil {
			described.declarations, err = i.describe("describeDeclarations", exports, i.host)
		}
		if err == nil && loaded.name == schemaModule {
			described.schema, err = i.describe("describeSchema", exports)
		}
		return err
	})
	if err != nil {
		return described, err
	}
	loaded.heapBytes = sandbox.vm.GetResidentBytes()
	sandbox.vm.Close()
	if err := json.Unmarshal(described.functions, &loaded.functions); err != nil {
		return described, fmt.Errorf("module %q: %w", loaded.name, err)
	}
	return described, nil
}

func (c *Code) addModule(source bundledModule) error {
	loaded := &module{name: source.Name, codeHash: xxh3.HashString(source.Code), seed: sha256.Sum256([]byte(source.Code)), stacks: newStackMapper(source)}
	described, err := c.describeModule(loaded, source.Code, false)
	if _, isException := errors.AsType[loadError](err); isException {
		// The top-level code of a module without queries and mutations may use the globals of actions, such as Headers.
		var actionErr error
		described, actionErr = c.describeModule(loaded, source.Code, true)
		if actionErr != nil || !slices.ContainsFunc(loaded.functions, func(declared declaration) bool { return !declared.Kind.Has(function.Effects) }) {
			err = actionErr
		}
	}
	if err == nil {
		err = cmp.Or(loaded.addRoutes(described.routes), c.addDeclarations(loaded, described.declarations))
	}
	if err != nil {
		return err
	}
	if described.schema != nil {
		if c.definition, err = schema.ParseDefinition(described.schema); err != nil {
			return fmt.Errorf("module %q: %w", source.Name, err)
		}
	}
	for index := range loaded.functions {
		declared := &loaded.functions[index]
		if declared.validator, err = schema.ParseValidator(declared.Arguments); err != nil {
			return fmt.Errorf("args of %s: %w", loaded.getFunctionName(index), err)
		}
		if declared.Policy != nil {
			if declared.policy, err = parseActionPolicy(declared.Policy); err != nil {
				return fmt.Errorf("%s: %w", loaded.getFunctionName(index), err)
			}
		}
		if err := declared.parseRateLimit(); err != nil {
			return fmt.Errorf("%s: %w", loaded.getFunctionName(index), err)
		}
		if declared.Returns == nil {
			continue
		}
		if declared.resultValidator, err = schema.ParseValidator(declared.Returns); err != nil {
			return fmt.Errorf("returns of %s: %w", loaded.getFunctionName(index), err)
		}
	}
	if len(loaded.functions) > 0 {
		c.modules = append(c.modules, loaded)
	}
	c.jobTexts[source.Name] = described.jobs
	return nil
}

func (m *module) getFunctionName(index int) string { return m.name + ":" + m.functions[index].Name }

// GetDefinition returns the tables of schema.ts.
func (c *Code) GetDefinition() schema.Definition { return c.definition }

// GetMinClusterVersion returns the cluster version from which every server can load and run the bundle.
func (c *Code) GetMinClusterVersion() clusterversion.Version {
	if c.hasClockGranularity() {
		return max(c.contextVersion, clusterversion.Expiry)
	}
	if c.format == compressedFormat {
		return max(c.contextVersion, clusterversion.Versioned)
	}
	return max(c.contextVersion, clusterversion.Initial)
}

// ListFunctions returns the name of each function as "module:export".
func (c *Code) ListFunctions() []string {
	var names []string
	for _, loaded := range c.modules {
		for index := range loaded.functions {
			names = append(names, loaded.getFunctionName(index))
		}
	}
	return names
}

// Bind returns the functions, running on tables. The Go collector frees their VMs.
func (c *Code) Bind(tables *schema.Schema) (function.Program, error) {
	bound := &program{code: c, tables: tables, functions: map[string]*boundFunction{}}
	// An action may run for an hour after a deploy, and finds its callees in the catalog. So it must keep only its own module in memory.
	actionProgram := &program{code: &Code{logger: c.logger, limits: c.limits, definition: c.definition, recurrences: c.recurrences}, tables: tables}
	programsByEffects := map[bool]*program{false: bound, true: actionProgram}
	for _, loaded := range c.modules {
		limitBytes := maxIdleBytes / int64(len(c.modules))
		poolsByEffects := map[bool]*instancePool{false: newInstancePool(limitBytes), true: newInstancePool(limitBytes)} // the VM of an action has more globals
		for index, declared := range loaded.functions {
			hasEffects := declared.Kind.Has(function.Effects)
			name := loaded.getFunctionName(index)
			bound.functions[name] = &boundFunction{
				program: programsByEffects[hasEffects], module: loaded, index: index, name: name, kind: declared.Kind, instances: poolsByEffects[hasEffects],
				timerWarnings: rate.Sometimes{Interval: timerWarningInterval},
				version:       xxh3.HashString(fmt.Sprintf("%s %x %x", name, loaded.codeHash, tables.Hash)),
			}
		}
	}
	return bound, nil
}
