package functiontest

import (
	"time"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/function"
)

// NativeTimeLimit is the time limit of a NativeFunction.
const NativeTimeLimit = 5 * time.Second

// NativeFunction implements function.Native, as a Go function does.
type NativeFunction struct{ function.Function }

// GetTimeLimit implements function.Native.
func (NativeFunction) GetTimeLimit() time.Duration { return NativeTimeLimit }

// NativeCatalog makes every function of a catalog a NativeFunction.
type NativeCatalog struct{ function.Catalog }

type nativeProgram struct{ function.Program }

// GetProgram implements function.Catalog.
func (c NativeCatalog) GetProgram(at kv.Stamp) (function.Program, error) {
	program, err := c.Catalog.GetProgram(at)
	return nativeProgram{program}, err
}

func (p nativeProgram) FindFunction(name string) (function.Function, error) {
	found, err := p.Program.FindFunction(name)
	return NativeFunction{found}, err
}
