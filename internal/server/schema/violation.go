package schema

import (
	"cmp"
	"errors"
	"fmt"
	"strings"

	"github.com/readset/readset/internal/protocol/errorcode"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/value"
)

// redactedName stands for a name that may be data.
const redactedName = "*"

// Violation is a value that a validator refuses. It names the field and never quotes the value. The names in
// a record are data too, so a caller who may not read the row gets it only through NewRedactedError.
type Violation struct {
	Path    string // such as stops[2].city; empty for the value itself
	Problem string

	redactedPath    string
	redactedProblem string // empty if Problem has no name from the data
	isUndeclared    bool   // Path is only an undeclared name
}

func (v *Violation) Error() string {
	if v.Path == "" {
		return v.Problem
	}
	return fmt.Sprintf("field %.200q: %s", v.Path, v.Problem)
}

func (v *Violation) redact() *Violation {
	return &Violation{Path: v.redactedPath, Problem: cmp.Or(v.redactedProblem, v.Problem)}
}

// prependPath makes the path relative to the parent of the declared field or the element named step.
func (v *Violation) prependPath(step string) *Violation { return v.prependSteps(step, step) }

func (v *Violation) prependSteps(step, redactedStep string) *Violation {
	v.markNested()
	v.Path, v.redactedPath = joinPath(step, v.Path), joinPath(redactedStep, v.redactedPath)
	return v
}

// markNested hides an undeclared name, which in a nested object may come from a stored record.
func (v *Violation) markNested() {
	if v.isUndeclared {
		v.redactedPath, v.isUndeclared = redactedName, false
	}
}

func joinPath(step, path string) string {
	if path != "" && !strings.HasPrefix(path, "[") {
		step += "."
	}
	return step + path
}

// RedactName returns an undeclared top-level name only if it could be that of a field.
func RedactName(name string) string {
	if name == GeneratedKeyField || identifierPattern.MatchString(name) {
		return name
	}
	return redactedName
}

func newUndeclaredViolation(name string) *Violation {
	return &Violation{Path: name, Problem: "no such field is declared", redactedPath: RedactName(name), isUndeclared: true}
}

func newUnionViolation(first *Violation) *Violation {
	const format = "matches no member of the union (first member: %v)"
	first.markNested()
	return &Violation{Problem: fmt.Sprintf(format, first), redactedProblem: fmt.Sprintf(format, first.redact())}
}

// newParseViolation converts an error of value.ParseTree.
func newParseViolation(err error) *Violation {
	violation := &Violation{Problem: err.Error()}
	if located, isLocated := errors.AsType[*value.PointerError](err); isLocated {
		violation.redactedProblem = located.Describe(redactedName)
	}
	return violation
}

// argumentError is a *function.Error that keeps its *Violation, for a function that passed the arguments itself.
type argumentError struct {
	failure   *function.Error
	violation *Violation
}

func newArgumentError(violation *Violation) error {
	return &argumentError{function.NewError(errorcode.InvalidArguments, "args: %v", violation), violation}
}

func (e *argumentError) Error() string   { return e.failure.Error() }
func (e *argumentError) Unwrap() []error { return []error{e.failure, e.violation} }

// NewRedactedError returns the usage error for a value that a function passed. format describes its destination.
// If cause is a *Violation, names that come from the value are only in the Detail.
func NewRedactedError(cause error, format string, arguments ...any) *function.Error {
	violation, isViolation := errors.AsType[*Violation](cause)
	if !isViolation {
		violation = &Violation{Problem: function.GetMessage(cause)}
	}
	destination := fmt.Sprintf(format, arguments...)
	failure := function.NewUsageError("%s: %v", destination, violation.redact())
	if detail := fmt.Sprintf("%s: %v", destination, violation); detail != failure.Message {
		failure.Detail = detail
	}
	return failure
}
