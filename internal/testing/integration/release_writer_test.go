//go:build releasewriter

package integration

import (
	"archive/zip"
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/wire"
	"github.com/readset/readset/internal/storage/disk"
	"github.com/readset/readset/internal/storage/engine"
	"github.com/readset/readset/internal/storage/format"
	"github.com/readset/readset/internal/storage/keys"
	"github.com/readset/readset/internal/storage/raftlog"
	"github.com/readset/readset/internal/storage/region"
	"github.com/readset/readset/internal/storage/wal"
	"github.com/readset/readset/internal/tools/localcluster"
)

var fixturePath = flag.String("fixture-path", "", "the zip file that TestWriteReleaseFixture writes")

const releaseLayout = `{"version": 1, "isInitialized": false,
	"storageAddresses": ["` + releaseAddress + `", "127.0.0.1:32102", "127.0.0.1:32103"],
	"metricsAddresses": ["127.0.0.1:32104", "127.0.0.1:32105", "127.0.0.1:32106"],
	"serverAddresses": ["127.0.0.1:32107", "127.0.0.1:32108"]}`

// TestWriteReleaseFixture is run by testdata/releases/write. It kills clusters under load until the stores
// of one hold every state that the fixture must have.
func TestWriteReleaseFixture(t *testing.T) {
	for isWritten := false; !isWritten && !t.Failed(); {
		t.Run("attempt", func(t *testing.T) { isWritten = writeFixture(t) })
	}
}

type fixtureWriter struct {
	*testCluster
	mutex   sync.Mutex
	history releaseHistory
}

func writeFixture(t *testing.T) bool {
	root := t.TempDir()
	w := &fixtureWriter{testCluster: startFixtureCluster(t, root)}
	w.writeInitialRows()
	restartCluster(t, w.Cluster) // Pebble turns its log into a table file
	w.writeRequestRecords()
	w.recordRecurringJobs()
	w.requireAdminCommand("backup", filepath.Join(root, "backup"))
	var manifest struct{ Backup struct{ Timestamp uint64 } }
	contents, err := os.ReadFile(filepath.Join(root, "backup", "manifest.json"))
	require.NoError(t, errors.Join(err, json.Unmarshal(contents, &manifest)))
	w.history.BackupTimestamp = manifest.Backup.Timestamp
	w.killUnderLoad()

	if !inspectStores(t, filepath.Join(root, "cluster"), &w.history) {
		return false
	}
	contents, err = json.Marshal(w.history)
	require.NoError(t, err)
	writeFixtureArchive(t, root, contents, *fixturePath)
	return true
}

// startFixtureCluster starts a new cluster in root/cluster.
func startFixtureCluster(t *testing.T, root string) *testCluster {
	directory := filepath.Join(root, "cluster")
	require.NoError(t, errors.Join(os.Mkdir(directory, 0o700), os.WriteFile(filepath.Join(directory, "layout.json"), []byte(releaseLayout), 0o600)))
	return &testCluster{t: t, Cluster: startReleaseCluster(t, directory, 1)}
}

// writeFixtureArchive packs root and history into the zip file at path, without logs and credentials.
func writeFixtureArchive(t *testing.T, root string, history []byte, path string) {
	for _, name := range []string{"storage-1.log", "storage-2.log", "storage-3.log", "server-1.log", "cluster.json", "admin-token", "jwt-secret"} {
		require.NoError(t, os.Remove(filepath.Join(root, "cluster", name)))
	}
	require.NoError(t, os.WriteFile(filepath.Join(root, "history.json"), history, 0o600))
	var archive bytes.Buffer
	writer := zip.NewWriter(&archive)
	require.NoError(t, errors.Join(writer.AddFS(os.DirFS(root)), writer.Close(), os.WriteFile(path, archive.Bytes(), 0o644)))
}

// send completes and records a request, whose id is clockLead ahead of the clock. It returns the suggested home.
func (w *fixtureWriter) send(socket *syncSocket, request *releaseRequest, clockLead time.Duration) (home uint64, err error) {
	w.mutex.Lock()
	request.ID, request.Arguments.RequestName = newRequestID(time.Now().Add(clockLead)), fmt.Sprintf("request-%05d", len(w.history.Requests))
	w.history.Requests = append(w.history.Requests, request)
	w.mutex.Unlock()
	if request.Reply, home, err = socket.sendRequest(request); err == nil && request.Reply.Timestamp == 0 {
		w.t.Errorf("%s is refused: %+v", request.Arguments.RequestName, request.Reply.Error)
	}
	return home, err
}

