package generator

import (
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/readset/readset/internal/tools/bench/checker"
	"github.com/readset/readset/internal/tools/bench/history"
	"github.com/readset/readset/internal/tools/bench/workload"
)

const (
	pollInterval     = 20 * time.Millisecond
	auditSocketCount = 8
	auditBatchSize   = 32
)

// SharedHistory is the part of a worker's history that the checks of the others need.
type SharedHistory struct {
	HubMutations    []*history.Mutation
	Acknowledgments history.Acknowledgments
}

// Audit is a read of all data through new subscriptions.
type Audit struct {
	// URLs name another cluster, which was restored from a backup taken at BackupTimestamp. If they
	// are empty, the audit reads the cluster under load.
	URLs            []string
	BackupTimestamp uint64
}

// waitUntil gives up at the deadline; the checker then reports whatever is still missing.
func (w *Worker) waitUntil(deadline time.Time, condition func() bool) {
	for !condition() && time.Now().Before(deadline) && w.ctx.Err() == nil {
		time.Sleep(pollInterval)
	}
}

// StopTraffic stops mutations and churn, and finds the outcome of each outstanding mutation.
func (w *Worker) StopTraffic(answerTimeout time.Duration, shared *SharedHistory) error {
	w.stopTraffic()
	w.settleMutations(answerTimeout)
	var acknowledgments []history.Acknowledgment
	for _, log := range w.districts {
		log.mutex.Lock()
		log.isFrozen = true
		acknowledgments = append(acknowledgments, history.ListAcknowledgments(log.Mutations)...)
		log.mutex.Unlock()
	}
	*shared = SharedHistory{
		HubMutations: w.districts[workload.HubDistrict].Mutations, Acknowledgments: history.NewAcknowledgments(acknowledgments),
	}
	return w.ctx.Err()
}

// Drain waits until every subscription has received the last commit that touched it.
func (w *Worker) Drain(hubMutations []*history.Mutation, _ *None) error {
	w.districts[workload.HubDistrict].Mutations = hubMutations
	requiredLabels := map[int]func(workload.Query) uint64{}
	w.visitDistricts(func(log *districtLog) func() {
		getLabel := checker.FindRequiredLabels(w.config.Fleet, log.GetIndex(), log.Mutations)
		return func() { requiredLabels[log.GetIndex()] = getLabel }
	})
	w.waitForLabels(func(query workload.Query) uint64 { return requiredLabels[query.District](query) })
	return w.ctx.Err()
}

func (w *Worker) waitForLabels(getRequiredLabel func(workload.Query) uint64) {
	deadline := time.Now().Add(w.config.SettleTimeout)
	for _, user := range w.users {
		w.waitUntil(deadline, func() bool { return user.isUpToDate(getRequiredLabel) })
	}
}

// closeUsers freezes all records before the servers see the first socket close.
func closeUsers(users []*user) {
	for _, user := range users {
		user.freeze()
	}
	for _, user := range users {
		user.connection.Close()
	}
}

// visitDistricts calls compute for all districts in parallel, and the functions that it returns one at a time.
func (w *Worker) visitDistricts(compute func(*districtLog) (store func())) {
	var mutex sync.Mutex
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for _, log := range w.districts {
		group.Go(func() error {
			store := compute(log)
			mutex.Lock()
			defer mutex.Unlock()
			store()
			return nil
		})
	}
	_ = group.Wait() // no function fails
}

// Audit adds one result of every query of the owned districts to the history. It finds an
// acknowledged commit that was lost after its subscribers had seen it, and a refused one that took effect.
func (w *Worker) Audit(audit Audit, _ *None) (err error) {
	system := w.system
	if len(audit.URLs) > 0 {
		if system, err = w.open(audit.URLs, &w.counters); err != nil {
			return err
		}
		defer system.Close()
	}
	var queries []workload.Query
	for _, log := range w.districts {
		if log.isOwned {
			queries = append(queries, log.ListQueries()...)
		}
	}
	var group errgroup.Group
	for share := range slices.Chunk(queries, len(queries)/auditSocketCount+1) {
		group.Go(func() error {
			auditor, err := w.connectUser(system, workload.Identity{Subject: "auditor", Role: workload.DispatcherRole}, "")
			if err != nil {
				return err
			}
			defer auditor.connection.Close()
			auditor.readQueries(share, audit.BackupTimestamp)
			return w.ctx.Err()
		})
	}
	return group.Wait()
}

func (u *user) readQueries(queries []workload.Query, backupTimestamp uint64) {
	for batch := range slices.Chunk(queries, auditBatchSize) {
		subscriptions, err := u.subscribeAndWait(u.worker.ctx, batch)
		if err != nil {
			return // the subscriptions stay open without a result, which the checker reports
		}
		for _, subscription := range subscriptions {
			subscription.close(true)
			if backupTimestamp != 0 {
				u.worker.relabelAsBackup(subscription.record, backupTimestamp)
			}
		}
	}
}

// relabelAsBackup turns a result of a restored cluster into one that was read at the backup's timestamp,
// before the run began to acknowledge anything.
func (w *Worker) relabelAsBackup(record *history.Subscription, backupTimestamp uint64) {
	record.OpenedAt, record.ClosedAt, record.Pushes = 0, 0, record.Pushes[max(len(record.Pushes)-1, 0):]
	for index, push := range record.Pushes {
		if push.Label <= backupTimestamp {
			w.reportViolation(checker.LabelOrder, "the restored cluster labeled %s with %d, which is not above the backup's timestamp %d",
				record.Query, push.Label, backupTimestamp)
		}
		record.Pushes[index].Label = backupTimestamp
	}
}

// Check ends the recording, closes all sockets and checks the worker's history.
func (w *Worker) Check(options checker.Options, findings *checker.Findings) error {
	closeUsers(w.users)
	w.visitDistricts(func(log *districtLog) func() {
		found := checker.Check(options, checker.Part{
			District: log.GetIndex(), OwnsMutations: log.isOwned,
			History: history.District{Mutations: log.Mutations, Subscriptions: log.Subscriptions},
		})
		return func() { findings.Merge(found) }
	})
	w.mutex.Lock()
	defer w.mutex.Unlock()
	findings.Merge(&w.findings)
	return nil
}
