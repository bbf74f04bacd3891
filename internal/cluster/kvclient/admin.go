package kvclient

import (
	"bytes"
	"fmt"
	"slices"
	"sort"
	"strings"
	"time"

	"github.com/readset/readset/internal/cluster/clusterversion"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/wire"
)

const (
	adminRetryInterval = 100 * time.Millisecond
	// adminRepeatInterval is how long a leader gets to carry out a split or move before it is asked again.
	adminRepeatInterval = time.Second
	// reportCollectionTime is a few of the intervals at which stores report to the system leader.
	reportCollectionTime = 1500 * time.Millisecond
	maxKeysPerSplit      = 1000
)

// admin inspects and changes the cluster for commands, deploys and backups. It keeps no state between calls.
type admin struct {
	*dispatcher
	stamps *stampSource
}

// callNodes sends message to the addresses that listAddresses returns, again and again, until it gets
// an answer other than a transient failure.
func (o *operation) callNodes(message *wire.Message, recipient string, listAddresses func(isFirst bool) []string) (*wire.Message, error) {
	call := o.newRequest(message)
	defer o.forgetRequests()
	sendTime, isFirst := o.now, true
	for call.answer == nil || isInconclusive(call.answer) {
		addresses := listAddresses(isFirst)
		if o.now >= sendTime && len(addresses) > 0 {
			for _, address := range addresses {
				o.queueMessage(address, message)
			}
			sendTime, isFirst = o.now+adminRetryInterval, false
		}
		if !o.waitUntil(max(sendTime, o.now+minRetryDelay)) {
			return nil, o.newTimeoutError(fmt.Sprintf("no %s answered at %q", recipient, addresses))
		}
	}
	if failure := call.answer.GetFailure(); failure != nil {
		return nil, convertFailure(failure)
	}
	return call.answer, nil
}

// callSystemRegion tries the known leader of the system region, then all its replicas.
func (o *operation) callSystemRegion(message *wire.Message) (*wire.Message, error) {
	return o.callNodes(message, "leader of the system region", func(isFirst bool) []string {
		info := o.router.info
		if isFirst && info.GetSystemLeaderAddress() != "" {
			return []string{info.SystemLeaderAddress}
		}
		var addresses []string
		for _, replica := range info.GetSystemRegion().GetReplicas() {
			if store := info.FindStore(replica.StoreId); store != nil {
				addresses = append(addresses, store.Address)
			}
		}
		return addresses
	})
}

func (o *operation) callNode(address string, message *wire.Message) (*wire.Message, error) {
	return o.callNodes(message, "storage node", func(bool) []string { return []string{address} })
}

func (a *admin) changeSystemState(change *wire.SystemRequest, timeout time.Duration) error {
	operation := a.beginOperation(timeout)
	defer operation.end()
	_, err := operation.callSystemRegion(&wire.Message{Body: &wire.Message_SystemRequest{SystemRequest: change}})
	return err
}

// ActivateCatalog implements kv.Store. After kv.ErrUnavailable, the version may still be activated.
func (a *admin) ActivateCatalog(expectedVersion, version uint64, retainedTimestamp kv.Timestamp, timeout time.Duration) error {
	return a.activateCatalog(&wire.ActivateCatalog{ExpectedVersion: expectedVersion, Version: version, RetainedTimestamp: retainedTimestamp}, timeout)
}

// ActivateCatalogExactly implements kv.Store. After kv.ErrUnavailable, the version may still be activated.
func (a *admin) ActivateCatalogExactly(expectedVersion, version uint64, retainedTimestamp kv.Timestamp, timeout time.Duration) error {
	return a.activateCatalog(&wire.ActivateCatalog{ExpectedVersion: expectedVersion, Version: version, RetainedTimestamp: retainedTimestamp, IsExact: true}, timeout)
}

func (a *admin) activateCatalog(activation *wire.ActivateCatalog, timeout time.Duration) error {
	activation.IsExplicit = true
	return a.changeSystemState(&wire.SystemRequest{Change: &wire.SystemRequest_ActivateCatalog{ActivateCatalog: activation}}, timeout)
}