func (w *fixtureWriter) requireCommit(socket *syncSocket, request *releaseRequest, clockLead time.Duration) (home uint64) {
	home, err := w.send(socket, request, clockLead)
	require.NoError(w.t, err)
	require.Equal(w.t, request.Arguments.ShouldThrow, request.Reply.Error != nil, "%+v", request.Reply.Error)
	return home
}

func newRequest(changes ...rowChange) *releaseRequest {
	return &releaseRequest{Arguments: applyArguments{Changes: changes}}
}

// writeInitialRows leaves old versions, deletes, and an index that a second deploy has backfilled.
func (w *fixtureWriter) writeInitialRows() {
	firstApp := w.t.TempDir()
	require.NoError(w.t, os.CopyFS(firstApp, os.DirFS(releaseAppDirectory)))
	schema, err := os.ReadFile(filepath.Join(firstApp, "schema.ts"))
	schema = bytes.Replace(schema, []byte(`.index("by_load", ["load"])`), nil, 1)
	require.NoError(w.t, errors.Join(err, os.WriteFile(filepath.Join(firstApp, "schema.ts"), schema, 0o600)))
	deployApp(w.t, w.Cluster, firstApp)
	socket := dialSyncSocket(w.t, w.Cluster)
	for revision := range 3 {
		for index := range 12 {
			load, truck := putLoad(fmt.Sprint("az"[index%2:][:1], index), index+revision), putTruck(-index, index+revision)
			if index%4 == revision { // only the deletes of the last revision are final
				load.Fields, truck.Fields = nil, nil
			}
			w.requireCommit(socket, newRequest(load, truck, insertEvent), 0)
		}
	}
	deployApp(w.t, w.Cluster, releaseAppDirectory)
	for _, position := range [][]string{{"loads"}, {"loads", "--at", `"m"`}, {"loads", "--index", "by_status"}, {"trucks"}, {"events", "--index", "by_request"}} {
		w.requireAdminCommand(append([]string{"region", "split", "--table"}, position...)...)
	}
}

// writeRequestRecords leaves every kind of request record and of scheduled mutation.
func (w *fixtureWriter) writeRequestRecords() {
	socket := dialSyncSocket(w.t, w.Cluster, "driver")
	tableHome := w.requireCommit(socket, newRequest(putTruck(-20, 0)), 0)
	loadHome := w.requireCommit(socket, newRequest(putLoad("z1", 3)), 0) // its index entry stays
	for _, home := range []uint64{0, tableHome, loadHome} {
		for index, subject := range []string{"", "driver", adminSubject} {
			for _, clockLead := range []time.Duration{0, 5 * time.Minute, 12 * time.Hour} {
				for _, request := range []*releaseRequest{newRequest(putLoad("z1", 3)), newRequest(putTruck(-20, index), insertEvent), newRequest()} {
					request.Home, request.Subject = home, subject
					w.requireCommit(socket, request, clockLead)
				}
			}
		}
		w.requireCommit(socket, &releaseRequest{Home: home, Arguments: applyArguments{Changes: []rowChange{insertEvent}, ShouldThrow: true}}, 0)
	}
	var request *releaseRequest
	for _, delay := range []time.Duration{0, 10 * time.Minute, 10 * time.Minute, 200 * 365 * 24 * time.Hour, 10 * time.Minute} {
		request = &releaseRequest{Arguments: applyArguments{JobDueTime: time.Now().Add(delay).UnixMilli()}}
		w.requireCommit(socket, request, 0)
	}
	w.requireCommit(socket, &releaseRequest{Arguments: applyArguments{CancelJobID: request.Reply.decodeResult(w.t).JobID}}, 0)
}

// recordRecurringJobs waits until one of the three recurring jobs has run, and the failure of another has left a fourth job.
func (w *fixtureWriter) recordRecurringJobs() {
	socket := dialSyncSocket(w.t, w.Cluster)
	waitUntil(w.t, "the recurring jobs have run", func() bool {
		w.history.CronJobs, w.history.RecurringRunIDs = listCronJobs(w.t, w.Cluster), socket.listRecurringRunIDs(w.t)
		return len(w.history.CronJobs) == 4 && len(w.history.RecurringRunIDs) > 0
	})
}

