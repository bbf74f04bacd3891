package generator

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/readset/readset/internal/tools/bench/history"
	"github.com/readset/readset/internal/tools/bench/target"
	"github.com/readset/readset/internal/tools/bench/workload"
)

// sleepUntil reports false if ctx ended first.
func (w *Worker) sleepUntil(ctx context.Context, timer *time.Timer, at history.Time) bool {
	if remaining := at - w.getTime(); remaining > 0 {
		timer.Reset(remaining)
		select {
		case <-timer.C:
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}

// runTraffic sends a district's mutations through users. The schedule never waits for the system:
// after a stall of this process, the calls that are due are sent at once and their latency includes it.
func (w *Worker) runTraffic(ctx context.Context, district workload.District, users []*user) {
	traffic := workload.NewTraffic(district, w.config.Traffic)
	timer := time.NewTimer(0)
	for arrivalTime := w.getTime(); ; {
		gap, calls := traffic.GenerateArrival()
		arrivalTime += time.Duration(float64(gap) / w.load.Load().RateFactor)
		if !w.sleepUntil(ctx, timer, arrivalTime) {
			return
		}
		for _, call := range calls {
			sender, scheduledAt := users[call.User%len(users)], arrivalTime+call.Delay
			w.pendingCount.Add(1)
			if call.Delay == 0 {
				w.sendMutation(sender, call.Mutation, scheduledAt)
			} else {
				time.AfterFunc(scheduledAt-w.getTime(), func() { w.sendMutation(sender, call.Mutation, scheduledAt) })
			}
		}
	}
}

// sendMutation records a mutation and its answer. The caller has counted it in pendingCount.
func (w *Worker) sendMutation(sender *user, mutation workload.Mutation, scheduledAt history.Time) {
	arguments := w.config.Fleet.GetMutationArguments(mutation)
	record := &history.Mutation{
		Mutation: mutation, ScheduledAt: scheduledAt, SentAt: w.getTime(), AnsweredAt: history.Never, Reply: "no answer",
	}
	log := w.districts[int(mutation.District)]
	log.mutex.Lock()
	log.Mutations = append(log.Mutations, record)
	log.mutex.Unlock()
	sender.mutator.Mutate(w.mutationCtx, mutation.Kind.GetFunction(), arguments, func(answer target.Answer) {
		if w.recordAnswer(record, answer); answer.RequestID != "" {
			w.mutex.Lock()
			w.unknownOutcomes = append(w.unknownOutcomes, unknownOutcome{record, sender.mutator, answer.RequestID})
			w.mutex.Unlock()
		}
		if answer.Timestamp != 0 {
			w.commitCount.Add(1)
		}
		w.pendingCount.Add(-1)
	})
}

func (w *Worker) recordAnswer(record *history.Mutation, answer target.Answer) {
	answeredAt, log := w.getTime(), w.districts[int(record.District)]
	log.mutex.Lock()
	defer log.mutex.Unlock()
	if !log.isFrozen {
		record.AnsweredAt, record.Outcome, record.Timestamp, record.Reply = answeredAt, answer.Outcome, answer.Timestamp, answer.Reply
	}
}

// runChurn replaces subscriptions. Picking one uniformly at the events of a Poisson process gives each
// an exponential lifetime.
func (w *Worker) runChurn(ctx context.Context, district int, subscriptions []*subscription) {
	random := rand.New(rand.NewPCG(w.config.Fleet.Seed, uint64(district)))
	meanGap := float64(workload.MeanSubscriptionLifetime) / float64(len(subscriptions))
	timer := time.NewTimer(0)
	for at := w.getTime(); ; {
		gap, load := random.ExpFloat64()*meanGap, w.load.Load()
		if !load.HasNominalChurn {
			gap /= load.RateFactor
		}
		at += time.Duration(gap)
		if !w.sleepUntil(ctx, timer, at) {
			return
		}
		slot := &subscriptions[random.IntN(len(subscriptions))]
		previous := *slot
		previous.close(!w.config.HasInexactLabels)
		*slot = previous.user.subscribe(w.config.Fleet.PickReplacement(random, previous.record.Query, previous.user.identity), nil)
	}
}
