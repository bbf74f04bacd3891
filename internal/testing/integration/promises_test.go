package integration

import (
	"flag"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/clusterversion"
	"github.com/readset/readset/internal/tools/localcluster"
)

var (
	promiseDuration = flag.Duration("promise-duration", 0, "repeat the faults of TestPromisesHoldUnderFaults for this long; 0 injects each once")
	promiseSeed     = flag.Uint64("promise-seed", 1, "seed of the mutations and the fault order of TestPromisesHoldUnderFaults")
)

const (
	httpWriterCount       = 3
	typeScriptClientCount = 3
	maxJobDelayMillis     = 1000

	busyJobList = "jobs"
	// Only waitForDelivery writes these lists, so no later commit hides a push or a job that was missed.
	probeList, probeJobList = "probes", "probe-jobs"
)

var (
	busyLists = []string{"a", "b", "c"}
	allLists  = append([]string{busyJobList, probeList, probeJobList}, busyLists...)
)

// listLoad runs clients of the app in testdata/lists, and records their history.
type listLoad struct {
	t                 *testing.T
	urls              []string
	httpClient        *http.Client
	typeScriptInput   io.Closer   // nil without TypeScript clients
	allowsHomes       func() bool // in request ids
	writerCount       int
	probeCount        int
	clients, attempts sync.WaitGroup
	callCount         atomic.Int64
	isStopped         atomic.Bool

	mutex         sync.Mutex
	records       []record
	lastCommit    uint64
	lastWrites    map[string]uint64 // the newest acknowledged commit of each list
	writers       map[string]record // the last record of each
	subscriptions map[string]record // the last record of each
}

func startListLoad(c *testCluster) *listLoad {
	appDirectory := c.t.TempDir()
	require.NoError(c.t, os.CopyFS(appDirectory, os.DirFS("testdata/lists"))) // the test cache tracks only this process's reads
	split := []string{"region", "split", "--table", "entries"}
	for _, list := range allLists {
		split = append(split, "--at", strconv.Quote(list))
	}
	_, err := runProgram(c.t, c.Servers[0].Command[0], "deploy", "--app", appDirectory, "--url", c.Servers[0].URL, "--admin-token-file", c.GetPath(localcluster.AdminTokenFile))
	require.NoError(c.t, err)
	c.requireAdminCommand(split...)

	l := &listLoad{
		allowsHomes: func() bool { return c.client.GetClusterVersion() >= clusterversion.RequestHomes },
		t:           c.t, urls: c.GetURLs(), writerCount: httpWriterCount,
		httpClient: &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 16, ResponseHeaderTimeout: testTimeout}},
		lastWrites: map[string]uint64{}, writers: map[string]record{}, subscriptions: map[string]record{},
	}
	c.t.Cleanup(func() {
		for _, server := range c.Servers {
			server.Kill() // ends the attempts in flight
		}
		l.clients.Wait()
		l.attempts.Wait()
	})
	l.startTypeScriptClients()
	for index := range uint64(httpWriterCount) {
		l.clients.Go(func() { l.runHTTPWriter(fmt.Sprint("http-", index), rand.New(rand.NewPCG(*promiseSeed, index+1))) })
	}
	for index, list := range allLists {
		for name, interval := range map[string]time.Duration{"events/": 0, "reconnecting-events/": 300 * time.Millisecond} {
			subscriber := &eventSubscriber{load: l, client: name + list, list: list, reconnectInterval: interval}
			l.addRecord(record{Client: subscriber.client, Kind: kindSubscribe, Lists: []string{list}})
			l.clients.Go(func() { subscriber.followList(index) })
		}
	}
	return l
}

func (l *listLoad) addRecord(r record) record {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.records = append(l.records, r)
	switch r.Kind {
	case kindQuery:
	case kindMutation, kindStopped:
		if r.Client != probeList && l.writers[r.Client].Kind != kindStopped { // a repeated reply may come later
			l.writers[r.Client] = r
		}
	default:
		l.subscriptions[r.Client] = r
	}
	if r.Kind == kindMutation && !r.HasThrown {
		l.lastCommit = max(l.lastCommit, r.Timestamp)
		for _, list := range r.Arguments.Lists[:r.Arguments.WriteCount] {
			l.lastWrites[list] = max(l.lastWrites[list], r.Timestamp)
		}
	}
	return r
}

func (l *listLoad) getLastCommit() uint64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.lastCommit
}