// killUnderLoad first pauses the leader of the events, so that it misses the prepares of some transactions.
func (w *fixtureWriter) killUnderLoad() {
	before := w.listRegions()
	w.requireAdminCommand("region", "split", "--table", "events")
	for index, listed := range w.listRegions() {
		leader := w.StorageNodes[index%2]
		if !slices.ContainsFunc(before, func(old regionHealth) bool { return old.ID == listed.ID }) {
			leader = w.StorageNodes[2]
		}
		w.requireAdminCommand("region", "move", strconv.FormatUint(listed.ID, 10), "--leader", leader.Address)
	}
	var workers, warmUp sync.WaitGroup
	for worker := range 24 {
		socket := dialSyncSocket(w.t, w.Cluster)
		warmUp.Add(1)
		workers.Go(func() {
			var home uint64
			var err error
			for revision := 0; err == nil; revision++ {
				if revision == 2 {
					warmUp.Done()
				}
				id := fmt.Sprint("by"[worker/4%2:][:1], worker)
				request := newRequest([][]rowChange{
					{putLoad(id, 1)}, // with a home, the transaction has one participant
					{putLoad(id, revision)},
					{putLoad(id, revision), putTruck(worker, revision)},
					{putLoad(id, revision), insertEvent},
				}[worker%4]...)
				if worker%4 >= 2 {
					request.Arguments.JobDueTime = time.Now().Add(10 * time.Minute).UnixMilli()
				}
				if worker%3 != 0 {
					request.Home = home
				}
				home, err = w.send(socket, request, 0)
				time.Sleep(time.Duration(worker) * time.Millisecond)
			}
		})
	}
	warmUp.Wait()
	w.StorageNodes[2].Pause()
	time.Sleep(70 * time.Millisecond) // below the delays of recovery and of elections
	nodes := slices.Concat(w.StorageNodes, w.Servers)
	for _, stop := range []func(*localcluster.Node){(*localcluster.Node).Pause, (*localcluster.Node).Kill} {
		for _, node := range nodes {
			stop(node)
		}
	}
	workers.Wait()
	w.history.KillTime = time.Now()
}

// loggedTransaction is what all stores hold of one transaction.
type loggedTransaction struct {
	participantCount int
	timestamp        uint64
	records          []*format.RequestRecord
	isAborted        bool
	// These count stores by region id: those with the prepare, those whose checkpoint includes it, and those with the resolve.
	logCounts, appliedCounts, resolvedCounts map[uint64]int
}

// visitReplicas calls visit with the checkpoint of each replica of a store, and the commands that its log has above it.
func visitReplicas(t *testing.T, storeDirectory string, visit func(state *region.State, commands []*format.Command)) {
	copyDirectory := t.TempDir() // opening a store changes its files
	require.NoError(t, os.CopyFS(copyDirectory, os.DirFS(storeDirectory)))
	store, err := engine.OpenPebble(copyDirectory, engine.PebbleOptions{})
	require.NoError(t, err)
	records := map[uint64][]*format.LogRecord{}
	require.NoError(t, wal.Replay(store.GetLog(), func(frame *format.LogFrame) {
		for _, record := range frame.Records {
			records[record.RegionId] = append(records[record.RegionId], record)
		}
	}))
	d := disk.New(store)
	d.Scan(keys.LogStates, func(key, _ []byte) bool {
		if regionID := keys.GetRegionID(key); records[regionID] == nil {
			records[regionID] = []*format.LogRecord{}
		}
		return true
	})
	for regionID := range records {
		key, logState := keys.GetLogState(regionID), &format.LogState{}
		if d.Load(key, logState); logState.TruncatedIndex == 0 { // a split has created the region, and no checkpoint has followed
			logState.TruncatedIndex, logState.TruncatedTerm = region.InitialIndex, region.InitialTerm
		}
		state := cmp.Or(region.Load(d, regionID), region.New(&wire.Region{Id: regionID}, nil))
		log := raftlog.Open(d, regionID, logState, state.Applied.Index)
		for _, record := range records[regionID] {
			log.Replay(record)
		}
		entries, err := log.Entries(state.Applied.Index+1, log.GetLastIndex()+1, math.MaxUint64)
		require.NoError(t, err)
		var commands []*format.Command
		for _, entry := range entries {
			var proposal format.Proposal
			if entry.GetType() == raftpb.EntryNormal {
				disk.Decode(key, entry.Data, &proposal)
			}
			commands = append(commands, proposal.Commands...)
		}
		visit(state, commands)
	}
	require.NoError(t, store.Close())
}

