package quickjs

import (
	"errors"
	"strings"
	"sync"
	"sync/atomic"
	"unsafe"

	"modernc.org/libc"
	engine "modernc.org/libquickjs"
)

// For Function.prototype.toString, the engine copies the text of each function, including the functions nested in it, into the heap.
// That is too large for a module, so its functions have only their positions, and moduleSource has their texts.

// sourcePosition is the start of a function. Both numbers start at 0.
type sourcePosition struct{ line, column int32 }

// moduleSource is shared by all VMs that evaluate a module.
type moduleSource struct {
	fileName, text string

	mutex         sync.Mutex // guards functionTexts and parseError until isParsed is set
	isParsed      atomic.Bool
	functionTexts map[sourcePosition]string // substrings of text
	parseError    error
}

// installFunctionToString routes Function.prototype.toString through convertFunctionToString.
func (vm *VM) installFunctionToString() {
	method := engine.XJS_GetPropertyStr(vm.tls, vm.context, at[engine.TJSContext](vm.context).Ffunction_proto, vm.newCString("toString"))
	getNativeFunction(fromEngine(method)).implementation = getFunctionPointer(convertFunctionToString)
}

func convertFunctionToString(tls *libc.TLS, context uintptr, this engine.TJSValue, argumentCount int32, arguments uintptr) engine.TJSValue {
	vm := getVM(context)
	text := vm.findFunctionText(fromEngine(this))
	if text == "" {
		return convertFunctionToStringInEngine(tls, context, this, argumentCount, arguments)
	}
	return vm.NewString(text).toEngine()
}

// findFunctionText returns "" unless function belongs to a module with debug information.
func (vm *VM) findFunctionText(function Value) string {
	bytecode := getFunctionBytecode(vm.tls, function.toEngine())
	if bytecode == 0 {
		return ""
	}
	column := vm.tls.Alloc(4)
	defer vm.tls.Free(4)
	line := findLineNumber(vm.tls, vm.context, bytecode, functionStartOffset, column)
	if line == 0 {
		return "" // the field Fdebug may not be allocated
	}
	source := vm.moduleSources[Atom(at[engine.TJSFunctionBytecode](bytecode).Fdebug.Ffilename)]
	if source == nil {
		return ""
	}
	texts, err := source.getFunctionTexts(vm)
	if err != nil {
		panic(abort{err})
	}
	return texts[sourcePosition{line - 1, *at[int32](column) - 1}]
}

// getFunctionTexts parses the module on first use, which does not count as run time of caller.
// It returns ErrOutOfMemory if the copies of the texts exceed Limits.MemoryBytes. Any other error is transient.
func (s *moduleSource) getFunctionTexts(caller *VM) (map[sourcePosition]string, error) {
	if !s.isParsed.Load() {
		caller.BeginWait()
		defer caller.EndWait()
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if !s.isParsed.Load() {
			s.functionTexts = map[sourcePosition]string{}
			s.parseError = s.collectFunctionTexts(caller.limits)
			if s.parseError != nil && !errors.Is(s.parseError, ErrOutOfMemory) {
				return nil, s.parseError
			}
			s.isParsed.Store(true)
		}
	}
	return s.functionTexts, s.parseError
}

// collectFunctionTexts parses the module in a temporary VM, and adds its functions to functionTexts.
func (s *moduleSource) collectFunctionTexts(limits Limits) error {
	vm, err := New(limits)
	if err != nil {
		return err
	}
	defer vm.Close()
	return vm.Run(func() error {
		engine.XJS_SetStripInfo(vm.tls, vm.runtime, 0)
		column := vm.allocate(4)
		parser, root, err := vm.parseModule(s.fileName, s.text)
		if err != nil {
			return errors.New("a compiled module failed to parse again")
		}
		for function := range listDescendants(root) {
			if function.Fsource == 0 {
				continue // the initializer of a class's fields
			}
			// The text of a constructor is its class, which starts before Fsource_pos.
			text := unsafe.String(at[byte](function.Fsource), function.Fsource_len)
			remainder := s.text[max(0, int(function.Fsource_pos)-len(text)):]
			line := findLineAndColumn(vm.tls, function.Fget_line_col_cache, column, parser.Fbuf_start+uintptr(function.Fsource_pos))
			s.functionTexts[sourcePosition{line, *at[int32](column)}] = remainder[strings.Index(remainder, text):][:len(text)]
		}
		return nil
	})
}
