package indexload

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"github.com/readset/readset/internal/tools/bench/checker"
)

// checkedSubscriptionCount is the number of subscriptions whose last result is compared with a full scan.
const checkedSubscriptionCount = 50

// commit is an acknowledged write.
type commit struct {
	write
	sendTime  time.Time
	timestamp uint64
}

// delivery is a result that a subscription has received.
type delivery struct {
	value       json.RawMessage
	label       uint64
	arrivalTime time.Time
}

type subscriber struct {
	query      selector
	startTime  time.Time
	deliveries []delivery
}

// history is what the clients have sent and received.
type history struct {
	rowCount    int
	commits     []commit // by timestamp
	subscribers []*subscriber
	// measurementTime is when all subscriptions had started. The deliveries of earlier writes are not timed.
	measurementTime time.Time

	deliveryLatency checker.Distribution
}

func (h *history) recordDelivery(written *commit, received *delivery) {
	if written.sendTime.After(h.measurementTime) {
		h.deliveryLatency.Record(received.arrivalTime.Sub(written.sendTime))
	}
}

// checkTotals compares every result with the commits up to its label, and times the delivery of every commit. The rates are
// quarters, so their sums are exact in any order.
func (h *history) checkTotals() error {
	initial := result{Count: h.rowCount}
	for id := range h.rowCount {
		initial.Sum += newLoad(id, 0).Rate
	}
	rates := make([]float64, len(h.commits))
	for commitIndex, written := range h.commits {
		rates[commitIndex] = newLoad(written.ID, written.Version).Rate
	}
	for _, current := range h.subscribers {
		expected, commitIndex := initial, 0
		for _, received := range current.deliveries {
			for ; commitIndex < len(h.commits) && h.commits[commitIndex].timestamp <= received.label; commitIndex++ {
				expected.Count, expected.Sum = expected.Count+1, expected.Sum+rates[commitIndex]
				h.recordDelivery(&h.commits[commitIndex], &received)
			}
			var actual result
			if err := json.Unmarshal(received.value, &actual); err != nil || actual.Count != expected.Count || actual.Sum != expected.Sum {
				return fmt.Errorf("the total at label %d is %s, expected %d rows and the sum %v", received.label, received.value, expected.Count, expected.Sum)
			}
		}
		if commitIndex < len(h.commits) {
			return fmt.Errorf("a subscription has missed the last %d commits", len(h.commits)-commitIndex)
		}
	}
	return nil
}

// checkRows checks that each delivered row is the version at its label, and the last results of some subscriptions against a full scan.
func (h *history) checkRows(tested *workload) error {
	commitsByID, rows := map[int][]*commit{}, make([]load, h.rowCount, h.rowCount+len(h.commits))
	for id := range rows {
		rows[id] = newLoad(id, 0)
	}
	for commitIndex, written := range h.commits {
		commitsByID[written.ID] = append(commitsByID[written.ID], &h.commits[commitIndex])
		if tested.insertsRows {
			rows = append(rows, newLoad(written.ID, written.Version))
		} else {
			rows[written.ID] = newLoad(written.ID, written.Version)
		}
	}
	for subscriberIndex, current := range h.subscribers {
		last, err := h.checkDeliveries(current, commitsByID)
		if err != nil {
			return err
		}
		if subscriberIndex >= checkedSubscriptionCount {
			continue
		}
		if expected := scanRows(tested, &current.query, rows); !slices.Equal(last, expected) {
			return fmt.Errorf("the last result of %+v is %v, expected %v", current.query, last, expected)
		}
	}
	return nil
}

// checkDeliveries returns the last rows. It times a new version of a row unless that follows all remaining rows of the previous
// result, where it may have entered because another row left.
func (h *history) checkDeliveries(current *subscriber, commitsByID map[int][]*commit) (previous []load, _ error) {
	for _, received := range current.deliveries {
		var decoded result
		if err := json.Unmarshal(received.value, &decoded); err != nil {
			return nil, err
		}
		isTimed := false
		for _, row := range slices.Backward(decoded.Rows) {
			latest := &commit{}
			for _, written := range commitsByID[row.ID] {
				if written.timestamp <= received.label {
					latest = written
				}
			}
			if row.Version != latest.Version {
				return nil, fmt.Errorf("row %d has version %d at label %d, expected %d", row.ID, row.Version, received.label, latest.Version)
			}
			if slices.Contains(previous, row) {
				isTimed = true
			} else if isTimed {
				h.recordDelivery(latest, &received)
			}
		}
		previous = decoded.Rows
	}
	return previous, nil
}

func scanRows(tested *workload, query *selector, rows []load) (expected []load) {
	type match struct {
		rank
		row *load
	}
	compareMatches := func(a, b match) int {
		return cmp.Or(cmp.Compare(a.text, b.text), cmp.Compare(a.number, b.number), cmp.Compare(a.row.ID, b.row.ID))
	}
	var best []match
	for rowIndex := range rows {
		ranked, isMatch := tested.rankRow(query, &rows[rowIndex])
		if candidate := (match{ranked, &rows[rowIndex]}); isMatch && (len(best) < pageSize || compareMatches(candidate, best[pageSize-1]) < 0) {
			position, _ := slices.BinarySearchFunc(best, candidate, compareMatches)
			best = slices.Insert(best, position, candidate)
			best = best[:min(len(best), pageSize)]
		}
	}
	for _, found := range best {
		expected = append(expected, *found.row)
	}
	return expected
}
