package scenario

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/readset/readset/internal/tools/bench/checker"
	"github.com/readset/readset/internal/tools/bench/generator"
)

const (
	// The search for the capacity multiplies the load by capacityStepFactor after each capacityStepTime.
	capacityStepFactor = 1.25
	capacityStepTime   = 3 * time.Second
	// capacityHoldTime covers a collection of each server, and the pushes that commits can run ahead of for some seconds.
	capacityHoldTime = 12 * time.Second
	// maxCapacityStepCount ends a search in which the generator, and not the cluster, is the limit.
	maxCapacityStepCount = 25
	// minLowestSecondFraction is the share of the capacity, or of a lower offered load, that each second must commit.
	minLowestSecondFraction = 0.35
	backlogPollInterval     = 200 * time.Millisecond
)

// setCommitRate offers rate commits a second, beside the churn of the run's scale.
func (r *run) setCommitRate(ctx context.Context, rate float64) error {
	return r.pool.SetLoad(ctx, generator.Load{RateFactor: rate / r.getCommitRate(), HasNominalChurn: true})
}

// measureCapacity raises the load in steps until the mutations of a second are pending. It then offers the highest rate of two
// successive steps for capacityHoldTime, and returns the commits per second of that time. It leaves the cluster without a backlog.
func (r *run) measureCapacity(ctx context.Context) (capacity float64, err error) {
	r.Logger.Info("find the capacity")
	_, err = r.measurePeriod(ctx, func(window *checker.Window) error {
		window.AllowsLateUpdates = true
		samples, err := r.raiseLoadUntilBacklog(ctx)
		if err != nil {
			return err
		}
		peakRate := findPeakRate(samples)
		if err := errors.Join(r.drainBacklog(ctx, peakRate), r.setCommitRate(ctx, peakRate)); err != nil {
			return err
		}
		held, err := r.measureSteadyPeriod(ctx, capacityHoldTime)
		if err != nil {
			return err
		}
		capacity = held.getCommitRate()
		return r.drainBacklog(ctx, capacity)
	})
	return capacity, err
}

// drainBacklog offers overloadWarmupFactor times capacity from now on.
func (r *run) drainBacklog(ctx context.Context, capacity float64) error {
	rate := overloadWarmupFactor * capacity
	return errors.Join(r.setCommitRate(ctx, rate), r.waitForBacklog(ctx, rate))
}

func (p period) getCommitRate() float64 {
	return divide(p.end.totals.CommittedMutations-p.start.totals.CommittedMutations, p.getSeconds())
}

// raiseLoadUntilBacklog returns the totals before the first step and after each.
func (r *run) raiseLoadUntilBacklog(ctx context.Context) (samples []snapshot, err error) {
	for rate := r.getCommitRate() / capacityStepFactor; len(samples) <= maxCapacityStepCount; rate *= capacityStepFactor {
		totals, err := r.pool.ReadTotals(ctx)
		if err != nil {
			return nil, err
		}
		samples = append(samples, snapshot{at: r.pool.GetTime(), totals: totals})
		if len(samples) > 2 && float64(totals.PendingMutations) > rate*OverloadedLatency.Seconds() {
			return samples, nil
		}
		if err := r.setCommitRate(ctx, rate*capacityStepFactor); err != nil {
			return nil, err
		}
		if err := sleep(ctx, capacityStepTime); err != nil {
			return nil, err
		}
	}
	return nil, fmt.Errorf("the generator cannot overload the cluster in %d steps; give the cluster fewer cores with --server-cpus", maxCapacityStepCount)
}

func findPeakRate(samples []snapshot) (rate float64) {
	for index, end := range samples[2:] {
		rate = max(rate, period{start: samples[index], end: end}.getCommitRate())
	}
	return rate
}

// waitForBacklog returns once no more mutations are pending than rate offers in NormalLatency.
func (r *run) waitForBacklog(ctx context.Context, rate float64) error {
	for deadline := time.Now().Add(recoveryTimeout); ; {
		totals, err := r.pool.ReadTotals(ctx)
		if err != nil || float64(totals.PendingMutations) <= rate*NormalLatency.Seconds() {
			return err
		}
		if time.Now().After(deadline) {
			return fmt.Errorf("%d mutations are still pending after %s at %.0f commits/s", totals.PendingMutations, recoveryTimeout, rate)
		}
		if err := sleep(ctx, backlogPollInterval); err != nil {
			return err
		}
	}
}

// listWholeSeconds returns the seconds that lie within p. It includes those in which nothing happened.
func (r *run) listWholeSeconds(findings *checker.Findings, p period) []Second {
	first, end := int((p.start.at+time.Second-1)/time.Second), int(p.end.at/time.Second)
	seconds := make([]Second, max(0, end-first))
	copy(seconds, r.makeTimeline(findings, time.Duration(first)*time.Second, p.end.at))
	return seconds
}

// findLowestGoodput returns fallback if timeline is empty.
func findLowestGoodput(timeline []Second, fallback float64) float64 {
	for index, second := range timeline {
		if index == 0 || float64(second.Goodput) < fallback {
			fallback = float64(second.Goodput)
		}
	}
	return fallback
}

func (v *Verdict) requireShareOfCapacity(name string, fraction, bound float64) {
	if fraction < bound {
		v.MissedBounds = append(v.MissedBounds, fmt.Sprintf("%s is %.2f of the capacity; the bound is %.2f", name, fraction, bound))
	}
}

func (v *Verdict) requireNoDeparture(prefix string, figures Figures) {
	if figures.DepartureCount > 0 {
		v.MissedBounds = append(v.MissedBounds, fmt.Sprintf("%sclients left a working server %d times; the bound is 0", prefix, figures.DepartureCount))
	}
}
