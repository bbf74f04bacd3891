package wal

import (
	"time"

	"github.com/readset/readset/internal/storage/peer"
)

const (
	// One sync of slowSyncTicks marks the disk as slow, for penaltyTicks.
	slowSyncTicks = int(300 * time.Millisecond / peer.TickInterval)
	// So does a run of syncs that each take laggingSyncTicks, once it has lasted laggingRunTicks.
	laggingSyncTicks = int(75 * time.Millisecond / peer.TickInterval)
	laggingRunTicks  = int(time.Second / peer.TickInterval)
	penaltyTicks     = int(10 * time.Second / peer.TickInterval)
	// A disk is recovering once recoveryTicks of its penalty have passed.
	recoveryTicks = int(time.Second / peer.TickInterval)
)

// monitor counts in ticks, so that a pause of the whole process is not blamed on its disk.
type monitor struct {
	isSyncing        bool
	syncTickCount    int // of the sync in flight
	laggingTickCount int // of the current run of lagging syncs
	penaltyTickCount int // remaining
}

func (m *monitor) startSync() { m.isSyncing, m.syncTickCount = true, 0 }

func (m *monitor) finishSync(wasSynced bool) {
	if m.isSyncing = false; m.syncTickCount >= laggingSyncTicks {
		m.laggingTickCount += m.syncTickCount
	} else if wasSynced {
		m.laggingTickCount = 0
	}
}

// Tick is called every peer.TickInterval, and reports whether the disk is slow. isBlocked makes it so.
func (w *Writer) Tick(isBlocked bool) (isSlow bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	m := &w.monitor
	if m.penaltyTickCount = max(0, m.penaltyTickCount-1); m.isSyncing {
		if m.syncTickCount++; m.syncTickCount >= slowSyncTicks || m.laggingTickCount >= laggingRunTicks {
			m.penaltyTickCount = penaltyTicks
		}
	}
	if isBlocked {
		m.penaltyTickCount = penaltyTicks
	}
	return m.penaltyTickCount > 0
}

// IsRecovering reports whether Tick marks the disk as slow only for syncs that ended at least recoveryTicks ago, and the latest was fast.
func (w *Writer) IsRecovering() bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	m := &w.monitor
	return m.penaltyTickCount > 0 && m.penaltyTickCount <= penaltyTicks-recoveryTicks && m.laggingTickCount == 0
}
