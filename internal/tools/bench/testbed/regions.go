package testbed

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/readset/readset/internal/cluster/certs"
	"github.com/readset/readset/internal/cluster/clusterversion"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/kvclient"
	"github.com/readset/readset/internal/cluster/transport"
	"github.com/readset/readset/internal/cluster/wire"
	"github.com/readset/readset/internal/server/value"
	"github.com/readset/readset/internal/storage/placement"
	"github.com/readset/readset/internal/tools/bench/oracleload"
	"github.com/readset/readset/internal/tools/bench/workload"
)

const (
	adminTimeout   = time.Minute
	balanceTimeout = 10 * time.Minute
	// A store that has been silent for longer counts as down.
	maxSilenceMillis = 1500
	// Placement has finished when it has changed no region for settlePeriod.
	settlePeriod = 2 * time.Second
)

// ConfirmationPeriod is how long after full replication WaitUntilReplicated returns.
const ConfirmationPeriod = 3 * time.Second

// Regions arranges and inspects the regions that hold a fleet.
type Regions struct {
	client     *kvclient.Client
	network    transport.Options
	logger     *slog.Logger
	keys       keyEncoder
	partitions []workload.KeyRange
}

// OpenRegions connects to the storage nodes of a cluster to which the dispatch app is deployed.
// certsDirectory is empty if the nodes use no TLS.
func OpenRegions(ctx context.Context, addresses []string, certsDirectory string, fleet workload.Fleet, logger *slog.Logger) (_ *Regions, err error) {
	var network transport.Options
	if certsDirectory != "" {
		if network.TLS, err = certs.LoadNodeConfig(certsDirectory); err != nil {
			return nil, fmt.Errorf("--certs-dir: %w", err)
		}
	}
	client, err := kvclient.Dial(kvclient.Options{Seeds: addresses}, network)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, client.Close)
	r := &Regions{client: client, network: network, logger: logger, partitions: fleet.ListPartitions()}
	if r.keys, err = loadKeyEncoder(client, r.partitions); err != nil {
		return nil, err
	}
	return r, nil
}

// Close disconnects before the context of OpenRegions ends.
func (r *Regions) Close() { r.client.Close() }

// SplitAtIndexes gives each of indexes, which are outside the fleet, a region of its own.
func (r *Regions) SplitAtIndexes(indexes []string) error {
	var ranges []workload.KeyRange
	for _, index := range indexes {
		ranges = append(ranges, workload.KeyRange{Index: index})
	}
	prefixes, err := loadKeyEncoder(r.client, ranges)
	if err != nil {
		return err
	}
	return r.client.SplitRegions(slices.Collect(maps.Values(prefixes)), adminTimeout)
}

// NewIntentSource returns a source of checkpoints whose trucks do not exist. Their keys lie between those of the trucks of fleet.
func (r *Regions) NewIntentSource(fleet workload.Fleet) (*oracleload.IntentSource, error) {
	status, err := r.client.GetStatus(adminTimeout)
	if err != nil {
		return nil, err
	}
	newKey := func() []byte {
		truck := fleet.GetDistrict(rand.IntN(fleet.DistrictCount)).GetTruckID(rand.IntN(workload.TruckCount)) + string(rune('a'+rand.IntN(26)))
		return value.NewNumber(rand.Float64()).AppendKey(value.NewString(truck).AppendKey(slices.Clone(r.keys["checkpoints"])))
	}
	return &oracleload.IntentSource{Info: status.Info, Network: r.network, NewKey: newKey}, nil
}

// The layouts say which partitions of the fleet start a region, and so a Raft group.
const (
	// GrownLayout has the regions that the cluster would have made if each partition held a full bucket.
	GrownLayout = "grown"
	// SplitLayout has one region for each partition.
	SplitLayout = "split"
	// UnsplitLayout splits nothing in advance.
	UnsplitLayout = "unsplit"
)

// Layouts lists the valid layouts.
var Layouts = []string{GrownLayout, SplitLayout, UnsplitLayout}

