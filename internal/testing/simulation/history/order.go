package history

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/readset/readset/internal/cluster/kv"
)

// observation is a timestamp that a client learned, with the catalog version in force at it.
type observation struct {
	kind string
	// startTime is when the operation that chose the timestamp began, or 0 if it may be stale.
	startTime, endTime time.Duration
	stamp              kv.Stamp
}

func (o observation) String() string {
	return fmt.Sprintf("%s %+v (from %v to %v)", o.kind, o.stamp, o.startTime, o.endTime)
}

func (h *History) listObservations() (observations []observation) {
	for _, fresh := range h.Stamps {
		observations = append(observations, observation{"fresh stamp", fresh.StartTime, fresh.EndTime, fresh.Stamp})
	}
	for _, mutation := range h.Mutations {
		for _, reply := range mutation.Replies {
			stamp := kv.Stamp{Timestamp: reply.Timestamp, CatalogVersion: reply.Result.CatalogVersion}
			observations = append(observations, observation{"commit", mutation.StartTime, reply.Time, stamp})
		}
	}
	for _, subscription := range h.Subscriptions {
		startTime := subscription.StartTime
		for _, push := range subscription.Pushes {
			for _, result := range push.Results {
				stamp := kv.Stamp{Timestamp: push.Label, CatalogVersion: result.CatalogVersion}
				observations = append(observations, observation{"label", startTime, push.Time, stamp})
			}
			startTime = 0
		}
	}
	return observations
}

// checkRealTimeOrder checks that a fresh stamp, a commit and a first label each exceed every
// timestamp that any client knew when the operation began. That makes serializability strict, makes
// later queries see a commit, and makes labels rise across a reconnect.
func (h *History) checkRealTimeOrder() error {
	observations := h.listObservations()
	slices.SortStableFunc(observations, func(a, b observation) int { return cmp.Compare(a.endTime, b.endTime) })
	newest := make([]observation, len(observations)) // among those that ended no later
	for index, o := range observations {
		newest[index] = o
		if index > 0 && newest[index-1].stamp.Timestamp > o.stamp.Timestamp {
			newest[index] = newest[index-1]
		}
		endedCount, _ := slices.BinarySearchFunc(observations, o.startTime, func(other observation, at time.Duration) int {
			return cmp.Compare(other.endTime, at)
		})
		if endedCount > 0 && o.stamp.Timestamp <= newest[endedCount-1].stamp.Timestamp {
			return newViolation("P1, P3, P6 (real-time order)", o.endTime, "%v is not above the earlier %v", o, newest[endedCount-1])
		}
	}
	return nil
}

// checkCatalogVersions checks that every function ran the code in force at its timestamp.
func (h *History) checkCatalogVersions() error {
	observations := h.listObservations()
	slices.SortStableFunc(observations, func(a, b observation) int { return cmp.Compare(a.stamp.Timestamp, b.stamp.Timestamp) })
	for index, o := range observations {
		previous := observations[max(0, index-1)]
		if o.stamp.CatalogVersion < previous.stamp.CatalogVersion || o.stamp.Timestamp == previous.stamp.Timestamp && o.stamp != previous.stamp {
			return newViolation("P2 (catalog version)", o.endTime, "%v contradicts %v", o, previous)
		}
		for _, activation := range h.Activations {
			if activation.Time < o.startTime && o.stamp.CatalogVersion < activation.CatalogVersion {
				return newViolation("P2 (catalog version)", o.endTime, "%v began after %+v", o, activation)
			}
		}
	}
	return nil
}
