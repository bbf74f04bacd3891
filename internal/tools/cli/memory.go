package cli

import (
	"cmp"
	"fmt"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/spf13/cobra"

	"github.com/readset/readset/internal/base/process"
	"github.com/readset/readset/internal/server/budget"
	"github.com/readset/readset/internal/server/cache"
	"github.com/readset/readset/internal/storage/engine"
)

// minMemoryBudget has room for the largest message, transaction or heap of a run.
const minMemoryBudget byteSize = 1 << 30

// memoryFlags are the memory budget of a process, and its parts. A part that is 0 takes its default.
type memoryFlags struct {
	total, cache byteSize
	clients      byteSize // of a server
	runs         byteSize // of a server, for rows, again for TypeScript heaps, and again for actions; it has no flag
}

func (m *memoryFlags) register(command *cobra.Command, cacheUsage string) {
	command.Flags().Var(&m.total, "memory", "memory of the whole process (default: 80% of the machine's or container's)")
	command.Flags().Var(&m.cache, "cache-size", cacheUsage)
}

// resolveTotal sets the default of total, and refuses flags that leave too little of it for other work and for garbage.
func (m *memoryFlags) resolveTotal() error {
	if m.total == 0 {
		defaultBytes, err := process.GetDefaultBudgetBytes()
		if err != nil {
			return fmt.Errorf("set --memory: %w", err)
		}
		m.total = byteSize(defaultBytes)
	} else if m.total < minMemoryBudget {
		return fmt.Errorf("--memory must be at least %v, got %v", new(minMemoryBudget), &m.total)
	}
	maxSize := m.total / 3 * 2
	switch {
	case m.cache > maxSize:
		return fmt.Errorf("--cache-size %v exceeds %v, two thirds of --memory %v; lower it, or raise --memory", &m.cache, &maxSize, &m.total)
	case m.clients > maxSize-m.cache:
		return fmt.Errorf("--client-memory %v and --cache-size together exceed %v, two thirds of --memory %v; lower them, or raise --memory", &m.clients, &maxSize, &m.total)
	}
	return nil
}

// divideTotal returns the budget of each of processCount processes, in whole MiB.
func (m *memoryFlags) divideTotal(processCount int) int64 {
	return int64(max(m.total/byteSize(processCount)&^(1<<20-1), minMemoryBudget))
}

func (m *memoryFlags) resolveForStorage() error {
	if err := m.resolveTotal(); err != nil {
		return err
	}
	m.cache = cmp.Or(m.cache, min(engine.DefaultBlockCacheBytes, m.total/4))
	return nil
}

// resolveForServer gives a third each of what the cache leaves to clients, to runs, and to garbage and the rest.
func (m *memoryFlags) resolveForServer() error {
	if minimum := byteSize(budget.MinLimitBytes); m.clients != 0 && m.clients < minimum {
		return fmt.Errorf("--client-memory must be at least %v, got %v", &minimum, &m.clients)
	}
	if err := m.resolveTotal(); err != nil {
		return err
	}
	m.cache = cmp.Or(m.cache, min(m.total/8, max(m.total/3*2-m.clients, cache.DefaultMaxBytes)))
	m.clients = cmp.Or(m.clients, max((m.total-m.cache)/3, budget.MinLimitBytes))
	m.runs = max((m.total-m.cache-m.clients)/4, m.total/32)
	return nil
}

// tuneProcess makes the collector enforce the budget. See process.Memory for pointerFreeCache.
func (m *memoryFlags) tuneProcess(pointerFreeCache byteSize, registerer prometheus.Registerer) {
	process.Tune(process.Memory{BudgetBytes: int64(m.total), CacheBytes: int64(pointerFreeCache)})
	promauto.With(registerer).NewGauge(prometheus.GaugeOpts{Name: "readset_memory_budget_bytes", Help: "The value of --memory."}).Set(float64(m.total))
}
