package checker

import (
	"cmp"
	"slices"

	"github.com/readset/readset/internal/tools/bench/history"
	"github.com/readset/readset/internal/tools/bench/workload"
)

// resultChecker checks P2: it compares each sampled push with the model while the replay is at its label.
type resultChecker struct {
	*checker
	samples  []sample // not yet checked, by label
	expected map[workload.Query]expectation
}

type sample struct {
	label        uint64 // of push; a copy here keeps the sort from following millions of pointers
	subscription *history.Subscription
	push         *history.Push
}

// expectation is a query's digest since a commit touched it.
type expectation struct {
	commit                 uint64
	digest, previousDigest history.Digest
}

func newResultChecker(c *checker) *resultChecker {
	results := &resultChecker{checker: c, expected: map[workload.Query]expectation{}}
	for _, subscription := range c.part.History.Subscriptions {
		for index := range subscription.Pushes {
			if push := &subscription.Pushes[index]; push.Digest != history.NotSampled {
				results.samples = append(results.samples, sample{push.Label, subscription, push})
			}
		}
	}
	slices.SortFunc(results.samples, func(a, b sample) int { return cmp.Compare(a.label, b.label) })
	return results
}

// checkThrough checks the samples labeled at most label. The model must hold exactly the commits at
// or below each of them.
func (r *resultChecker) checkThrough(label uint64) {
	for ; len(r.samples) > 0 && r.samples[0].label <= label; r.samples = r.samples[1:] {
		query, push := r.samples[0].subscription.Query, r.samples[0].push
		r.findings.CheckedResultCount++
		expected := r.getExpectation(query)
		if push.Digest == expected.digest {
			continue
		}
		actual := "another value"
		switch push.Digest {
		case history.Malformed:
			actual = "an error or malformed JSON"
		case expected.previousDigest:
			actual = "an older result"
		default:
		}
		result, _ := r.model.Evaluate(query)
		r.findings.Report(r.selectRule(WrongResult, push.Label), "%s at the label %d, received at %s, is %s; its last commit is %d; expected %.300s",
			query, push.Label, formatTime(push.ReceivedAt), actual, expected.commit, encodeJSON(result))
	}
}

func (r *resultChecker) getExpectation(query workload.Query) expectation {
	known, lastCommit := r.expected[query], r.getGroup(query).lastCommit
	// Two commits with one timestamp are replayed together, so the timestamp identifies the state.
	if known.digest == history.NotSampled || known.commit != lastCommit {
		result, _ := r.model.Evaluate(query)
		known = expectation{commit: lastCommit, digest: history.ComputeDigest(encodeJSON(result)), previousDigest: known.digest}
		r.expected[query] = known
	}
	return known
}