func (l *listLoad) getRecords() []record {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.records
}

// waitForClients waits until lastRecords has at least minCount clients, all of which satisfy isDone.
func (l *listLoad) waitForClients(description string, lastRecords map[string]record, minCount int, isDone func(record) bool) {
	l.t.Helper()
	var pending map[string]record
	slowWaitTicks := time.Tick(2 * time.Second)
	defer func() {
		for _, r := range pending {
			l.t.Logf("last record of a pending client: %+v", r)
		}
	}()
	waitUntil(l.t, description, func() bool {
		require.False(l.t, l.t.Failed(), "a client has failed")
		l.mutex.Lock()
		defer l.mutex.Unlock()
		pending = maps.Clone(lastRecords)
		maps.DeleteFunc(pending, func(_ string, r record) bool { return isDone(r) })
		select {
		case <-slowWaitTicks:
			l.t.Logf("still waiting for %v", slices.Sorted(maps.Keys(pending)))
		default:
		}
		return len(lastRecords) >= minCount && len(pending) == 0
	})
}

// waitForDelivery commits a probe that schedules a mutation. It returns when that has run, and every
// subscription has received all that was committed before the probe.
func (l *listLoad) waitForDelivery(jobDelayMillis int) {
	l.t.Helper()
	l.probeCount++
	l.newMutation(probeList, appendArguments{
		ID: fmt.Sprint("probe ", l.probeCount), Lists: []string{probeList}, WriteCount: 1, Job: &jobArguments{probeJobList, jobDelayMillis},
	})(retryDelay)
	minCounts := map[string]int{probeJobList: l.probeCount}
	for _, jobs := range l.queryTail(probeList, busyJobList).Tails {
		minCounts[busyJobList] = jobs.Count
	}
	l.mutex.Lock()
	minLabels := maps.Clone(l.lastWrites)
	l.mutex.Unlock()
	l.waitForClients(fmt.Sprint("subscriptions have the labels ", minLabels, " and counts ", minCounts), l.subscriptions, 1, func(r record) bool {
		return r.Kind != kindSubscribe &&
			!slices.ContainsFunc(r.Lists, func(list string) bool { return r.Timestamp < minLabels[list] }) &&
			!slices.ContainsFunc(r.Tails, func(last tail) bool { return last.Count < minCounts[last.List] })
	})
}

func (l *listLoad) waitForProgress() {
	l.t.Helper()
	l.waitForDelivery(0)
	lastCommit := l.getLastCommit()
	l.waitForClients("every writer commits", l.writers, l.writerCount, func(r record) bool { return r.Timestamp > lastCommit })
}

// stopAndReadLists returns the contents of each list once all mutations, scheduled ones included, are delivered.
func (l *listLoad) stopAndReadLists() map[string][]string {
	l.isStopped.Store(true)
	if l.typeScriptInput != nil {
		require.NoError(l.t, l.typeScriptInput.Close())
	}
	l.waitForClients("every writer has stopped", l.writers, l.writerCount, func(r record) bool { return r.Kind == kindStopped })
	l.attempts.Wait()
	jobCount := 0
	for key := range listExpectedEntries(l.getRecords()) {
		if key.list == busyJobList {
			jobCount++
		}
	}
	waitUntil(l.t, fmt.Sprint(jobCount, " scheduled mutations have run"), func() bool { return len(l.readList(busyJobList)) >= jobCount })
	l.waitForDelivery(maxJobDelayMillis) // by then, every canceled job has been due as well
	finalLists := map[string][]string{}
	for _, list := range allLists {
		finalLists[list] = l.readList(list)
	}
	return finalLists
}

func (l *listLoad) stopAndCheckHistory() (records []record, finalLists map[string][]string) {
	finalLists = l.stopAndReadLists()
	records = l.getRecords()
	if violations := checkHistory(records, finalLists); violations != nil {
		l.t.Fatalf("%d violations, starting with:\n%s", len(violations), strings.Join(violations[:min(10, len(violations))], "\n"))
	}
	return records, finalLists
}

type nodeFault struct {
	name        string
	inject      func(*localcluster.Node)
	chooseNodes func() []*localcluster.Node
}

