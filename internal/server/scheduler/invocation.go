package scheduler

import (
	"encoding/binary"
	"slices"
	"sync/atomic"
	"time"

	"github.com/readset/readset/internal/base/batch"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/runlog"
	"github.com/readset/readset/internal/server/watchdog"
)

const maxClaimSetCount = 4

// profile is what the scheduler has learned about one function.
type profile struct {
	name           string
	flow           batch.Flow
	runCount       atomic.Uint64
	runNanoseconds atomic.Int64
	meter          *runlog.Meter
	templates      atomic.Pointer[[]readTemplate]
	loadedRunCount atomic.Uint64 // of the first runs that have loaded keys
	runCounts      watchdog.RunCounts
	abandoned      abandonedRuns
	oversized      oversizedBackoff
	patchProfile
	// claimSets are the distinct Outcome.ClaimsRead of recent runs, newest first. It is guarded by
	// Scheduler.mutex.
	claimSets [][]string
}

// findProfile returns nil if the function has had no query.
func (s *Scheduler) findProfile(name string) *profile {
	value, _ := s.profiles.Load(name)
	found, _ := value.(*profile)
	return found
}

// getProfile requires s.mutex.
func (s *Scheduler) getProfile(name string) *profile {
	found := s.findProfile(name)
	if found == nil {
		found = &profile{name: name, meter: s.runMonitor.GetMeter(name, function.Query), claimSets: [][]string{nil}}
		s.profiles.Store(name, found)
	}
	return found
}

func (p *profile) recordClaimSet(names []string) {
	others := slices.DeleteFunc(p.claimSets, func(other []string) bool { return slices.Equal(other, names) })
	p.claimSets = slices.Insert(others[:min(len(others), maxClaimSetCount-1)], 0, names)
}

func mergeClaimNames(a, b []string) []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(a, b))))
}

// invocation is the part of a query's key that does not depend on the caller's identity.
type invocation struct {
	profile      *profile
	arguments    []byte
	argumentsKey []byte // see getArgumentsKey
	// argumentsVersion is the version of the function that validated arguments.
	argumentsVersion uint64
	isAdmin          bool
	minInterval      time.Duration
}

// formatKey returns a key that is equal for the callers who agree on the named claims.
func (i invocation) formatKey(claimNames []string, identity function.Identity) string {
	appendField := func(key []byte, field string) []byte {
		return append(binary.AppendUvarint(key, uint64(len(field))), field...)
	}
	key := make([]byte, 1, 256)
	if i.isAdmin {
		key[0] = 1
	}
	key = binary.AppendUvarint(key, uint64(i.minInterval))
	key = appendField(appendField(key, i.profile.name), string(i.argumentsKey))
	for _, name := range claimNames {
		key = appendField(appendField(key, name), identity[name]) // JSON is never empty
	}
	return string(key)
}