// SetStoreState drains, undrains or decommissions a store. Replicas and leaders move afterwards.
func (a *admin) SetStoreState(storeID uint64, state wire.StoreRecord_State, timeout time.Duration) error {
	record := &wire.StoreRecord{Id: storeID, State: state}
	return a.changeSystemState(&wire.SystemRequest{Change: &wire.SystemRequest_SetStoreState{SetStoreState: record}}, timeout)
}

// SetSnapshotProtection creates a protection, or replaces the one with the same id.
func (a *admin) SetSnapshotProtection(protection *wire.SnapshotProtection, timeout time.Duration) error {
	return a.changeSystemState(&wire.SystemRequest{Change: &wire.SystemRequest_ProtectSnapshot{ProtectSnapshot: protection}}, timeout)
}

// SkipToTimestamp makes all later timestamps exceed timestamp.
func (a *admin) SkipToTimestamp(timestamp kv.Timestamp, timeout time.Duration) error {
	return a.changeSystemState(&wire.SystemRequest{Change: &wire.SystemRequest_SkipToTimestamp{SkipToTimestamp: timestamp}}, timeout)
}

// GuardClock keeps timestamps from following large steps of the time of day, from now on. It requires clusterversion.Expiry.
func (a *admin) GuardClock(timeout time.Duration) error {
	return a.changeSystemState(&wire.SystemRequest{Change: &wire.SystemRequest_GuardClock{GuardClock: true}}, timeout)
}

// GetStatus returns the system leader's view of the cluster, which is up to a second old. It gives a
// new leader a moment to hear of every region; see HasAllRegions.
func (a *admin) GetStatus(timeout time.Duration) (*wire.Status, error) {
	operation := a.beginOperation(timeout)
	defer operation.end()
	status, err := operation.getStatus() // which may wait for an election
	for endTime := operation.now + min((operation.deadline-operation.now)/2, reportCollectionTime); ; status, err = operation.getStatus() {
		if err != nil || HasAllRegions(status) || operation.now >= endTime || !operation.sleepUntil(operation.getRetryTime()) {
			return status, err
		}
	}
}

// HasAllRegions reports whether status lists the system region and a region for every key. If not,
// the absence of a region or a replica proves nothing.
func HasAllRegions(status *wire.Status) bool {
	covered := kv.KeySpace.Start
	for _, report := range status.Regions {
		if report.Region.Id == wire.SystemRegionID {
			continue
		}
		if !bytes.Equal(report.Region.Start, covered) {
			return false
		}
		covered = report.Region.End
	}
	return bytes.Equal(covered, kv.KeySpace.End) && FindRegion(status, wire.SystemRegionID) != nil
}

func (o *operation) getStatus() (*wire.Status, error) {
	answer, err := o.callSystemRegion(&wire.Message{Body: &wire.Message_StatusRequest{StatusRequest: &wire.StatusRequest{}}})
	return answer.GetStatus(), err
}

// regionCommand is a message for the leader of a region.
type regionCommand struct {
	report  *wire.RegionReport
	message *wire.Message
}

// convergeStatus polls the status and sends the commands that compare returns for it, until compare
// reports no remaining work. The status, not an answer, shows whether a command took effect.
func (a *admin) convergeStatus(
	timeout time.Duration, compare func(*wire.Status) (remaining string, commands []regionCommand, err error),
) error {
	operation := a.beginOperation(timeout)
	defer operation.end()
	type regionVersion struct{ id, generation, term uint64 }
	repeatTimes := map[regionVersion]time.Duration{}
	remaining := ""
	for {
		status, err := operation.getStatus()
		if err != nil && remaining != "" {
			return operation.newTimeoutError(remaining)
		} else if err != nil {
			return err
		}
		var commands []regionCommand
		if remaining, commands, err = compare(status); remaining == "" || err != nil {
			return err
		}
		for _, command := range commands {
			report := command.report
			version := regionVersion{report.Region.Id, report.Region.Generation, report.Term}
			if leader := status.Info.FindStore(report.LeaderStoreId); leader != nil && operation.now >= repeatTimes[version] {
				repeatTimes[version] = operation.now + adminRepeatInterval
				operation.newRequest(command.message)
				a.queueMessage(leader.Address, command.message)
			}
		}
		if !operation.sleepUntil(operation.getRetryTime()) {
			return operation.newTimeoutError(remaining)
		}
		for _, sent := range operation.requests {
			if failure := sent.answer.GetFailure(); failure.GetCode() == wire.Failure_INVALID {
				return convertFailure(failure)
			}
		}
	}
}

