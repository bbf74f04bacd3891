package catalog

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/go-json-experiment/json"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/function"
)

// Go versions are ordered by their first starts. A server stores that of its version before any other step, which affects no
// other version. A server with --rollback is ordered by its own start instead, but changes the order only once it is accepted,
// that is, in a published record. An accepted start replaces all versions that started before it, permanently.

// maxGoVersionCount is the number of first entries, and of last entries, that record.RetiredGoVersions keeps. The others remain
// as tombstones. The first ones are kept because a binary of a release up to 9c81c87 reads no tombstone. Such a release leaves
// 100 retired versions and an active one.
const maxGoVersionCount = 101

// goStartsKey is outside the record, which a server of a release up to 9c81c87 rewrites without the fields that it does not know.
var goStartsKey = []byte{kv.CatalogPrefix, 'g'}

// getTombstoneKey returns a key that exists once version was retired and removed from goStarts. It is never deleted, since
// a version that a rollback has activated is retired again when it stops being active.
func getTombstoneKey(version string) []byte {
	return append(slices.Clip(goStartsKey), hashContent([]byte(version))...)
}

// goStarts holds, for each Go version that is not retired, the time of its first start or of its latest accepted rollback.
type goStarts map[string]kv.Timestamp

// latestRollbackEntry is the entry of goStarts for the latest start with --rollback, accepted or not. It names no version, so
// appendVersions ignores it. It is only a lower bound for the start of the next deploy by a release up to 9c81c87.
const latestRollbackEntry = ""

// keyReader returns the value of key in one snapshot, or nil.
type keyReader func(key []byte) ([]byte, error)

func readGoStarts(readValue keyReader) (goStarts, error) {
	starts := goStarts{}
	encoded, err := readValue(goStartsKey)
	if err != nil || encoded == nil {
		return starts, err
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

// recordGoStarts calls loadGoStarts, and stores r.goStarts and the tombstones of base. at is a fresh stamp under base.
func (r *rollout) recordGoStarts(base *program, at kv.Stamp) error {
	isChanged, err := r.loadGoStarts(base.record, func(key []byte) ([]byte, error) { return readKey(r.Store, at, key) })
	if err != nil || !isChanged {
		return err
	}
	return r.transact(base, func(snapshot function.Snapshot, _ kv.Stamp) ([]kv.Pair, error) {
		if _, err := r.loadGoStarts(base.record, snapshot.Get); err != nil {
			return nil, err
		}
		writes := []kv.Pair{{Key: goStartsKey, Value: encodeJSON(r.goStarts)}}
		for _, version := range base.record.RetiredGoVersions {
			writes = append(writes, kv.Pair{Key: getTombstoneKey(version), Value: []byte(version)})
		}
		return writes, nil
	})
}

// recordAcceptedStart copies GoStartTime of the current record to goStartsKey, where a release up to 9c81c87 cannot drop it.
func (r *rollout) recordAcceptedStart() error {
	for {
		at, err := r.Store.GetFreshStamp(storageTimeout)
		if err != nil {
			return err
		}
		current, err := r.getProgram(at)
		if err == nil {
			err = r.recordGoStarts(current, at)
		}
		if !errors.Is(err, kv.ErrCatalogChanged) {
			return err
		}
	}
}

// loadGoStarts sets r.hasTombstone and r.goStarts, and reports whether the latter differs from the value of goStartsKey.
func (r *rollout) loadGoStarts(stored *record, readValue keyReader) (isChanged bool, err error) {
	starts, err := readGoStarts(readValue)
	if err != nil {
		return false, err
	}
	tombstone, err := readValue(getTombstoneKey(r.goComponent.Version))
	if err != nil {
		return false, err
	}
	hasMissedDeploy, err := starts.hasMissedDeploy(stored, readValue)
	if err != nil {
		return false, err
	}
	r.hasTombstone = tombstone != nil
	r.goStarts = r.updateGoStarts(starts, stored, hasMissedDeploy)
	return !maps.Equal(r.goStarts, starts), nil
}

// hasMissedDeploy reports whether a release up to 9c81c87 has both activated and retired a Go version since s was stored.
func (s goStarts) hasMissedDeploy(stored *record, readValue keyReader) (bool, error) {
	if stored.GoStartTime != 0 {
		return false, nil
	}
	for _, version := range stored.RetiredGoVersions {
		if s[version] != 0 {
			continue
		}
		if tombstone, err := readValue(getTombstoneKey(version)); err != nil || tombstone == nil {
			return err == nil, err
		}
	}
	return false, nil
}

// updateGoStarts returns a copy of starts with the Go versions of stored and of this rollout, and without other retired ones.
func (r *rollout) updateGoStarts(starts goStarts, stored *record, hasMissedDeploy bool) goStarts {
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
		if hasMissedDeploy {
			updated[version] = latest + 1
		}
	}
	if stored.GoStartVersion != "" && updated[stored.GoStartVersion] != 0 {
		updated[stored.GoStartVersion] = stored.GoStartTime
	}
	if r.isRollback {
		updated[latestRollbackEntry] = max(updated[latestRollbackEntry], r.StartTime)
	}
	if version := r.goComponent.Version; r.bundle == nil && updated[version] == 0 && !r.isRetired(stored) {
		updated[version] = r.StartTime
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

// isRetired is meaningful only if this server's Go version is not active.
func (r *rollout) isRetired(stored *record) bool {
	return r.hasTombstone || slices.Contains(stored.RetiredGoVersions, r.goComponent.Version)
}

// isReplaced reports whether this server's Go version needs --rollback to become active.
func (r *rollout) isReplaced(stored *record) bool {
	version := r.goComponent.Version
	hasLaterDeploy := version != stored.GoStartVersion && r.getGoStartTime() < r.goStarts.getAcceptedStartTime(stored)
	return version != stored.Active.Go.Version && (r.isRetired(stored) || hasLaterDeploy)
}

// canProposeAgain reports whether no other Go version was accepted after the target of this rollout, which stored lacks.
func (r *rollout) canProposeAgain(stored *record) bool {
	if r.isRollback {
		return stored.GoStartVersion == r.goComponent.Version
	}
	return !r.isReplaced(stored)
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
	if len(versions) <= 2*maxGoVersionCount {
		return versions
	}
	return slices.Concat(versions[:maxGoVersionCount], versions[len(versions)-maxGoVersionCount:])
}

func removeVersion(versions []string, version string) []string {
	return slices.DeleteFunc(slices.Clone(versions), func(other string) bool { return other == version })
}