// readTransactions returns the transactions that some store has not ended in a checkpoint.
func readTransactions(t *testing.T, directory string) map[kv.TransactionID]*loggedTransaction {
	transactions := map[kv.TransactionID]*loggedTransaction{}
	getTransaction := func(storedID *format.TransactionID) *loggedTransaction {
		id := storedID.ToKV()
		if transactions[id] == nil {
			transactions[id] = &loggedTransaction{logCounts: map[uint64]int{}, appliedCounts: map[uint64]int{}, resolvedCounts: map[uint64]int{}}
		}
		return transactions[id]
	}
	addPrepare := func(prepare *format.Prepare) *loggedTransaction {
		logged := getTransaction(prepare.Id)
		logged.participantCount, logged.timestamp = max(1, len(prepare.Participants)), max(logged.timestamp, prepare.Timestamp)
		logged.records = append(logged.records, prepare.Records...)
		return logged
	}
	var states []*region.State
	for index := range 3 {
		visitReplicas(t, fmt.Sprintf("%s/storage-%d/store", directory, index+1), func(state *region.State, commands []*format.Command) {
			states = append(states, state)
			for _, prepared := range state.Prepares {
				addPrepare(prepared.Parts[0].Prepare)
			}
			for _, command := range commands {
				switch body := command.Body.(type) {
				case *format.Command_Prepare:
					addPrepare(body.Prepare).logCounts[state.Region.Id]++
				case *format.Command_Resolve:
					logged := getTransaction(body.Resolve.Id)
					logged.isAborted = body.Resolve.CommitTimestamp == 0
					logged.resolvedCounts[state.Region.Id]++
				case *format.Command_Refuse:
					getTransaction(body.Refuse).isAborted = true
				}
			}
		})
	}
	for id, logged := range transactions {
		for _, state := range states {
			switch state.FindTransaction(id).GetState() {
			case wire.TransactionState_COMMITTED:
				logged.resolvedCounts[state.Region.Id]++
				fallthrough
			case wire.TransactionState_PREPARED:
				logged.logCounts[state.Region.Id]++
				logged.appliedCounts[state.Region.Id]++
			}
		}
	}
	return transactions
}

// inspectStores reports whether the stores hold every required state, and no request whose outcome depends on
// an election. It adds the replies of unacknowledged commits to history.
func inspectStores(t *testing.T, directory string, history *releaseHistory) bool {
	undecidedCount, namePattern := 0, regexp.MustCompile(`request-\d{5}`)
	for _, logged := range readTransactions(t, directory) {
		isDurable := !slices.Contains(slices.Collect(maps.Values(logged.logCounts)), 1)
		records := slices.DeleteFunc(logged.records, func(record *format.RequestRecord) bool { return !namePattern.Match(record.Reply) })
		switch {
		case logged.isAborted || len(records) == 0:
		case len(logged.logCounts) < logged.participantCount:
			if isDurable {
				history.OpenAbortCount++
			}
		case !isDurable:
			undecidedCount++
		default:
			for _, record := range records {
				name := string(namePattern.Find(record.Reply))
				index := slices.IndexFunc(history.Requests, func(request *releaseRequest) bool { return request.Arguments.RequestName == name })
				if request := history.Requests[index]; request.Reply == nil {
					request.Reply = &releaseReply{Timestamp: logged.timestamp - uint64(record.TimestampOffset), Value: record.Reply[18:]}
				}
			}
			if len(logged.appliedCounts) == 0 {
				history.UnappliedCommitCount++
			}
			resolvedCounts := slices.Collect(maps.Values(logged.resolvedCounts))
			if logged.participantCount > 1 && len(resolvedCounts) == 0 {
				history.OpenCommitCount++
			} else if len(resolvedCounts) < logged.participantCount && slices.ContainsFunc(resolvedCounts, func(count int) bool { return count >= 2 }) {
				history.OutcomeCount++
			}
		}
	}
	t.Logf("%d requests, %d undecided; %d open prepares that commit, %d that abort; %d commits that no store has applied; %d outcomes that a prepare needs",
		len(history.Requests), undecidedCount, history.OpenCommitCount, history.OpenAbortCount, history.UnappliedCommitCount, history.OutcomeCount)
	return undecidedCount == 0 && min(history.OpenCommitCount, history.OpenAbortCount, history.UnappliedCommitCount, history.OutcomeCount) > 0
}
