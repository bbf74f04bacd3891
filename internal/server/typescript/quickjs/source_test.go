package quickjs

import (
	"fmt"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// evaluateModule returns the result of the default export of source.
func evaluateModule(t *testing.T, limits Limits, source string) string {
	vm, function := loadFunction(t, limits, source)
	defer vm.Close()
	text, err := callToString(vm, function, nil)
	require.NoError(t, err)
	return text
}

func TestFunctionToStringReturnsTheSource(t *testing.T) {
	for _, test := range []struct{ format, text string }{
		{`%s`, "function rate( a /* é */ ) {\r\n return '😀'; }"},
		{`%s`, `async function* () {}`},
		{`%s`, `async a => a`},
		{`(a => %s)()`, `b => a`},
		{`((a = %s) => a)()`, `() => 1`},
		{`%s`, `function (a, b = () => a) { return function (c, d = () => c) { return "é"; }; }`},
		{`({ %s }).rate`, `*["rate"]() {}`},
		{`Object.getOwnPropertyDescriptor({ %s }, "rate").get`, `get rate() {}`},
		{`%s`, `class { rate = 1; static {} }`},
		{`%s`, `class Item extends Object { first() {} constructor() {} last() {} }`},
		{`(class { static %s }).rate`, `async rate() {}`},
		{`new (class { rate = %s; })().rate`, `() => this`},
	} {
		expression := `("é😀", ` + fmt.Sprintf(test.format, test.text) + `)`
		require.Equal(t, test.text, evaluateModule(t, testLimits, "\nexport default () => String("+expression+")"))
	}
	for _, expression := range []string{`Math.max`, `(() => 1).bind()`, `new Proxy(() => 1, {})`} {
		require.Contains(t, evaluateModule(t, testLimits, "export default () => String("+expression+")"), "[native code]")
	}
}

// formatNestedFunctions returns an expression with a comment of commentBytes inside depth functions.
func formatNestedFunctions(depth, commentBytes int) string {
	return strings.Repeat("() => ", depth) + "/*" + strings.Repeat(" ", commentBytes) + "*/ 1"
}

func TestFunctionTextsAboveTheMemoryLimitFailEveryRunThatNeedsOne(t *testing.T) {
	limits := testLimits
	limits.MemoryBytes = 4 << 20
	vm, function := loadFunction(t, limits, "export default () => String("+formatNestedFunctions(20, 256<<10)+")")
	defer vm.Close()
	for range 2 {
		_, err := callToString(vm, function, nil)
		require.ErrorIs(t, err, ErrOutOfMemory)
	}
}

func TestFunctionToStringReusesMemory(t *testing.T) {
	limits := testLimits
	limits.MemoryBytes = 1 << 20
	require.Equal(t, "done", evaluateModule(t, limits,
		"const large = "+formatNestedFunctions(1, 16<<10)+`; export default () => { for (let n = 0; n < 70; n++) String(large); return "done"; }`))
}

func TestFunctionToStringSucceedsAfterAnExhaustedBudget(t *testing.T) {
	limits := testLimits
	limits.Budget = &MemoryBudget{LimitBytes: 1 << 30}
	vm, function := loadFunction(t, limits, formatNestedFunctions(70, 64<<10)+"; export default () => String(() => 2)")
	defer vm.Close()
	limits.Budget.LimitBytes = 0
	_, err := callToString(vm, function, nil)
	require.ErrorIs(t, err, ErrBudgetExhausted)
	limits.Budget.LimitBytes = 1 << 30
	text, err := callToString(vm, function, nil)
	require.NoError(t, err)
	require.Equal(t, "() => 2", text)
	require.Zero(t, limits.Budget.usedBytes.Load())
}

func TestConcurrentVMsShareFunctionTexts(t *testing.T) {
	runInNewVM := func(body func(*VM) error) {
		if vm, err := New(testLimits); assert.NoError(t, err) {
			defer vm.Close()
			assert.NoError(t, vm.Run(func() error { return body(vm) }))
		}
	}
	var bytecode Bytecode
	runInNewVM(func(vm *VM) (err error) {
		bytecode, err = vm.Compile("test.js", `if (String(() => 1) !== "() => 1") throw 0;`)
		return err
	})
	var group sync.WaitGroup
	for range 8 {
		group.Go(func() {
			runInNewVM(func(vm *VM) error {
				_, err := vm.Evaluate(bytecode)
				return err
			})
		})
	}
	group.Wait()
}
