package quickjs

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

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
