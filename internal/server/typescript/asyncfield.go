package typescript

import (
	"bytes"
	"regexp"
	"sync"

	esbuild "github.com/evanw/esbuild/pkg/api"
)

// asyncFieldPattern matches a class field that is named async and has no value, as esbuild prints it.
var asyncFieldPattern = regexp.MustCompile(` async;\n`)

// correctAsyncFields blanks the semicolon of each such field, after which the engine expects a method unless the line ends.
// A match that is not a field, as in a template literal, stays. The code keeps its length, so its source map stays valid.
func correctAsyncFields(code string) string {
	normalize := func(code string) []byte { return esbuild.Transform(code, esbuild.TransformOptions{}).Code }
	getExpected := sync.OnceValue(func() []byte { return normalize(code) })
	for _, match := range asyncFieldPattern.FindAllStringIndex(code, -1) {
		corrected := code[:match[0]] + " async \n" + code[match[1]:]
		if bytes.Equal(getExpected(), normalize(corrected)) {
			code = corrected
		}
	}
	return code
}