func (r *Regions) listSplitKeys(layout string) (keys [][]byte, _ error) {
	if layout == UnsplitLayout {
		return nil, nil
	}
	for _, partition := range r.partitions {
		keys = append(keys, r.keys.encodeRange(partition).Start)
	}
	status, err := r.client.GetStatus(adminTimeout)
	if err != nil || layout == SplitLayout || status.Info.GetClusterVersion() < clusterversion.LargeRegions {
		return keys, err
	}
	maxBytes := placement.GetMaxRegionBytes(uint64(len(keys))*placement.DefaultBucketBytes, status.Info.CountActiveStores(), int(status.Info.ReplicationFactor))
	slices.SortFunc(keys, bytes.Compare)
	return bisectBuckets(keys, int(min(maxBytes, placement.DefaultMaxRegionBytes)/placement.DefaultBucketBytes)), nil
}

// bisectBuckets returns those of the sorted startKeys at which a region of these buckets splits, until no part has maxCount.
func bisectBuckets(startKeys [][]byte, maxCount int) [][]byte {
	if len(startKeys) < max(2, maxCount) {
		return nil
	}
	middle := len(startKeys) / 2
	return slices.Concat(bisectBuckets(startKeys[:middle], maxCount), startKeys[middle:middle+1], bisectBuckets(startKeys[middle:], maxCount))
}

// SplitAndBalance creates the regions of layout, adds emptyCount regions above all tables, and waits until placement has spread them.
func (r *Regions) SplitAndBalance(ctx context.Context, layout string, emptyCount int) error {
	keys, err := r.listSplitKeys(layout)
	if err != nil {
		return err
	}
	// Spreading a few regions before splitting them further saves most of the moves.
	const coarseStride = 16
	strides := []int{1}
	if emptyCount > coarseStride {
		strides = []int{coarseStride, 1}
	}
	for _, stride := range strides {
		for index := 0; index < emptyCount; index += stride {
			keys = append(keys, fmt.Appendf([]byte{kv.TablePrefix + 1}, "%06d", index))
		}
		if err := r.client.SplitRegions(keys, balanceTimeout); err != nil {
			return err
		}
		if err := r.WaitUntilBalanced(ctx); err != nil {
			return err
		}
	}
	return nil
}

// WaitUntilBalanced waits until the regions are fully replicated, every store but the oracle's and the slow ones leads about
// half its share, and placement has stopped moving replicas.
func (r *Regions) WaitUntilBalanced(ctx context.Context) error {
	var lastGenerations uint64
	lastChange := time.Now()
	return r.waitForStatus(ctx, balanceTimeout, func(status *Status) string {
		generations := uint64(0)
		for _, region := range status.Regions {
			generations += region.report.Region.Generation
		}
		if generations != lastGenerations {
			lastGenerations, lastChange = generations, time.Now()
		}
		gap := status.findLeadershipGap()
		if gap != "" {
			return gap
		}
		if time.Since(lastChange) < settlePeriod {
			return "replicas are still moving"
		}
		return status.findReplicationGap()
	})
}

// findLeadershipGap describes a store that leads too few regions although placement cannot count it as slow, or returns "".
func (s *Status) findLeadershipGap() string {
	leaderCounts := map[string]int{}
	for _, region := range s.Regions {
		leaderCounts[region.Leader]++
	}
	roundTrips := slices.Sorted(maps.Values(s.roundTrips))
	exemptCount := placement.GetMaxSlowStoreCount(len(s.LiveAddresses))
	for _, address := range s.LiveAddresses {
		if address == s.System.Leader || 2*(leaderCounts[address]+1)*len(s.LiveAddresses) >= len(s.Regions) {
			continue
		}
		if exemptCount == 0 || s.roundTrips[address] == 0 || !placement.CanBeSlow(s.roundTrips[address], roundTrips[len(roundTrips)/2]) {
			return fmt.Sprintf("%s leads only %d of %d regions", address, leaderCounts[address], len(s.Regions))
		}
		exemptCount--
	}
	return ""
}

// WaitUntilReplicated waits until nodes are live stores, and every region has a leader and all its
// voters on live stores. That must hold for ConfirmationPeriod: a status is up to a second old, and
// shows a node that has just lost its disk as healthy.
func (r *Regions) WaitUntilReplicated(ctx context.Context, nodes []*Node, timeout time.Duration) error {
	lastUnmetTime := time.Now()
	return r.waitForStatus(ctx, timeout, func(status *Status) string {
		unmetCondition := status.findReplicationGap()
		for _, node := range nodes {
			if !slices.Contains(status.LiveAddresses, node.GetAddress()) {
				unmetCondition = node.String() + " is not a live store"
			}
		}
		if unmetCondition != "" {
			lastUnmetTime = time.Now()
		} else if time.Since(lastUnmetTime) < ConfirmationPeriod {
			unmetCondition = "full replication is not confirmed yet"
		}
		return unmetCondition
	})
}

