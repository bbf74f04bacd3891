package scheduler

import (
	"math"
	"time"
)

// minProcessorShare is the part of a processor that each active worker must get.
const minProcessorShare = 0.9

// slotTuner keeps a pool from running more workers than the process is getting processors, as when it
// shares its machine or has a CPU quota. More workers would finish no sooner, and every other thread
// would queue behind them. See journal/hot-writes.md.
type slotTuner struct {
	pool         *pool
	maxSlotCount int

	// At the last adjustment:
	time, cpuTime time.Duration
	activeCount   int
}

// adjustSlots is called by one task, every monitorPeriod, with the CPU time of the whole process.
func (t *slotTuner) adjustSlots(now, cpuTime time.Duration) {
	p := t.pool
	p.mutex.Lock()
	defer p.mutex.Unlock()
	processorCount := float64(cpuTime-t.cpuTime) / float64(now-t.time)
	if processorCount < minProcessorShare*float64(min(t.activeCount, len(p.active))) {
		// The extra slot lets the pool grow where each thread loses a share, as to a hypervisor.
		p.slotCount = min(int(math.Round(processorCount))+1, t.maxSlotCount)
	} else {
		p.slotCount = min(p.slotCount+1, t.maxSlotCount)
	}
	t.time, t.cpuTime, t.activeCount = now, cpuTime, len(p.active)
}
