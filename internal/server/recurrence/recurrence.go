// Package recurrence checks the recurring jobs that an app declares, and computes their due times.
package recurrence

import (
	"errors"
	"fmt"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/schema"
)

// Limits of the recurring jobs of one language. Those of both are stored in one transaction.
const (
	maxCount          = 256
	maxNameLength     = 100
	maxArgumentsBytes = 16 << 10
)

// Declaration is a recurring job in the code of an app.
type Declaration struct {
	Name      string
	Schedule  Schedule
	Function  string
	Arguments []byte // JSON
}

// Target is a function.Function that recurring jobs may run.
type Target interface {
	ListRecurrences() []Declaration
}

// Set holds the declarations of one language, by function name.
type Set map[string][]Declaration

// NewSet checks declarations, and makes their arguments canonical. findValidator returns the validator of
// a mutation's arguments, or nil if there is no such mutation.
func NewSet(declarations []Declaration, findValidator func(functionName string) *schema.Validator) (Set, error) {
	if len(declarations) > maxCount {
		return nil, fmt.Errorf("%d recurring jobs exceed the limit of %d", len(declarations), maxCount)
	}
	set, isDeclared := Set{}, map[string]bool{}
	var failures []error
	for _, declared := range declarations {
		err := declared.canonicalize(findValidator(declared.Function))
		if isDeclared[declared.Name] {
			err = errors.New("it is declared twice")
		}
		if isDeclared[declared.Name] = true; err != nil {
			failures = append(failures, fmt.Errorf("recurring job %.200q: %w", declared.Name, err))
		}
		set[declared.Function] = append(set[declared.Function], declared)
	}
	return set, errors.Join(failures...)
}

func (d *Declaration) canonicalize(validator *schema.Validator) (err error) {
	if d.Name == "" || utf8.RuneCountInString(d.Name) > maxNameLength || !utf8.ValidString(d.Name) || strings.ContainsFunc(d.Name, unicode.IsControl) {
		return fmt.Errorf("the name must have 1 to %d printable characters", maxNameLength)
	}
	if validator == nil {
		return fmt.Errorf("there is no mutation %.200q", d.Function)
	}
	if d.Arguments, err = validator.CanonicalizeArguments(d.Arguments); err != nil {
		return errors.New(function.GetMessage(err))
	}
	if len(d.Arguments) > maxArgumentsBytes {
		return fmt.Errorf("args of %d bytes exceed the limit of %d", len(d.Arguments), maxArgumentsBytes)
	}
	return nil
}