// waitForStatus polls until findUnmetCondition returns "".
func (r *Regions) waitForStatus(ctx context.Context, timeout time.Duration, findUnmetCondition func(*Status) string) error {
	deadline, nextLogTime := time.Now().Add(timeout), time.Now().Add(10*time.Second)
	for {
		status, err := r.ReadStatus()
		if err != nil {
			return preferCause(ctx, err)
		}
		unmetCondition := findUnmetCondition(status)
		switch now := time.Now(); {
		case unmetCondition == "":
			return nil
		case now.After(deadline):
			return fmt.Errorf("after %s, %s", timeout, unmetCondition)
		case now.After(nextLogTime):
			nextLogTime = now.Add(10 * time.Second)
			r.logger.Info("still waiting", "reason", unmetCondition)
		}
		time.Sleep(pollInterval)
	}
}

// preferCause prefers the reason for which ctx closed the client to the error that this caused.
func preferCause(ctx context.Context, err error) error {
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}

// Status is the placement of the regions. Nodes are named by their addresses.
type Status struct {
	// System is the region of the timestamp oracle. Regions holds all others, in key order.
	System  Region
	Regions []Region
	// LiveAddresses are the stores that answer and may hold replicas.
	LiveAddresses []string

	replicationFactor int
	storeIDs          map[string]uint64        // of the live stores
	zones             map[string]string        // of the live stores
	roundTrips        map[string]time.Duration // of the live stores that report one
}

// Region is the placement of one region.
type Region struct {
	Leader string // empty if there is none
	Voters []string

	report         *wire.RegionReport
	liveVoterCount int
}

// ReadStatus returns the current placement.
func (r *Regions) ReadStatus() (*Status, error) {
	reply, err := r.client.GetStatus(adminTimeout)
	if err != nil {
		return nil, fmt.Errorf("read the cluster's status: %w", err)
	}
	status := &Status{replicationFactor: int(reply.Info.ReplicationFactor), storeIDs: map[string]uint64{}, zones: map[string]string{}}
	status.roundTrips = map[string]time.Duration{}
	for _, store := range reply.Stores {
		if store.Record.State == wire.StoreRecord_ACTIVE && store.SilenceMillis <= maxSilenceMillis && store.Report != nil {
			status.LiveAddresses = append(status.LiveAddresses, store.Record.Address)
			status.storeIDs[store.Record.Address] = store.Record.Id
			status.zones[store.Record.Address] = store.Record.Zone
			if store.Report.RoundTripMicros > 0 {
				status.roundTrips[store.Record.Address] = time.Duration(store.Report.RoundTripMicros) * time.Microsecond
			}
		}
	}
	for index, report := range reply.Regions {
		region := Region{report: report, Leader: reply.Info.FindStore(report.LeaderStoreId).GetAddress()}
		for _, replica := range report.Region.GetReplicas() {
			if address := reply.Info.FindStore(replica.StoreId).GetAddress(); !replica.IsLearner {
				region.Voters = append(region.Voters, address)
				if status.storeIDs[address] == replica.StoreId {
					region.liveVoterCount++
				}
			}
		}
		if index == 0 {
			status.System = region
		} else {
			status.Regions = append(status.Regions, region)
		}
	}
	return status, nil
}

func (s *Status) findReplicationGap() string {
	if s.System.report == nil || len(s.Regions) == 0 {
		return "no region is reported"
	}
	for _, region := range append([]Region{s.System}, s.Regions...) {
		if region.Leader == "" || region.liveVoterCount < s.replicationFactor {
			return fmt.Sprintf("region %d has the leader %q and %d live voters among %v",
				region.report.Region.GetId(), region.Leader, region.liveVoterCount, region.Voters)
		}
	}
	return ""
}

