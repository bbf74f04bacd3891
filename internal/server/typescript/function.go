package typescript

import (
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/readset/readset/internal/protocol"
	"github.com/readset/readset/internal/protocol/errorcode"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/schema"
	"github.com/readset/readset/internal/server/typescript/quickjs"
)

const defaultHeapBudgetBytes = 2 << 30

// defaultLimits apply to each run, and to the evaluation of each module.
var defaultLimits = quickjs.Limits{
	MemoryBytes: 512 << 20,
	Budget:      &quickjs.MemoryBudget{LimitBytes: defaultHeapBudgetBytes, SmallLimitBytes: 1 << 30, Others: []*quickjs.MemoryBudget{actionHeapBudget, loadHeapBudget}},
	StackDepth:  4096,
	RunTime:     5 * time.Second,
}

// actionHeapBudget keeps waiting actions from using up the heaps of queries and mutations. It only bounds growth between two
// waits, since package action limits the memory of the actions that wait. An action may have had effects, so it waits for memory
// that is in use.
var actionHeapBudget = &quickjs.MemoryBudget{LimitBytes: defaultHeapBudgetBytes, WaitTime: 5 * time.Second}

// loadHeapBudget keeps the runs in progress from failing the load of a module, whose functions would then be unavailable.
var loadHeapBudget = &quickjs.MemoryBudget{LimitBytes: defaultHeapBudgetBytes, WaitTime: 5 * time.Second}

var heapBudgetSetting sync.Once

// SetHeapBudget sets the memory that the large heaps of this process share, but to no less than the limit of one run.
// The small heaps share half as much. Call it before Load. Only the first call has an effect.
func SetHeapBudget(limitBytes int64) {
	heapBudgetSetting.Do(func() {
		budget := defaultLimits.Budget
		budget.LimitBytes = max(limitBytes, int64(defaultLimits.MemoryBytes))
		budget.SmallLimitBytes = budget.LimitBytes / 2
		actionHeapBudget.LimitBytes = defaultLimits.Budget.LimitBytes
	})
}

// maxActiveRunCount bounds the VMs of one program: a run keeps its VM while it waits for storage.
const maxActiveRunCount = 4096

// program implements function.Program.
type program struct {
	code           *Code
	tables         *schema.Schema
	functions      map[string]*boundFunction
	activeRunCount atomic.Int64
}

func (p *program) FindFunction(name string) (function.Function, error) {
	if found, exists := p.functions[name]; exists {
		return found, nil
	}
	for moduleName, failure := range p.code.moduleFailures {
		if strings.HasPrefix(name, moduleName+":") {
			return nil, function.NewLoadError(name, failure)
		}
	}
	return nil, function.NewNotFoundError(name)
}

// boundFunction implements function.Function.
type boundFunction struct {
	program   *program
	module    *module
	index     int // in module.functions
	name      string
	kind      function.Kind
	version   uint64
	instances *instancePool // of the module

	timerWarnings rate.Sometimes
}

func (f *boundFunction) Kind() function.Kind { return f.kind }

func (f *boundFunction) IsInternal() bool { return f.module.functions[f.index].Visibility != "public" }

func (f *boundFunction) Version() uint64 { return f.version }

func (f *boundFunction) GetArgumentValidator() *schema.Validator {
	return f.module.functions[f.index].validator
}

func (f *boundFunction) GetHomeRule() *protocol.HomeRule {
	return f.program.tables.BindRequestHome(f.module.functions[f.index].RequestHome)
}

func (f *boundFunction) CanonicalizeArguments(arguments []byte) ([]byte, error) {
	return f.GetArgumentValidator().CanonicalizeArguments(arguments)
}

func (f *boundFunction) Run(call *function.Call) (function.Outcome, error) {
	if call.Action != nil {
		return f.runAction(call)
	}
	defer f.program.activeRunCount.Add(-1)
	if f.program.activeRunCount.Add(1) > maxActiveRunCount {
		return function.Outcome{}, function.NewError(errorcode.Overloaded,
			"%d TypeScript functions are running already", maxActiveRunCount)
	}
	return f.runInInstance(call, nil)
}

// runInInstance runs the function in a VM of its pool. state is nil unless the function has effects.
func (f *boundFunction) runInInstance(call *function.Call, state *actionRun) (function.Outcome, error) {
	sandbox := f.instances.take()
	if sandbox == nil {
		var err error
		if sandbox, err = newInstance(f.program.code, f.module, state != nil, (*instance).prepareModule); err != nil {
			// The module loaded before, so the cause is this server's lack of time or memory.
			return function.Outcome{}, &function.Error{
				Code: errorcode.Overloaded, Message: fmt.Sprintf("could not start %s", f.name), Detail: err.Error(),
			}
		}
	}
	outcome, err := sandbox.runFunction(f, call, state)
	f.instances.release(sandbox)
	if errors.Is(err, quickjs.ErrBudgetExhausted) {
		refusal := function.NewError(errorcode.Overloaded, "%s needs memory that other runs are using, or more than the server's --memory leaves", f.name)
		if errors.Is(err, quickjs.ErrOversizedHeap) {
			refusal.BackgroundFailure = function.NewLimitError("%s needs more memory than the server's --memory leaves", f.name)
		}
		err = refusal
	}
	if errors.Is(err, quickjs.ErrTimeout) {
		err = function.NewError(errorcode.FunctionTimeout, "%s ran for more than the limit of %v", f.name, f.program.code.limits.RunTime)
	}
	return outcome, err
}
