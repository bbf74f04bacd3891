package actionload

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/readset/readset/internal/tools/bench/itemapp"
	"github.com/readset/readset/internal/tools/bench/neighbor"
	"github.com/readset/readset/internal/tools/bench/testbed"
)

// refusedInterval is the distance between the claims that throw.
const refusedInterval = 11

// RunThroughFaults commits claimCount claims, and one that throws after every ten. Meanwhile it kills and restarts each
// of servers, and then pauses each for pauseDuration. The service takes up to 200 ms, and refuses 5% of the requests.
func RunThroughFaults(ctx context.Context, cluster neighbor.Cluster, servers []*testbed.Node, claimCount int, pauseDuration time.Duration) (Delivery, error) {
	const faultGap = time.Second
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	s, err := openSession(ctx, cluster, func(id string, requestCount int, done <-chan struct{}) int {
		if strings.HasSuffix(id, "/0000000000") && requestCount == 1 {
			<-done // so at least one action is interrupted after its effect
			return http.StatusOK
		}
		if time.Sleep(rand.N(200 * time.Millisecond)); rand.N(20) == 0 {
			return http.StatusServiceUnavailable
		}
		return http.StatusOK
	})
	if err == nil {
		err = s.claim(ctx, 0, 1, false)
	}
	if err == nil {
		err = waitUntil(ctx, "the first action has started", func() bool { return s.service.countMessages() > 0 })
	}
	if err != nil {
		return Delivery{}, err
	}
	tasks, taskContext := errgroup.WithContext(ctx)
	tasks.Go(func() error {
		for _, server := range servers {
			time.Sleep(faultGap)
			server.Kill()
			if err := testbed.StartNodes(taskContext, server); err != nil {
				return err
			}
		}
		for _, server := range servers {
			time.Sleep(faultGap)
			server.Pause()
			time.Sleep(pauseDuration)
			server.Resume()
		}
		return nil
	})
	interval := time.Duration(len(servers)) * (3*faultGap + pauseDuration) / time.Duration(claimCount)
	committedCount, refusedCount := 1, 0
	for rank, startTime := 1, time.Now(); committedCount < claimCount && taskContext.Err() == nil; rank++ {
		time.Sleep(time.Until(startTime.Add(time.Duration(committedCount) * interval)))
		fails := rank%refusedInterval == 0
		if fails {
			refusedCount++
		} else {
			committedCount++
		}
		tasks.Go(func() error { return s.claim(taskContext, rank, 1, fails) })
	}
	if err := tasks.Wait(); err != nil {
		return Delivery{}, err
	}
	if err := s.waitForJobs(ctx, 0); err != nil {
		return Delivery{}, err
	}
	delivery, err := s.check(ctx, committedCount)
	delivery.RefusedCount = refusedCount
	return delivery, err
}

// StartHanging returns once actionCount scheduled actions wait for a service that does not answer. finish lets it answer.
func StartHanging(ctx context.Context, cluster neighbor.Cluster, actionCount int) (finish func() (Delivery, error), _ error) {
	released := make(chan struct{})
	s, err := openSession(ctx, cluster, func(_ string, _ int, done <-chan struct{}) int {
		select {
		case <-released:
			return http.StatusOK
		case <-done:
			return http.StatusGatewayTimeout
		}
	})
	if err == nil {
		err = s.claimInBatches(ctx, actionCount)
	}
	if err == nil {
		err = waitUntil(ctx, "all actions have started", func() bool { return s.service.countMessages() == actionCount })
	}
	return func() (Delivery, error) {
		close(released)
		if err := s.waitForJobs(ctx, actionCount); err != nil {
			return Delivery{}, err
		}
		return s.check(ctx, actionCount)
	}, err
}

func answerAtOnce(string, int, <-chan struct{}) int { return http.StatusOK }

// MeasureScheduled returns the rate at which actionCount jobs are scheduled, post a message, store its answer and end.
func MeasureScheduled(ctx context.Context, cluster neighbor.Cluster, actionCount int) (perSecond float64, _ Delivery, _ error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	startTime := time.Now()
	s, err := openSession(ctx, cluster, answerAtOnce)
	if err == nil {
		err = s.claimInBatches(ctx, actionCount)
	}
	if err == nil {
		err = s.waitForJobs(ctx, actionCount)
	}
	if err != nil {
		return 0, Delivery{}, err
	}
	perSecond = float64(actionCount) / time.Since(startTime).Seconds()
	delivery, err := s.check(ctx, actionCount)
	return perSecond, delivery, err
}

// MeasureCalled returns the rate at which one client's server completes actionCount calls of an action that posts a message.
func MeasureCalled(ctx context.Context, cluster neighbor.Cluster, actionCount int) (perSecond float64, _ error) {
	const concurrency = 64
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	s, err := openSession(ctx, cluster, answerAtOnce)
	if err != nil {
		return 0, err
	}
	var startedCount atomic.Int64
	calls, ctx := errgroup.WithContext(ctx)
	startTime := time.Now()
	for range concurrency {
		calls.Go(func() (err error) {
			for err == nil && startedCount.Add(1) <= int64(actionCount) {
				_, err = s.client.RunAction(ctx, cluster.Language+"Actions:post", itemapp.Message{ID: "call", URL: s.service.url})
			}
			return err
		})
	}
	if err := calls.Wait(); err != nil {
		return 0, err
	}
	perSecond = float64(actionCount) / time.Since(startTime).Seconds()
	if requestCount := s.service.copyMessages()["call"].requestCount; requestCount != actionCount {
		return 0, fmt.Errorf("%w: %d calls made %d requests", neighbor.ErrWrongResult, actionCount, requestCount)
	}
	return perSecond, nil
}
