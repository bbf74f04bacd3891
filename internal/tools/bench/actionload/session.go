// Package actionload runs the actions of itemapp against a mock service, and checks what that service and the table receive.
package actionload

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/readset/readset/client"
	"github.com/readset/readset/internal/server/job"
	"github.com/readset/readset/internal/tools/bench/itemapp"
	"github.com/readset/readset/internal/tools/bench/neighbor"
	"github.com/readset/readset/internal/tools/bench/workload"
)

const (
	pollInterval = 50 * time.Millisecond
	// settleTimeout covers the longest lease, and the retries after it.
	settleTimeout = 2 * time.Minute
	batchSize     = 100
)

// Delivery is the result of a check of the scheduled actions.
type Delivery struct {
	CommittedCount int `json:"committedCount"` // claims
	RefusedCount   int `json:"refusedCount"`   // claims whose mutation threw
	RequestCount   int `json:"requestCount"`
	// RepeatedCount counts the claims that the service has accepted more than once, which only a fault causes.
	RepeatedCount int `json:"repeatedCount"`
	// Violations has a line for each claim with another outcome than the promised one.
	Violations []string `json:"violations,omitempty"`
}

// session is one mock service, and one group of rows.
type session struct {
	neighbor.Cluster
	service *mockService
	client  *client.Client
	items   itemapp.Range
}

// openSession returns a session that lasts until ctx ends.
func openSession(ctx context.Context, cluster neighbor.Cluster, decide decideStatus) (s *session, err error) {
	s = &session{Cluster: cluster, items: itemapp.Range{Group: rand.Text()[:6]}}
	if s.service, err = startService(decide); err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { _ = s.service.server.Close() })
	s.client, err = client.New(client.Options{URLs: cluster.URLs, GetToken: func(context.Context) (string, error) {
		return cluster.Credentials.SignToken(workload.Identity{Subject: "actions-" + s.items.Group})
	}})
	if err == nil {
		context.AfterFunc(ctx, s.client.Close)
	}
	return s, err
}

// claim returns nil if the mutation has the expected outcome.
func (s *session) claim(ctx context.Context, start, count int, fails bool) error {
	_, err := s.client.Mutate(ctx, s.Language+"Actions:claim", itemapp.Claims{Items: s.items.Slice(start, count), URL: s.service.url, Fails: fails})
	if thrown, isThrown := errors.AsType[*client.Error](err); fails && isThrown && thrown.Message == "refused" {
		return nil
	} else if fails && err == nil {
		return errors.New("a claim that throws has committed")
	}
	return err
}

func (s *session) claimInBatches(ctx context.Context, count int) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(4)
	for start := 0; start < count; start += batchSize {
		group.Go(func() error { return s.claim(ctx, start, min(batchSize, count-start), false) })
	}
	return group.Wait()
}

func waitUntil(ctx context.Context, description string, isDone func() bool) error {
	for deadline := time.Now().Add(settleTimeout); !isDone(); time.Sleep(pollInterval) {
		if ctx.Err() != nil {
			return context.Cause(ctx)
		} else if time.Now().After(deadline) {
			return fmt.Errorf("waited %v until %s", settleTimeout, description)
		}
	}
	return nil
}

// hasNoJobs reports false while the list is unavailable.
func (s *session) hasNoJobs(ctx context.Context) bool {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, s.URLs[0]+job.ListPath, nil)
	if err != nil {
		return false
	}
	request.Header.Set("Authorization", "Bearer "+s.Credentials.AdminToken)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return false
	}
	defer response.Body.Close()
	start, _ := io.ReadAll(io.LimitReader(response.Body, 1)) // an empty list is one line break
	return response.StatusCode == http.StatusOK && string(start) == "\n"
}

func (s *session) waitForJobs(ctx context.Context, expectedMessageCount int) error {
	return waitUntil(ctx, "all jobs have ended", func() bool { return s.service.countMessages() >= expectedMessageCount && s.hasNoJobs(ctx) })
}

// check compares the rows with what the service has received. It requires that no job is left.
func (s *session) check(ctx context.Context, committedCount int) (Delivery, error) {
	var rows []itemapp.Item
	for {
		var page []itemapp.Item
		next := s.items.Slice(0, 5000)
		if len(rows) > 0 {
			next.Start = rows[len(rows)-1].Rank + 1
		}
		result, err := s.client.Query(ctx, s.Language+":list", next)
		if err == nil {
			err = json.Unmarshal(result.Value, &page)
		}
		if err != nil || len(page) == 0 {
			return compareRows(rows, s.service.copyMessages(), committedCount), err
		}
		rows = append(rows, page...)
	}
}

// compareRows consumes messages.
func compareRows(rows []itemapp.Item, messages map[string]message, committedCount int) Delivery {
	delivery := Delivery{CommittedCount: committedCount}
	report := func(format string, arguments ...any) {
		delivery.Violations = append(delivery.Violations, fmt.Sprintf(format, arguments...))
	}
	if len(rows) != committedCount {
		report("%d claims have committed, but the table has %d", committedCount, len(rows))
	}
	isUsedKey := map[string]bool{"": true}
	for _, row := range rows {
		received := messages[row.ID]
		delete(messages, row.ID)
		delivery.RequestCount += received.requestCount
		if received.successCount > 1 {
			delivery.RepeatedCount++
		}
		switch {
		case received.successCount == 0:
			report("%s: the service has accepted no request", row.ID)
		case received.hasOtherKey || isUsedKey[received.key]:
			report("%s: its requests lack an idempotency key of their own", row.ID)
		case row.Amount != 1 || row.Text != received.key:
			report("%s: the answer %q was stored %d times as %q", row.ID, received.key, row.Amount, row.Text)
		}
		isUsedKey[received.key] = true
	}
	for id := range messages {
		report("%s: the service got a request for a claim that did not commit", id)
	}
	return delivery
}