// ListRanges returns the partitions of the fleet that share a key with a region that satisfies include.
func (r *Regions) ListRanges(status *Status, include func(Region) bool) (ranges []workload.KeyRange) {
	included := slices.DeleteFunc(slices.Clone(status.Regions), func(region Region) bool { return !include(region) })
	for _, partition := range r.partitions {
		span := r.keys.encodeRange(partition)
		if slices.ContainsFunc(included, func(region Region) bool {
			return span.Overlaps(kv.Span{Start: region.report.Region.Start, End: region.report.Region.End})
		}) {
			ranges = append(ranges, partition)
		}
	}
	return ranges
}

// SplitAt starts a region at the start of keyRange.
func (r *Regions) SplitAt(keyRange workload.KeyRange) error {
	return r.client.SplitRegions([][]byte{r.keys.encodeRange(keyRange).Start}, adminTimeout)
}

// MergeAt undoes SplitAt.
func (r *Regions) MergeAt(keyRange workload.KeyRange) error {
	status, err := r.client.GetStatus(adminTimeout)
	if err != nil {
		return err
	}
	key := r.keys.encodeRange(keyRange).Start
	index := slices.IndexFunc(status.Regions, func(report *wire.RegionReport) bool { return bytes.Equal(report.Region.Start, key) })
	if index < 0 {
		return fmt.Errorf("none of the %d regions in the status starts at key %q", len(status.Regions), key)
	}
	return r.client.MergeRegion(status.Regions[index].Region.Id, adminTimeout)
}

// MoveRandomly moves the region that holds the start of keyRange to random stores, and picks its leader.
func (r *Regions) MoveRandomly(random *rand.Rand, keyRange workload.KeyRange) error {
	status, err := r.ReadStatus()
	if err != nil {
		return err
	}
	key := r.keys.encodeRange(keyRange).Start
	index := slices.IndexFunc(status.Regions, func(region Region) bool { return bytes.Compare(key, region.report.Region.End) < 0 })
	if index < 0 || len(status.LiveAddresses) < status.replicationFactor {
		return fmt.Errorf("the status has %d live stores, and %d regions for the key %q", len(status.LiveAddresses), len(status.Regions), key)
	}
	voters := status.pickVoters(random)
	return r.client.MoveRegion(status.Regions[index].report.Region.Id, voters, voters[0], adminTimeout)
}

// pickVoters returns random live stores, spread as far as the zones allow. A manual move overrides placement, so two
// voters in one zone would turn a later failure of that zone into the loss of a majority.
func (s *Status) pickVoters(random *rand.Rand) (voters []uint64) {
	candidates, voterCounts := slices.Clone(s.LiveAddresses), map[string]int{}
	random.Shuffle(len(candidates), func(i, j int) { candidates[i], candidates[j] = candidates[j], candidates[i] })
	for range s.replicationFactor {
		address := slices.MinFunc(candidates, func(a, b string) int { return voterCounts[s.zones[a]] - voterCounts[s.zones[b]] })
		voterCounts[s.zones[address]]++
		voters = append(voters, s.storeIDs[address])
		candidates = slices.DeleteFunc(candidates, func(other string) bool { return other == address })
	}
	return voters
}

// MoveRequestRegion gives the second region of request records, which holds nothing else, voters on nodes. It returns the number of regions
// of request records.
func (r *Regions) MoveRequestRegion(nodes ...*Node) (regionCount int, _ error) {
	status, err := r.ReadStatus()
	if err != nil {
		return 0, err
	}
	var voters []uint64
	for _, node := range nodes {
		voters = append(voters, status.storeIDs[node.GetAddress()])
	}
	regionCount = slices.IndexFunc(status.Regions, func(region Region) bool { return region.report.Region.Start[0] > kv.RequestPrefix })
	return regionCount, r.client.MoveRegion(status.Regions[1].report.Region.Id, voters, voters[0], adminTimeout)
}

// Decommission returns once node holds no voter.
func (r *Regions) Decommission(ctx context.Context, node *Node) error {
	status, err := r.ReadStatus()
	if err != nil {
		return err
	}
	if err := r.client.SetStoreState(status.storeIDs[node.GetAddress()], wire.StoreRecord_DECOMMISSIONING, adminTimeout); err != nil {
		return err
	}
	return r.waitForStatus(ctx, balanceTimeout, func(status *Status) string {
		for _, region := range append([]Region{status.System}, status.Regions...) {
			if slices.Contains(region.Voters, node.GetAddress()) {
				return fmt.Sprintf("%s still votes in region %d", node, region.report.Region.Id)
			}
		}
		return ""
	})
}
