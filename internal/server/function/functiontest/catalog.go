// Package functiontest provides a function.Catalog of plain Go callbacks, for unit tests.
package functiontest

import (
	"bytes"
	"encoding/json"
	"sync"
	"sync/atomic"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/protocol/errorcode"
	"github.com/readset/readset/internal/server/function"
)

// Function implements function.Function with Body.
type Function struct {
	IsMutation  bool
	Internal    bool
	CodeVersion uint64
	RateLimit   *function.RateLimit
	Body        func(call *function.Call) (function.Outcome, error)
	// RunCount counts the calls of Body that did not return an error.
	RunCount atomic.Int64
}

// Kind implements function.Function.
func (f *Function) Kind() function.Kind {
	if f.IsMutation {
		return function.Mutation
	}
	return function.Query
}

// IsInternal implements function.Function.
func (f *Function) IsInternal() bool { return f.Internal }

// Version implements function.Function.
func (f *Function) Version() uint64 { return f.CodeVersion }

// GetRateLimit implements function.RateLimitOwner.
func (f *Function) GetRateLimit() *function.RateLimit { return f.RateLimit }

// CanonicalizeArguments accepts any JSON, and removes its white space.
func (*Function) CanonicalizeArguments(arguments []byte) ([]byte, error) {
	var compact bytes.Buffer
	if err := json.Compact(&compact, arguments); err != nil {
		return nil, function.NewError(errorcode.InvalidArguments, "args: %v", err)
	}
	return compact.Bytes(), nil
}

// Run implements function.Function.
func (f *Function) Run(call *function.Call) (function.Outcome, error) {
	outcome, err := f.Body(call)
	if err == nil {
		f.RunCount.Add(1)
	}
	return outcome, err
}

// Program maps names to functions.
type Program map[string]*Function

// FindFunction implements function.Program.
func (p Program) FindFunction(name string) (function.Function, error) {
	if found := p[name]; found != nil {
		return found, nil
	}
	return nil, function.NewNotFoundError(name)
}

// Catalog implements function.Catalog. A version without a program has no functions.
type Catalog struct {
	programs sync.Map
}

// SetProgram sets the program of a catalog version.
func (c *Catalog) SetProgram(version uint64, program Program) { c.programs.Store(version, program) }

// GetProgram implements function.Catalog.
func (c *Catalog) GetProgram(at kv.Stamp) (function.Program, error) {
	stored, _ := c.programs.Load(at.CatalogVersion)
	program, _ := stored.(Program)
	return program, nil
}
