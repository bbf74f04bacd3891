package model

import (
	"cmp"
	"iter"

	"github.com/readset/readset/internal/tools/bench/workload"
)

// expiry is the first timestamp at which a checkpoint is absent.
type expiry struct {
	timestamp uint64
	workload.PruneArguments
}

func compareExpiries(a, b expiry) int { return cmp.Compare(a.timestamp, b.timestamp) }

func (m *Model) scheduleExpiry(row workload.Checkpoint) {
	if lifetime := m.district.GetFleet().CheckpointLifetime; lifetime > 0 {
		timestamp := uint64(1000*row.RecordedAt + lifetime.Microseconds())
		row := workload.PruneArguments{Truck: row.Truck, Before: row.RecordedAt + 1}
		if m.hasInitialRows {
			insertSorted(&m.expiries, expiry{timestamp, row}, compareExpiries)
		} else { // New sorts them once
			m.expiries = append(m.expiries, expiry{timestamp, row})
		}
	}
}

// TakeExpiries yields each expiry at or before timestamp in order, with the arguments for Apply that remove its row.
func (m *Model) TakeExpiries(timestamp uint64) iter.Seq2[uint64, any] {
	return func(yield func(uint64, any) bool) {
		for len(m.expiries) > 0 && m.expiries[0].timestamp <= timestamp {
			next := m.expiries[0]
			if m.expiries = m.expiries[1:]; !yield(next.timestamp, next.PruneArguments) {
				return
			}
		}
	}
}