// SplitRegions makes each of keys the start of a region, which only MergeRegion merges into its left neighbor.
func (a *admin) SplitRegions(keys [][]byte, timeout time.Duration) error {
	return a.splitRegions(keys, true, timeout)
}

// PresplitRegions is SplitRegions for regions that placement may merge again.
func (a *admin) PresplitRegions(keys [][]byte, timeout time.Duration) error {
	return a.splitRegions(keys, false, timeout)
}

// CheckSplitKeys fails unless each of keys can start a region.
func CheckSplitKeys(keys [][]byte) error {
	for _, key := range keys {
		if !kv.KeySpace.Contains(key) || len(key) > kv.MaxKeyBytes {
			return fmt.Errorf("%w: split key %q must be in %v and have at most %d bytes", kv.ErrInvalid, key, kv.KeySpace, kv.MaxKeyBytes)
		}
	}
	return nil
}

func (a *admin) splitRegions(keys [][]byte, isManual bool, timeout time.Duration) error {
	if err := CheckSplitKeys(keys); err != nil {
		return err
	}
	keys = slices.CompactFunc(slices.SortedFunc(slices.Values(keys), bytes.Compare), bytes.Equal)
	return a.convergeStatus(timeout, func(status *wire.Status) (string, []regionCommand, error) {
		var commands []regionCommand
		remainingCount := len(keys)
		for _, report := range status.Regions {
			region := report.Region
			first, isStart := slices.BinarySearchFunc(keys, region.Start, bytes.Compare)
			needsManualStart := isManual && !report.HasManualStart && status.Info.GetClusterVersion() >= clusterversion.Merges
			if isStart && !needsManualStart {
				first++
				if report.LeaderStoreId != 0 {
					remainingCount--
				}
			}
			count := sort.Search(len(keys)-first, func(index int) bool { return bytes.Compare(keys[first+index], region.End) >= 0 })
			if count > 0 {
				split := &wire.Split{RegionId: region.Id, Keys: keys[first:][:min(count, maxKeysPerSplit)], IsManual: isManual}
				commands = append(commands, regionCommand{report, &wire.Message{Body: &wire.Message_Split{Split: split}}})
			}
		}
		if remainingCount <= 0 {
			return "", nil, nil
		}
		return fmt.Sprintf("%d of %d keys do not start a region yet", remainingCount, len(keys)), commands, nil
	})
}

// MergeRegion makes the left neighbor of a region absorb it, after moving the region to the neighbor's stores.
func (a *admin) MergeRegion(regionID uint64, timeout time.Duration) error {
	isKnown := false
	return a.convergeStatus(timeout, func(status *wire.Status) (string, []regionCommand, error) {
		index := slices.IndexFunc(status.Regions, func(report *wire.RegionReport) bool { return report.Region.Id == regionID })
		switch version := status.Info.GetClusterVersion(); {
		case version < clusterversion.Merges:
			return "", nil, fmt.Errorf("%w: a merge needs cluster version %d, and the cluster has version %d; finish the upgrade first", kv.ErrInvalid, clusterversion.Merges, version)
		case !HasAllRegions(status):
			return "some regions have not been reported", nil, nil
		case index < 0 && isKnown:
			return "", nil, nil
		case index < 0:
			return "", nil, fmt.Errorf("%w: there is no region %d", kv.ErrInvalid, regionID)
		case index <= 1:
			return "", nil, fmt.Errorf("%w: no keys precede region %d, so it has no left neighbor to merge into", kv.ErrInvalid, regionID)
		}
		isKnown = true
		target, source := status.Regions[index-1], status.Regions[index]
		// The operator has not chosen these voters, so placement may spread them over zones if the merge does not follow.
		operation := &wire.Operation{RegionId: regionID, Generation: source.Region.Generation, IsManual: true, IsLeaderOnly: true}
		for _, replica := range target.Region.Replicas {
			operation.VoterStoreIds = append(operation.VoterStoreIds, replica.StoreId)
		}
		isColocated := source.Region.HasMembership(operation.VoterStoreIds)
		isLagging := len(target.LaggingStoreIds) > 0 || isColocated && len(source.LaggingStoreIds) > 0
		switch {
		case target.IsChanging || source.IsChanging || isLagging || !target.Region.HasMembership(operation.VoterStoreIds):
			return fmt.Sprintf("region %d or region %d is changing, or has a replica that is down or behind", target.Region.Id, regionID), nil, nil
		case isColocated:
			operation.VoterStoreIds, operation.MergeTarget = nil, target.Region
		}
		message := &wire.Message{Body: &wire.Message_Operation{Operation: operation}}
		return fmt.Sprintf("region %d has not merged into region %d yet", regionID, target.Region.Id), []regionCommand{{source, message}}, nil
	})
}

