package quickjs

import (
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
		source := strings.Repeat(`function f(a, read = () => a) {`, depth) + `a = "` + strings.Repeat("x", 32<<10) + `";` + strings.Repeat("}", depth)
		vm, err := New(testLimits)
		require.NoError(t, err)
		defer vm.Close()
		allocatedBytes = 0
		require.NoError(t, vm.Run(func() error {
			at[engine.TJSRuntime](vm.runtime).Fmalloc_ctx.Fmf.Fjs_realloc = getFunctionPointer(reallocateCountedBlock)
			_, err := vm.Compile("test.js", source)
			return err
		}))
		return allocatedBytes
	}
	require.Less(t, countAllocatedBytes(20), 2*countAllocatedBytes(2))
}
