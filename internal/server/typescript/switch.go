package typescript

import (
	"cmp"
	"fmt"
	"regexp"
	"strings"
	"sync"

	esbuild "github.com/evanw/esbuild/pkg/api"
	"github.com/go-sourcemap/sourcemap"
)

// functionVariablePattern matches the start of a line of esbuild's output, after its indentation, that initializes
// the first or a later variable of a let statement with a plain function. The name is only an identifier, so a match
// in a template literal has no substitution, and thus one position in the source map.
var functionVariablePattern = regexp.MustCompile(`^(let |\}, )((?:[\w$]|\\u\{[0-9A-F]+\}|\\u)+) = (?:/\* @__NO_SIDE_EFFECTS__ \*/ )?function\(`)

// restoreSwitchFunctions returns code with the function declarations that its sources have directly in the cases of a switch.
// esbuild turns those of each case into a let statement at its start, which leaves them uninitialized in the other cases.
// Only the source map tells that from a let in the source. Replacements keep their length, so sourceMap stays valid.
func restoreSwitchFunctions(code, sourceMap string) string {
	getSourceMap := sync.OnceValues(func() (*sourcemap.Consumer, error) { return sourcemap.Parse("", []byte(sourceMap)) })
	isDeclaration := func(line, nameColumn, keywordColumn int) bool { // the keyword precedes the name in the source
		positions, err := getSourceMap()
		if err != nil {
			return false
		}
		_, _, nameLine, nameColumn, _ := positions.Source(line, nameColumn)
		_, _, keywordLine, keywordColumn, _ := positions.Source(line, keywordColumn)
		return cmp.Or(keywordLine-nameLine, keywordColumn-nameColumn) < 0
	}
	lines := strings.Split(code, "\n")
	isInCase := map[int]bool{} // for the latest let statement of each indentation
	for index, line := range lines {
		indentation := len(line) - len(strings.TrimLeft(line, " "))
		match := functionVariablePattern.FindStringSubmatch(line[indentation:])
		if match == nil {
			continue
		}
		prefix, endColumn := "}", indentation+len(match[0])
		if match[1] == "let " {
			prefix, isInCase[indentation] = "", index > 0 && strings.HasSuffix(lines[index-1], ":")
		}
		if isInCase[indentation] && isDeclaration(index+1, indentation+len(match[1]), endColumn-len("function(")) {
			lines[index] = fmt.Sprintf("%s%*s%s", line[:indentation]+prefix, len(match[0])-len(prefix), "function "+match[2]+"(", line[endColumn:])
		}
	}
	// With the source map of a dependency, only some variables of a statement may look like declarations. That gives a syntax error.
	restored := strings.Join(lines, "\n")
	if restored == code || len(esbuild.Transform(restored, esbuild.TransformOptions{}).Errors) > 0 {
		return code
	}
	return restored
}
