package catalog

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"time"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/schema"
	"github.com/readset/readset/internal/server/table"
)

// A release whose schema may not fit the existing rows takes three catalog versions. The old code
// serves during the first two.
//
//  1. Proposed. Mutations maintain the new indexes, and one that writes a row which the target
//     refuses also writes the violation key. Ordinary transactions check and index
//     the existing rows in parallel; each conflicts with a concurrent write to its rows.
//  2. Enforced. Such a mutation now fails. No write under step 1 can commit any more, so one read of
//     the violation key decides. The values that servers without the target's Go code have queued are checked here too.
//  3. Active, or abandoned if a violation was found.
//
// Step 2 is short, so a schema that the running code violates costs the deploy, not the writers.

const (
	// takeoverDelay is how long the progress stands still before another server continues it. Two
	// servers that both continue only repeat work.
	takeoverDelay = 3 * time.Second
	// abandonDelay is how long mutations keep queuing values for a Go version whose servers make no progress.
	abandonDelay = 10 * time.Minute
)

// Progress is how far a schema change has checked and indexed the existing rows.
type Progress struct {
	Table       string `json:"table"`
	TableNumber int    `json:"tableNumber"` // of Table, from 1
	TableCount  int    `json:"tableCount"`
	RowCount    int64  `json:"rowCount"` // in all tables
	// DoneFraction is an estimate for Table, or 0 if there is none.
	DoneFraction float64 `json:"doneFraction,omitzero"`
	// IsRewrite means that the schema is active, and that the rows are getting its lifetime.
	IsRewrite bool `json:"isRewrite,omitzero"`
	// IsEarlierRewrite means that the deploy waits for a rewrite that began before it.
	IsEarlierRewrite bool `json:"isEarlierRewrite,omitzero"`
}

// storedProgress is committed after each step, so the work survives the server that does it.
type storedProgress struct {
	DoneTableCount int          `json:"doneTableCount"`
	ResumeKey      []byte       `json:"resumeKey,omitempty"`
	RowCount       int64        `json:"rowCount"`
	OwnerID        uint64       `json:"ownerId"`
	UpdateTime     kv.Timestamp `json:"updateTime"`
	// The scan of a table covers the keys below EndKey that exist at SnapshotTime. Mutations check and index later rows themselves.
	EndKey       []byte       `json:"endKey,omitempty"`
	SnapshotTime kv.Timestamp `json:"snapshotTime,omitzero"`
	// Parts are the remaining keys of the table, none of which is below ResumeKey. Release d8c76a2 drops them, and continues there.
	Parts      []storedPart `json:"parts,omitempty"`
	TableBytes int64        `json:"tableBytes,omitzero"` // of Parts, and of the parts that are done
	// LastSkippedExpiry is the latest expiry among the rows that were skipped; see expiryMargin.
	LastSkippedExpiry kv.Timestamp `json:"lastSkippedExpiry,omitzero"`
	// Duplicates are those that a rewrite has found.
	Duplicates []table.Duplicate `json:"duplicates,omitempty"`
	// Queue is valid only for one catalog version, during which no value is added.
	Queue queueProgress `json:"queue,omitzero"`
}

type queueProgress struct {
	CatalogVersion uint64 `json:"catalogVersion"`
	ResumeKey      []byte `json:"resumeKey,omitempty"` // nil at the end
}

func listChangedTables(compiled *schema.Schema) []*schema.Table {
	var tables []*schema.Table
	for _, candidate := range compiled.Tables {
		if candidate.Change != nil {
			tables = append(tables, candidate)
		}
	}
	return tables
}

// Reasons for which a step of a backfill has nothing to commit.
var (
	errMustWait      = errors.New("another server advances the schema change, or skipped rows have yet to expire")
	errBackfillEnded = errors.New("all rows are checked")
)

// advanceChange takes one step toward the target of current, or of the rewrite that precedes it, unless another server is doing so.
func (c *Catalog) advanceChange(ctx context.Context, current *program, at kv.Stamp) (_ Progress, isOwner bool, err error) {
	c.changeMutex.Lock()
	defer c.changeMutex.Unlock()
	if current.record.listEarlyExtensions() != nil {
		return Progress{}, true, c.abandonEarlyExtension(ctx, current)
	}
	isRestored, err := c.hasRestoredTarget(current.record, at)
	if err != nil {
		return Progress{}, false, err
	}
	if isRestored {
		return Progress{}, true, c.abandonTarget(ctx, current, "the deploy was in progress at the time to which this cluster was restored; deploy again")
	}
	needsRows := current.record.Target == nil || !current.record.IsHotfix && len(listChangedTables(current.schema)) > 0
	if needsRows && current.record.StaleExpiries.PrimaryIDs != nil {
		return c.advanceRewrite(ctx, current)
	}
	step := backfillStep{
		Catalog: c, current: current, release: current.record.Target, progressKey: getProgressKey(current.record.Target.ID), tables: listChangedTables(current.schema),
	}
	if !c.canAdvance(current.record) {
		err = c.monitorGoUpgrade(ctx, current, at, &step)
		return step.describeProgress(), false, err
	}
	if current.record.IsHotfix {
		if !c.canActivate(current, at) {
			return Progress{}, false, nil
		}
		return Progress{}, true, c.activateHotfix(ctx, current)
	}
	err = step.run()
	violation, isViolation := errors.AsType[*table.RowViolation](err)
	next := *current.record
	switch {
	case err == nil:
		return step.describeProgress(), true, nil
	case errors.Is(err, errMustWait):
		return step.describeProgress(), false, nil
	case isViolation:
		next.Target, next.IsEnforced = nil, false
		next.Refusal = &refusal{ReleaseID: step.release.ID, Reason: violation.Text}
		if current.record.isCheckingLegacyRows() {
			next.Refusal.Reason += legacyRefusalAdvice
		}
	case IsOutage(err):
		return Progress{}, false, c.abandonIfIndexIsLost(ctx, current, err)
	case !errors.Is(err, errBackfillEnded):
		return Progress{}, false, err
	case !c.canActivate(current, at):
		return Progress{}, false, nil
	case next.IsEnforced:
		next = next.activateTarget()
	default:
		next.IsEnforced = true
	}
	_, err = c.publish(ctx, current, next, nil)
	return Progress{}, true, err
}

