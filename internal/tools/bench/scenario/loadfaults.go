package scenario

import (
	"context"
	"errors"
	"time"

	"github.com/readset/readset/internal/tools/bench/checker"
	"github.com/readset/readset/internal/tools/bench/generator"
)

const (
	// overloadRecoveryPeriod is the time after the backlog of an overload within which latency must be normal again.
	overloadRecoveryPeriod = 10 * time.Second
	// A busy cluster gets busyLoadFactor times its capacity, and must have normal latency within busyRecoveryBound of a fault's end.
	busyLoadFactor    = 0.7
	busyRecoveryBound = 30 * time.Second
)

type injector func(*injection, context.Context) error

// loadPeriods are the parts of a fault under a load near or above the capacity. Those that the fault lacks are nil.
type loadPeriods struct {
	overload, afterOverload *period
	beforeFault, afterFault *period // of a busy cluster
}

func newLoadFault(name string, perform injector, endsSockets bool) fault {
	return fault{name: name, perform: perform, allowsLateUpdates: true, needsCapacity: true, addsFault: true, endsSockets: endsSockets, isOptional: true}
}

func (i *injection) resetSockets(ctx context.Context) error { return i.pool.ResetSockets(ctx) }

// newOverloadInjector returns an overload of at least twice the fault's duration, in the middle of which it calls
// injectOther, unless that is nil. Users retry until it ends, and then give up the mutations that are still refused.
func newOverloadInjector(injectOther injector) injector {
	return func(i *injection, ctx context.Context) error {
		overload, err := i.measurePeriod(ctx, func(*checker.Window) error {
			err := errors.Join(i.setCommitRate(ctx, i.options.OverloadFactor*i.capacity), i.waitFaultDuration(ctx))
			endTime := time.Now().Add(i.options.FaultDuration)
			if err == nil && injectOther != nil {
				err = injectOther(i, ctx)
			}
			return errors.Join(err, sleep(ctx, time.Until(endTime)))
		})
		i.addDetail("%g times the capacity of %.0f commits/s", i.options.OverloadFactor, i.capacity)
		err = errors.Join(err, i.pool.SetLoad(ctx, generator.Load{RateFactor: 1, GivesUpWhenRefused: true}),
			i.timeRecovery(func() error { return i.waitForBacklog(ctx, i.getCommitRate()) }),
			i.pool.SetLoad(ctx, generator.Load{RateFactor: 1}), sleep(ctx, overloadRecoveryPeriod))
		if err != nil {
			return err
		}
		afterOverload, err := i.measureSteadyPeriod(ctx, steadyDuration)
		i.overload, i.afterOverload = &overload, &afterOverload
		return err
	}
}

// newBusyInjector returns a fault that calls injectOther at busyLoadFactor times the capacity.
func newBusyInjector(injectOther injector) injector {
	return func(i *injection, ctx context.Context) error {
		rate := busyLoadFactor * i.capacity
		i.addDetail("at %.0f of %.0f commits/s", rate, i.capacity)
		if err := errors.Join(i.setCommitRate(ctx, rate), sleep(ctx, transitionPeriod)); err != nil {
			return err
		}
		before, err := i.measureSteadyPeriod(ctx, steadyDuration)
		if err := errors.Join(err, injectOther(i, ctx)); err != nil {
			return err
		}
		after, err := i.measureSteadyPeriod(ctx, busyRecoveryBound+(normalSecondCount+1)*time.Second)
		i.beforeFault, i.afterFault = &before, &after
		return errors.Join(err, i.pool.SetLoad(ctx, generator.Load{RateFactor: 1}), i.waitForBacklog(ctx, i.getCommitRate()))
	}
}

// evaluateLoad applies the bounds of loadPeriods.
func (i *injection) evaluateLoad(findings *checker.Findings, name string, result *FaultReport, verdict *Verdict) {
	if i.overload != nil {
		figures := i.overload.makeFigures(findings)
		result.Overload = &figures
		if figures.RefusalCount == 0 {
			i.missedBounds = append(i.missedBounds, "no mutation was refused, so there was no overload")
		}
		if !i.fault.endsSockets {
			verdict.requireNoDeparture(name, figures)
		}
		if !i.fault.addsFault {
			lowestGoodput := findLowestGoodput(i.listWholeSeconds(findings, *i.overload), figures.GoodputPerSecond)
			verdict.requireShareOfCapacity(name+"the lowest second", divide(lowestGoodput, i.capacity), minLowestSecondFraction)
			verdict.requireAtMost(name+"push delay p99", figures.PushDelay.P99, checker.MaxPushDelay)
		}
		verdict.requireAtMost(name+"p99 delivery 10 s after its backlog", i.afterOverload.makeFigures(findings).Delivery.P99, NormalLatency)
	}
	if i.afterFault != nil {
		// Near the capacity, the steady latency may be above NormalLatency.
		normalLatency := min(max(NormalLatency, 2*time.Duration(i.beforeFault.makeFigures(findings).Delivery.P99)), OverloadedLatency)
		result.TimeToNormal = findTimeToNormal(i.listWholeSeconds(findings, *i.afterFault), normalLatency)
		verdict.requireAtMost(name+"time to normal latency", result.TimeToNormal, busyRecoveryBound)
	}
}
