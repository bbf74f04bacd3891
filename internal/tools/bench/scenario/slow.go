package scenario

import (
	"context"
	"errors"
	"net/netip"
	"slices"
	"time"

	"github.com/readset/readset/internal/tools/bench/checker"
	"github.com/readset/readset/internal/tools/bench/target"
	"github.com/readset/readset/internal/tools/bench/testbed"
)

const (
	// minSlowFaultDuration lets a backlog grow beyond every bound, and outlasts the first returns of clients.
	minSlowFaultDuration = 30 * time.Second
	// slowNodeBound is how long pushes may be late, once, while the cluster works around a slow node.
	slowNodeBound = 5 * time.Second

	maxReconnectsPerClientHour = 0.5
)

// mobileLink has a round trip of 120 ms, and up to 200 ms more.
var mobileLink = testbed.LinkConditions{Delay: 60 * time.Millisecond, Jitter: 100 * time.Millisecond, LossFraction: 0.02}

// SlowOptions sets the severity of the faults that slow a node.
type SlowOptions struct {
	CPUFraction       float64 // of what the node used before
	MegabitsPerSecond float64
	LossFraction      float64
}

func (o SlowOptions) validate() error {
	if !(o.CPUFraction > 0 && o.MegabitsPerSecond > 0 && o.LossFraction > 0 && o.LossFraction <= 1) {
		return errors.New("--slow-cpu and --slow-link must be positive, and --packet-loss must be in (0, 1]")
	}
	return nil
}

func (i *injection) getSlowFaultDuration() time.Duration {
	return max(i.options.FaultDuration, minSlowFaultDuration)
}

func newCPUThrottler(pick picker) func(*injection, context.Context) error {
	return func(i *injection, ctx context.Context) error {
		node := pick(i)
		before, beforeErr := node.ReadCPUTime()
		sleepErr := sleep(ctx, time.Second)
		after, afterErr := node.ReadCPUTime()
		if err := errors.Join(beforeErr, sleepErr, afterErr); err != nil {
			return err
		}
		usedCores := (after - before).Seconds()
		i.addDetail("from %.2f to %.2f cores", usedCores, usedCores*i.options.Slow.CPUFraction)
		ctx, cancel := context.WithTimeout(ctx, i.getSlowFaultDuration())
		defer cancel()
		return node.ThrottleCPU(ctx, usedCores*i.options.Slow.CPUFraction)
	}
}

func newLinkThrottler(pick picker, peers netip.Prefix) func(*injection, context.Context) error {
	return func(i *injection, ctx context.Context) error {
		hosts := pick(i).GetHosts()
		i.addDetail("%g Mbit/s", i.options.Slow.MegabitsPerSecond)
		return i.impairTemporarily(ctx, hosts, peers, testbed.LinkConditions{BitsPerSecond: 1e6 * i.options.Slow.MegabitsPerSecond})
	}
}

// throttlePair slows the link between a server and one storage node, which carries only a part of that server's traffic.
func (i *injection) throttlePair(ctx context.Context) error {
	storageHosts, serverHosts, megabitsPerSecond := i.pickStorageNode().GetHosts(), i.pickServer().GetHosts(), i.options.Slow.MegabitsPerSecond/32
	i.addDetail("%g Mbit/s", megabitsPerSecond)
	return i.impairTemporarily(ctx, serverHosts, storageHosts, testbed.LinkConditions{BitsPerSecond: 1e6 * megabitsPerSecond})
}

func newPacketDropper(pick picker, peers netip.Prefix) func(*injection, context.Context) error {
	return func(i *injection, ctx context.Context) error {
		hosts := pick(i).GetHosts()
		i.addDetail("%g%% of packets", 100*i.options.Slow.LossFraction)
		return i.impairTemporarily(ctx, hosts, peers, testbed.LinkConditions{LossFraction: i.options.Slow.LossFraction})
	}
}

// impairClients puts every client on mobileLink.
func (i *injection) impairClients(ctx context.Context) error {
	return i.impairTemporarily(ctx, target.ClientHosts, testbed.AnyPeer, mobileLink)
}

func (i *injection) impairTemporarily(ctx context.Context, hosts, peers netip.Prefix, conditions testbed.LinkConditions) error {
	restore, err := testbed.ImpairLinks(ctx, hosts, peers, conditions)
	if err != nil {
		return err
	}
	return errors.Join(sleep(ctx, i.getSlowFaultDuration()), restore())
}

// evaluateSlowFault adds the figures and bounds of the faults of this file.
func (i *injection) evaluateSlowFault(findings *checker.Findings, name string, result *FaultReport, verdict *Verdict) {
	if i.fault.slowsNode {
		result.LaterMaxPushDelay = findLaterMaxPushDelay(i.makeTimeline(findings, i.whole.start.at, i.whole.end.at))
		verdict.requireAtMost(name+"worst push delay", result.PushDelay.Max, slowNodeBound)
		verdict.requireAtMost(name+"worst push delay after the first late period", result.LaterMaxPushDelay, checker.MaxPushDelay)
	}
	if i.fault.slowsClients {
		result.ReconnectsPerClientHour = divide(result.ReconnectCount, float64(i.setup.SocketCount)*i.getSlowFaultDuration().Hours())
		if i.addDetail("%.2f reconnects per client and hour", result.ReconnectsPerClientHour); result.ReconnectsPerClientHour > maxReconnectsPerClientHour {
			i.missedBounds = append(i.missedBounds, i.detail+"; the bound is 0.5")
		}
		result.Detail = i.detail
	}
}

// findLaterMaxPushDelay leaves out the slowNodeBound from the first second with a late push.
func findLaterMaxPushDelay(timeline []Second) (worst Milliseconds) {
	firstLate := slices.IndexFunc(timeline, func(second Second) bool { return time.Duration(second.MaxPushDelay) > checker.MaxPushDelay })
	for index, second := range timeline {
		if firstLate < 0 || index >= firstLate+int(slowNodeBound.Seconds()) {
			worst = max(worst, second.MaxPushDelay)
		}
	}
	return worst
}