// MoveRegion moves a region's replicas to voterStoreIDs, and its leadership to leaderStoreID unless
// that is 0. Automatic balancing then leaves the region alone for ten minutes. Without voterStoreIDs the region keeps its
// voters, and placement may still spread them over zones.
func (a *admin) MoveRegion(regionID uint64, voterStoreIDs []uint64, leaderStoreID uint64, timeout time.Duration) error {
	return a.convergeStatus(timeout, func(status *wire.Status) (string, []regionCommand, error) {
		report := FindRegion(status, regionID)
		if report == nil && !HasAllRegions(status) {
			return fmt.Sprintf("no store has reported region %d", regionID), nil, nil
		} else if report == nil {
			return "", nil, fmt.Errorf("%w: there is no region %d", kv.ErrInvalid, regionID)
		}
		if obstacle, err := checkNewVoters(status, report.Region, voterStoreIDs); obstacle != "" || err != nil {
			return obstacle, nil, err
		}
		isLeaderOnly, targetStoreIDs := len(voterStoreIDs) == 0, voterStoreIDs
		hasVoters := report.Region.HasMembership(voterStoreIDs) && report.HasPinnedVoters() && !report.IsChanging
		switch {
		case (hasVoters || isLeaderOnly && report.IsPinned) && (leaderStoreID == 0 || report.LeaderStoreId == leaderStoreID):
			return "", nil, nil
		case !isLeaderOnly:
		case !report.Region.HasVoter(leaderStoreID):
			return "", nil, fmt.Errorf("%w: store %016x is no voter of region %d", kv.ErrInvalid, leaderStoreID, regionID)
		case report.IsChanging: // an operation with the current voters would cancel a repair
			return fmt.Sprintf("region %d is still moving", regionID), nil, nil
		default:
			for _, replica := range report.Region.Replicas {
				if !replica.IsLearner {
					targetStoreIDs = append(targetStoreIDs, replica.StoreId)
				}
			}
		}
		message := &wire.Message{Body: &wire.Message_Operation{Operation: &wire.Operation{
			RegionId: regionID, Generation: report.Region.Generation,
			VoterStoreIds: targetStoreIDs, LeaderStoreId: leaderStoreID, IsManual: true, IsLeaderOnly: isLeaderOnly,
		}}}
		return fmt.Sprintf("region %d is still moving", regionID), []regionCommand{{report, message}}, nil
	})
}

// checkNewVoters returns an error if one of storeIDs must not become a voter of region, or describes one that is down. Each repetition
// of an operation renews it, and a region with an operation is not repaired.
func checkNewVoters(status *wire.Status, region *wire.Region, storeIDs []uint64) (obstacle string, _ error) {
	for _, store := range status.Stores {
		record := store.Record
		switch {
		case !slices.Contains(storeIDs, record.Id) || region.HasVoter(record.Id):
		case record.State == wire.StoreRecord_DRAINING:
			return "", fmt.Errorf("%w: node %s is draining, so it cannot become a voter of region %d; undrain it first", kv.ErrInvalid, record.Address, region.Id)
		case record.State != wire.StoreRecord_ACTIVE:
			return "", fmt.Errorf("%w: store %016x at %s is %s, so it cannot become a voter of region %d", kv.ErrInvalid, record.Id, record.Address, strings.ToLower(record.State.String()), region.Id)
		case store.SilenceMillis > uint64(MaxLiveSilence.Milliseconds()):
			obstacle = fmt.Sprintf("region %d waits for node %s, which is down", region.Id, record.Address)
		}
	}
	return obstacle, nil
}

// FindRegion returns the report of a region, or nil.
func FindRegion(status *wire.Status, regionID uint64) *wire.RegionReport {
	for _, report := range status.Regions {
		if report.Region.GetId() == regionID {
			return report
		}
	}
	return nil
}