func listNodeFaults(c *testCluster, random *rand.Rand) []nodeFault {
	type node = localcluster.Node
	findOracle := func() (index int) {
		waitUntil(c.t, "the oracle has a leader", func() bool {
			leader := c.getHealth().OracleLeader
			index = slices.IndexFunc(c.StorageNodes, func(n *node) bool { return n.Address == leader })
			return index >= 0
		})
		return index
	}
	chooseOracle := func() []*node { return []*node{c.StorageNodes[findOracle()]} }
	chooseOtherStorage := func() []*node { return []*node{c.StorageNodes[(findOracle()+1+random.IntN(2))%3]} }
	// The servers alternate, so a fault hits the one to which the last moved the clients and the scheduled mutations.
	serverIndex := 0
	chooseServer := func() []*node {
		serverIndex++
		return []*node{c.Servers[serverIndex%len(c.Servers)]}
	}
	return []nodeFault{
		{"kill-storage", (*node).Kill, chooseOtherStorage},
		{"pause-storage", (*node).Pause, chooseOtherStorage},
		{"kill-oracle", (*node).Kill, chooseOracle},
		{"pause-oracle", (*node).Pause, chooseOracle},
		{"kill-server", (*node).Kill, chooseServer},
		{"pause-server", (*node).Pause, chooseServer},
		{"terminate-server", (*node).Stop, chooseServer},
		{"kill-all-storage", (*node).Kill, func() []*node { return c.StorageNodes }},
		{"kill-all", (*node).Kill, func() []*node { return slices.Concat(c.StorageNodes, c.Servers) }},
	}
}

// runFault requires progress of every client after the fault and, if it hits a single node, also during it.
func (l *listLoad) runFault(fault nodeFault) {
	nodes, startTime := fault.chooseNodes(), time.Now()
	defer func() {
		l.t.Logf("%s at %s took %.1f s", fault.name, startTime.Format(time.StampMilli), time.Since(startTime).Seconds())
	}()
	for _, node := range nodes {
		fault.inject(node)
	}
	if len(nodes) == 1 {
		l.waitForProgress()
	}
	for _, node := range nodes {
		if node.IsRunning() {
			node.Resume()
		} else {
			require.NoError(l.t, node.Start())
		}
	}
	for _, node := range nodes {
		require.NoError(l.t, node.WaitUntilReady(l.t.Context()))
	}
	l.waitForProgress()
}

// TestPromisesHoldUnderFaults covers the interfaces that chaos runs and the simulation do not use:
// HTTP, server-sent events, scheduled mutations and the TypeScript client.
func TestPromisesHoldUnderFaults(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Options{StorageNodeCount: 3, ServerCount: 2})
	load := startListLoad(c)
	load.waitForProgress()
	random := rand.New(rand.NewPCG(*promiseSeed, 0))
	faults, faultCount := listNodeFaults(c, random), 0
	for deadline := time.Now().Add(*promiseDuration); faultCount == 0 || time.Now().Before(deadline); faultCount += len(faults) {
		for _, index := range random.Perm(len(faults)) {
			load.runFault(faults[index])
			time.Sleep(time.Duration(random.IntN(500)) * time.Millisecond) // varies how far recovery gets before the next fault
			for _, node := range slices.Concat(c.StorageNodes, c.Servers) {
				require.True(t, node.IsRunning(), "%s ended without an injected fault", node.Name)
			}
		}
	}
	records, finalLists := load.stopAndCheckHistory()
	counts := countCases(records)
	t.Logf("checked %d faults, %d scheduled mutations and these records: %v", faultCount, len(finalLists[busyJobList])+load.probeCount, counts)
	for _, name := range []string{"result", "delta", "unchanged", "error", "repeated reply", "thrown mutation", "canceled job"} {
		require.Positive(t, counts[name], "the history has no case of %q", name)
	}
}

// countCases counts records by kind, and the mutations among them by what they exercise.
func countCases(records []record) map[string]int {
	counts, isSeen := map[string]int{}, map[string]bool{}
	for _, r := range records {
		if counts[r.Kind]++; r.Kind != kindMutation {
			continue
		}
		switch {
		case isSeen[r.Arguments.ID]:
			counts["repeated reply"]++
		case r.CallNumber > 0:
			counts["TypeScript mutation"]++
		case r.HasThrown:
			counts["thrown mutation"]++
		case r.Reply.WasCanceled:
			counts["canceled job"]++
		case r.Arguments.CancelJobID != "":
			counts["late cancellation"]++
		}
		isSeen[r.Arguments.ID] = true
	}
	return counts
}
