package storage_test

import (
	"github.com/readset/readset/internal/host"
	"github.com/readset/readset/internal/storage/engine"
)

// testEngine is the disk of a test node.
type testEngine struct {
	*engine.Memory
}

func newTestEngine(h host.Host, image *engine.Image) *testEngine {
	return &testEngine{Memory: engine.NewMemory(h, image)}
}
