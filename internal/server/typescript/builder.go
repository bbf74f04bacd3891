package typescript

import (
	"regexp"
	"strings"

	"github.com/readset/readset/internal/server/typescript/quickjs"
)

// This file finds the mistakes with the builders of filters and ranges that would select wrong rows.

// builderMethods are those of FilterBuilder and of the builders of ranges.
var builderMethods = strings.Fields("field eq neq lt lte gt gte and or not in contains near within search")

// rangeSelectingMethods take a range function.
var rangeSelectingMethods = strings.Fields("withIndex withAggregateIndex withGeoIndex withSearchIndex")

// These match the source of a call from its opening parenthesis on.
var (
	firstLiteralPattern  = regexp.MustCompile("^\\(\\s*(?:\"[^\"]*\"|`[^`$]*`),")
	secondLiteralPattern = regexp.MustCompile("^[^,]*,\\s*[\"'`]")
)

func (i *instance) checkOperand(use quickjs.OperandUse, operand, other quickjs.Value) (quickjs.Value, error) {
	return i.callRuntime("checkOperand", quickjs.NewNumber(float64(use)), operand, other)
}

// classifyConstant implements Host.classifyConstant. Any data may equal the name of a field, as in q.eq(user.role, "admin"). So a
// string is certainly meant as a path only if the program has spelled it, and does not go on to compare it with a string literal.
func (i *instance) classifyConstant(arguments []quickjs.Value) (quickjs.Value, error) {
	source, err := i.findTable(arguments[0])
	if err != nil {
		return quickjs.Undefined, err
	}
	path, _ := i.vm.GetString(arguments[1])
	if !hasPath(source, strings.Split(path, ".")) {
		return quickjs.Undefined, nil
	}
	call := i.vm.GetSourceAtCall(moduleFileName)
	if !firstLiteralPattern.MatchString(call) && (secondLiteralPattern.MatchString(call) || !arguments[1].IsInterned()) {
		return i.vm.NewString("doubtful").Disown(), nil
	}
	return i.vm.NewString("path").Disown(), nil
}