// checkNewIndexesAvailable reads each region of the indexes that mutations write only for the target of stored. One without a
// majority blocks the writes to its table.
func (c *Catalog) checkNewIndexesAvailable(stored *record, at kv.Stamp) error {
	checkSpan := func(span kv.Span) error {
		_, err := readFirstPairs(c.Store, at, kv.ReadRange{Span: span, Limit: 1, IgnoresLocks: true})
		if err == nil {
			_, err = kv.DivideSpan(c.Store, at, span, math.MaxInt64, storageTimeout)
		}
		return err
	}
	for _, changed := range listChangedTables(stored.compileSchema()) {
		for _, index := range changed.Change.NewIndexes {
			if err := checkSpan(index.GetSpan()); err != nil {
				return fmt.Errorf("read the new index %q of table %q: %w", index.Name, changed.Name, err)
			}
		}
		if next := changed.Change.Successor; next != nil && next.HasQueuedColumn() {
			if err := checkSpan(getIndexSpan(stored.Target.GoCheck.QueueID)); err != nil {
				return fmt.Errorf("read the queue for the values of table %q: %w", changed.Name, err)
			}
		}
	}
	return nil
}

// abandonIfIndexIsLost gives up the target of current, which can be built again, if it blocks writes. Otherwise it returns stepErr,
// and the backfill continues after the outage.
func (c *Catalog) abandonIfIndexIsLost(ctx context.Context, current *program, stepErr error) error {
	at, err := c.Store.GetFreshStamp(storageTimeout)
	if err != nil {
		return stepErr
	}
	if err = c.checkNewIndexesAvailable(current.record, at); !IsOutage(err) {
		return stepErr
	}
	return c.abandonTarget(ctx, current, fmt.Sprintf("the deploy was canceled, since it would block writes: %v; restore that region's majority, and deploy again", err))
}

// abandonTarget gives up the target of current, which no row has violated.
func (c *Catalog) abandonTarget(ctx context.Context, current *program, reason string) error {
	next := *current.record
	next.Target, next.IsEnforced, next.IsHotfix, next.Refusal = nil, false, false, &refusal{ReleaseID: next.Target.ID, Reason: reason, IsAbandoned: true}
	next.HasBegunRebuild = false
	_, err := c.publish(ctx, current, next, nil)
	if err == nil {
		c.Logger.Warn("a schema change was abandoned", "reason", reason)
	}
	return err
}

// monitorGoUpgrade reads into step the progress of an upgrade that this server cannot advance. It abandons the upgrade once
// the servers of the new version are gone, so that none activates it by starting later.
func (c *Catalog) monitorGoUpgrade(ctx context.Context, current *program, at kv.Stamp, step *backfillStep) error {
	next := *current.record
	encoded, err := kv.ReadValue(c.Store, at, getProgressKey(next.Target.ID), storageTimeout)
	if err != nil {
		return err
	}
	waiting, err := c.listWaitingVersions(at)
	if err != nil {
		return err
	}
	isWaiting := slices.Contains(waiting, next.Target.Go.Version)
	switch stallTime := c.stall.measure(at, strconv.AppendBool(slices.Clip(encoded), isWaiting)); {
	case stallTime >= abandonDelay || stallTime >= takeoverDelay && !isWaiting:
		reason := fmt.Sprintf("no server with Go version %q is left to continue the deploy; start one, and deploy again", next.Target.Go.Version)
		next.Target, next.IsHotfix, next.Refusal = nil, false, &refusal{ReleaseID: next.Target.ID, Reason: reason, IsAbandoned: true}
	case stallTime < takeoverDelay || !next.IsEnforced:
		return step.decodeProgress(encoded)
	}
	next.IsEnforced = false // ends the burden on writers
	_, err = c.publish(ctx, current, next, nil)
	return err
}

// stallTimer uses this server's clock, since timestamps stand almost still after the clocks of storage were set back.
type stallTimer struct {
	catalogVersion uint64
	progress       string
	startTime      time.Time
}

// measure returns how long this server has seen neither the catalog version nor the stored progress change.
func (t *stallTimer) measure(at kv.Stamp, progress []byte) time.Duration {
	if t.catalogVersion != at.CatalogVersion || t.progress != string(progress) {
		*t = stallTimer{at.CatalogVersion, string(progress), time.Now()}
	}
	return time.Since(t.startTime)
}

// canActivate reports whether the servers can be expected to run the target's bundle at once.
func (c *Catalog) canActivate(current *program, at kv.Stamp) bool {
	// All servers start to load the bundle together. Another may take twice as long as this one.
	result, err := current.targetBundle.load(at)
	return err == nil && time.Since(result.endTime) >= result.duration
}
