package readset

import (
	"sync"

	"github.com/readset/readset/internal/protocol/errorcode"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/table"
	"github.com/readset/readset/internal/server/value"
)

const maxPooledBufferBytes = 1 << 20

// run is the state of one run of a function. Runs are pooled for the sake of their buffers.
type run struct {
	invocation
	program  *program
	kind     function.Kind
	call     function.Call
	session  *table.Session
	snapshot timedSnapshot

	key          []value.Value
	fields       []value.Value
	resultBuffer []byte
	idleJoinKeys *joinKeys
	arenas       []resetter // by table position
	usedArenas   []resetter
}

var runPool = sync.Pool{New: func() any { return new(run) }}

func startRun(bound *program, call *function.Call, kind function.Kind) *run {
	current := runPool.Get().(*run)
	current.program, current.kind, current.call = bound, kind, *call
	current.snapshot.start(call.Snapshot, call.RunTimeObserver)
	current.call.Snapshot = &current.snapshot
	current.session = table.Open(&current.call, kind)
	return current
}

func (r *run) release() {
	r.snapshot.stop()
	for _, used := range r.usedArenas {
		used.reset()
	}
	r.usedArenas = r.usedArenas[:0]
	r.program, r.call, r.session = nil, function.Call{}, nil
	runPool.Put(r)
}

// appendKey converts the components of a key, or a single Key.
func appendKey(dst []value.Value, components []any) ([]value.Value, error) {
	if len(components) == 1 {
		if key, isKey := components[0].(Key); isKey {
			components = key
		}
	}
	for _, component := range components {
		converted, err := convertKeyComponent(component)
		if err != nil {
			return nil, function.NewError(errorcode.FunctionError, "key: %v", err)
		}
		dst = append(dst, converted)
	}
	return dst, nil
}

// convertKey returns a key that is valid until the next call.
func (r *run) convertKey(components []any) (key []value.Value, err error) {
	r.key, err = appendKey(r.key[:0], components)
	return r.key, err
}
