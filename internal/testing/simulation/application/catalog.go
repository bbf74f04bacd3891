package application

import (
	"encoding/json"
	"fmt"
	"slices"
	"strconv"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/protocol/errorcode"
	"github.com/readset/readset/internal/server/function"
)

// The function names. FailingQuery times out on every run.
const (
	QueryName    = "application:query"
	MutationName = "application:mutation"
	FailingQuery = "application:failing"
)

// Catalog serves the functions. They differ between catalog versions only in the version that
// their results name.
type Catalog struct {
	// Compute is called before and after each run. It stands for the time that a function takes, and
	// lets other tasks run meanwhile.
	Compute func()
}

// GetProgram implements function.Catalog.
func (c Catalog) GetProgram(at kv.Stamp) (function.Program, error) {
	return program{c, at.CatalogVersion}, nil
}

type program struct {
	Catalog
	catalogVersion uint64
}

func (p program) FindFunction(name string) (function.Function, error) {
	if !slices.Contains([]string{QueryName, MutationName, FailingQuery}, name) {
		return nil, function.NewError(errorcode.NotFound, "no function is named %q", name)
	}
	return versionedFunction{p, name}, nil
}

type versionedFunction struct {
	program
	name string
}

func (f versionedFunction) Kind() function.Kind {
	if f.name == MutationName {
		return function.Mutation
	}
	return function.Query
}

func (versionedFunction) IsInternal() bool  { return false }
func (f versionedFunction) Version() uint64 { return f.catalogVersion + 1 }

// CanonicalizeArguments relies on EncodeArguments, whose output is canonical.
func (versionedFunction) CanonicalizeArguments(arguments []byte) ([]byte, error) {
	return arguments, nil
}

func (f versionedFunction) Run(input *function.Call) (function.Outcome, error) {
	if f.name == FailingQuery {
		return function.Outcome{}, function.NewError(errorcode.FunctionTimeout, "the function timed out")
	}
	var call Call
	mustUnmarshal(input.Arguments, &call)
	call.User = parseNumber([]byte(input.Identity[UserClaim]))
	f.Compute()
	snapshot, traced := input.Snapshot, &tracingSnapshot{Snapshot: input.Snapshot, recorder: input.Recorder}
	if input.Recorder != nil {
		snapshot = traced
	}
	execution, err := Execute(call, f.catalogVersion, snapshot)
	f.Compute()
	var outcome function.Outcome
	if execution.HasReadClaim {
		outcome.ClaimsRead = []string{UserClaim}
	}
	if err != nil {
		return outcome, err
	}
	outcome.Writes = execution.Writes
	if encoded := mustMarshal(execution.Result); execution.Result.IsThrown {
		outcome.Thrown = &function.Error{Code: errorcode.FunctionError, Message: "thrown", Data: encoded}
	} else if input.Recorder != nil {
		outcome.Value = traced.encodeResult(execution.Result)
	} else {
		outcome.Value = encoded
	}
	return outcome, nil
}

// EncodeArguments returns the JSON arguments of call.
func (c Call) EncodeArguments() []byte { return mustMarshal(c) }

// GetIdentity returns the identity of the caller.
func (c Call) GetIdentity() function.Identity {
	user := strconv.Itoa(c.User)
	return function.Identity{function.AuthenticatedClaim: "true", "sub": strconv.Quote(user), UserClaim: user}
}

// DecodeResult converts a function's value or thrown error back to its Result.
func DecodeResult(value []byte, thrown *function.Error) Result {
	if thrown != nil {
		value = thrown.Data
	}
	var decoded tracedResult
	mustUnmarshal(value, &decoded)
	for _, pair := range decoded.Pairs {
		decoded.Output += pair[0] + "=" + pair[1] + " "
	}
	return decoded.Result
}

func mustMarshal(value any) []byte {
	data, err := json.Marshal(value)
	if err != nil {
		panic(fmt.Sprintf("marshal %v: %v", value, err))
	}
	return data
}

func mustUnmarshal(data []byte, destination any) {
	if err := json.Unmarshal(data, destination); err != nil {
		panic(fmt.Sprintf("unmarshal %q: %v", data, err))
	}
}
