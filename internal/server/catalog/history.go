package catalog

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/go-json-experiment/json"

	"github.com/readset/readset/internal/kv"
	"github.com/readset/readset/internal/server/function"
)

// Go versions are ordered by their first starts. A server stores that of its version before any other step, which affects no
// other version. A proposal or a rollback replaces all versions that started before it.

// maxGoVersionCount limits record.RetiredGoVersions.
const maxGoVersionCount = 100

// goStartsKey is outside the record, which a server of a release up to 9c81c87 rewrites without the fields that it does not know.
var goStartsKey = []byte{kv.CatalogPrefix, 'g'}

// goStarts holds, for each Go version that is not retired, the time of its first start or of its latest start with --rollback.
type goStarts map[string]kv.Timestamp

func decodeGoStarts(encoded []byte, readErr error) (goStarts, error) {
	starts := goStarts{}
	if readErr != nil || encoded == nil {
		return starts, readErr
	}
	if err := json.Unmarshal(encoded, &starts); err != nil {
		return nil, fmt.Errorf("decode the start times of the Go versions: %w", err)
	}
	return starts, nil
}

// listGoVersions returns the active Go version and that of the target, if they exist.
func (r *record) listGoVersions() []string {
	if r.Target == nil {
		return appendVersions(nil, r.Active.Go.Version)
	}
	return appendVersions(nil, r.Active.Go.Version, r.Target.Go.Version)
}

// getAcceptedStartTime returns stored.GoStartTime, or derives it if a server of a release up to 9c81c87 has dropped it.
func (s goStarts) getAcceptedStartTime(stored *record) kv.Timestamp {
	var latest kv.Timestamp
	for _, version := range stored.listGoVersions() {
		latest = max(latest, s[version])
	}
	return cmp.Or(stored.GoStartTime, latest)
}

// needsGoStarts reports whether this rollout may replace a Go version of stored.
func (r *rollout) needsGoStarts(stored *record) bool {
	if r.bundle != nil {
		return stored.isUpgradingGo() && !r.IsDryRun
	}
	return r.isRollback || stored.Active.Go.Version != r.goComponent.Version
}

// recordGoStarts stores the result of updateGoStarts, and sets r.goStarts. at is a fresh stamp under base.
func (r *rollout) recordGoStarts(base *program, at kv.Stamp) error {
	starts, err := decodeGoStarts(readKey(r.Store, at, goStartsKey))
	if err != nil {
		return err
	}
	if r.goStarts = r.updateGoStarts(starts, base.record); maps.Equal(r.goStarts, starts) {
		return nil
	}
	return r.transact(base, func(snapshot function.Snapshot, _ kv.Stamp) ([]kv.Pair, error) {
		starts, err := decodeGoStarts(snapshot.Get(goStartsKey))
		if err != nil {
			return nil, err
		}
		r.goStarts = r.updateGoStarts(starts, base.record)
		return []kv.Pair{{Key: goStartsKey, Value: encodeJSON(r.goStarts)}}, nil
	})
}

// updateGoStarts returns a copy of starts with the Go versions of stored and of this rollout, and without other retired ones.
func (r *rollout) updateGoStarts(starts goStarts, stored *record) goStarts {
	updated, accepted := goStarts{}, stored.listGoVersions()
	var latest kv.Timestamp
	for version, startTime := range starts {
		if latest = max(latest, startTime); !slices.Contains(stored.RetiredGoVersions, version) {
			updated[version] = startTime
		}
	}
	for _, version := range accepted {
		// A release up to 9c81c87 stores neither time. It proposed version after the last update, which would have added it.
		updated[version] = cmp.Or(starts[version], stored.GoStartTime, latest+1)
	}
	version := r.goComponent.Version
	isCandidate := r.bundle == nil && version != stored.Active.Go.Version && !slices.Contains(stored.RetiredGoVersions, version)
	if isCandidate && (updated[version] == 0 || r.isRollback) {
		updated[version] = max(updated[version], r.StartTime)
	}
	return updated
}

// getGoStartTime returns the time that orders this rollout among those of other Go versions.
func (r *rollout) getGoStartTime() kv.Timestamp {
	if r.isRollback {
		return r.StartTime
	}
	return cmp.Or(r.goStarts[r.goComponent.Version], r.StartTime)
}

// isRestart reports whether another registration stored the first start of this server's Go version.
func (r *rollout) isRestart() bool { return r.getGoStartTime() != r.StartTime }

// isReplaced reports whether this server's Go version needs --rollback to become active.
func (r *rollout) isReplaced(stored *record) bool {
	version := r.goComponent.Version
	return version != stored.Active.Go.Version &&
		(slices.Contains(stored.RetiredGoVersions, version) || r.getGoStartTime() < r.goStarts.getAcceptedStartTime(stored))
}

// retireEarlierVersions returns stored.RetiredGoVersions and the other inactive versions that started no later than this rollout.
func (r *rollout) retireEarlierVersions(stored *record) []string {
	earlier := slices.DeleteFunc(slices.Sorted(maps.Keys(r.goStarts)), func(version string) bool {
		return version == r.goComponent.Version || version == stored.Active.Go.Version || r.goStarts[version] > r.getGoStartTime()
	})
	return appendVersions(stored.RetiredGoVersions, earlier...)
}

func appendVersions(versions []string, added ...string) []string {
	for _, version := range added {
		if version != "" && !slices.Contains(versions, version) {
			versions = append(slices.Clip(versions), version)
		}
	}
	return versions[max(0, len(versions)-maxGoVersionCount):]
}

func removeVersion(versions []string, version string) []string {
	return slices.DeleteFunc(slices.Clone(versions), func(other string) bool { return other == version })
}
