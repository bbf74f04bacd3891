package quickjs

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"modernc.org/libc"
	engine "modernc.org/libquickjs"
)

// allocatedBytes is the sum of the sizes passed to reallocateCountedBlock.
var allocatedBytes int

func reallocateCountedBlock(tls *libc.TLS, state, block uintptr, size engine.Tsize_t) uintptr {
	allocatedBytes += int(size)
	return reallocateBlock(tls, state, block, size)
}

// Each parse of a string literal grows a buffer to its length, so the allocated bytes count the parses.
func TestParsesOfAStatementDoNotGrowWithItsDepth(t *testing.T) {
	countAllocatedBytes := func(depth int) int {
		source := strings.Repeat(`function f(a) { { let a; }`, depth) + `a = "` + strings.Repeat("x", 32<<10) + `";` + strings.Repeat("}", depth)
		vm, function := loadFunction(t, testLimits, fmt.Sprintf(`export default () => typeof new Function(%q)`, source))
		defer vm.Close()
		allocatedBytes = 0
		require.NoError(t, vm.Run(func() error {
			at[engine.TJSRuntime](vm.runtime).Fmalloc_ctx.Fmf.Fjs_realloc = getFunctionPointer(reallocateCountedBlock)
			_, err := vm.Call(function)
			return err
		}))
		return allocatedBytes
	}
	require.Less(t, countAllocatedBytes(20), 2*countAllocatedBytes(2))
}

func BenchmarkFunctionConstructor(b *testing.B) {
	repeatFormat := func(format string, count int) string {
		var text []byte
		for index := range count {
			text = fmt.Appendf(text, format, index)
		}
		return string(text)
	}
	for _, benchmark := range []struct{ name, source string }{
		{"assignments", repeatFormat(`function f%d(a) { var b; a = b; b = a; a = b; b = a; }`, 10000)},
		{"URLs", "return [" + repeatFormat(`{ url: "http://host", run: function f%d() {} },`, 1000) + "]"},
		{"nesting", strings.Repeat(`function f(a) { { let a; }`, 50) + repeatFormat(`a = [%d];`, 5000) + strings.Repeat("}", 50)},
	} {
		b.Run(benchmark.name, func(b *testing.B) {
			vm, function := loadFunction(b, testLimits, fmt.Sprintf(`export default () => typeof new Function(%q)`, benchmark.source))
			defer vm.Close()
			for b.Loop() {
				_, err := callToString(vm, function, nil)
				require.NoError(b, err)
			}
		})
	}
}
