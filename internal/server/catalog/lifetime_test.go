package catalog_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset"
	"github.com/readset/readset/internal/base/host"
	"github.com/readset/readset/internal/cluster/clusterversion"
	"github.com/readset/readset/internal/cluster/kv/kvtest"
	"github.com/readset/readset/internal/server/catalog"
	"github.com/readset/readset/internal/server/catalog/catalogtest"
)

type offer struct {
	ID        int      `json:"id"`
	Code      int      `json:"code"`
	Seat      *int     `json:"seat,omitzero"`
	Tags      []string `json:"tags"`
	SentAt    *int64   `json:"sentAt"`
	Latitude  *float64 `json:"latitude,omitzero"`
	Longitude *float64 `json:"longitude,omitzero"`
}

// loadOfferApp takes a bundle of the form "LIFETIME [INDEX FIELD]". The index is unique.
func loadOfferApp(bundle []byte) (catalog.Code, error) {
	app, words := readset.NewApp(), strings.Fields(string(bundle))
	app.Version = string(bundle)
	offers := readset.NewTable[offer](app, "offers", "id")
	if lifetime, err := time.ParseDuration(words[0]); err == nil {
		offers.ExpireAfter("sentAt", lifetime)
	}
	selections := []func(readset.Context) readset.Selection[offer]{
		offers.Query, offers.NewUniqueIndex("by_code", "code").Query,
	}
	byTag := offers.NewIndex("by_tag", "tags")
	byWord, byPosition := offers.NewSearchIndex("by_word", "tags"), offers.NewGeoIndex("by_position", "latitude", "longitude")
	selections = append(selections,
		func(ctx readset.Context) readset.Selection[offer] { return byTag.Query(ctx).Contains("a") },
		func(ctx readset.Context) readset.Selection[offer] { return byWord.Search(ctx, "a") },
		func(ctx readset.Context) readset.Selection[offer] { return byPosition.Near(ctx, readset.Point{}) },
	)
	for _, field := range words[1:] {
		selections = append(selections, offers.NewUniqueIndex("added", field).Query)
	}
	// countRows fails unless all indexes have equally many rows.
	countRows := func(ctx readset.Context) (count int, _ error) {
		for index, selectRows := range selections {
			rows, err := selectRows(ctx).Collect()
			if err != nil || index > 0 && len(rows) != count {
				return 0, errors.Join(err, fmt.Errorf("index %d has %d rows, and the table %d", index, len(rows), count))
			}
			count = len(rows)
		}
		return count, nil
	}
	readset.Query(app, "offers:count", func(ctx *readset.QueryContext, _ struct{}) (int, error) { return countRows(ctx) })
	readset.Mutation(app, "offers:put", func(ctx *readset.MutationContext, arguments struct{ Rows []offer }) (int, error) {
		for _, row := range arguments.Rows {
			row.Latitude, row.Longitude = new(1+float64(row.ID)/1000), new(1.0)
			if err := offers.Put(ctx, &row); err != nil {
				return 0, err
			}
		}
		return countRows(ctx)
	})
	readset.Mutation(app, "offers:insertUnchecked", func(ctx *readset.MutationContext, row offer) (bool, error) {
		row.Latitude, row.Longitude = new(1.0), new(1.0)
		return true, offers.Insert(ctx, &row)
	})
	readset.Mutation(app, "offers:remove", func(ctx *readset.MutationContext, arguments struct{ ID int }) (bool, error) {
		return true, offers.Delete(ctx, arguments.ID)
	})
	return app.Build()
}

// shiftedHost has a time of day that a test can move.
type shiftedHost struct {
	host.Host
	offset atomic.Int64
}

func (h *shiftedHost) WallClock() time.Time { return time.Now().Add(time.Duration(h.offset.Load())) }

type offerCluster struct {
	*testing.T
	*catalogtest.Node
	clock *shiftedHost
	store *kvtest.Store
}

func startOfferCluster(t *testing.T, bundle string) *offerCluster {
	t.Parallel()
	return newOfferCluster(t, bundle)
}

func newOfferCluster(t *testing.T, bundle string) *offerCluster {
	return newOfferClusterAtVersion(t, bundle, clusterversion.Latest)
}

func newOfferClusterAtVersion(t *testing.T, bundle string, version clusterversion.Version) *offerCluster {
	c := &offerCluster{T: t, clock: &shiftedHost{Host: host.NewSystem()}}
	c.store = newAuditedStore(t, c.clock)
	c.store.SetClusterVersion(version)
	c.Node = catalogtest.Start(t, catalog.Config{Store: c.store, LoadBundle: loadOfferApp})
	require.NoError(t, c.deploy(bundle, false))
	return c
}

func (c *offerCluster) deploy(bundle string, allowsBreakingChanges bool) error {
	_, err := c.Deploy(c.Context(), []byte(bundle), catalog.DeployOptions{AllowsBreakingChanges: allowsBreakingChanges})
	return err
}

func (c *offerCluster) advanceClock(duration time.Duration) { c.clock.offset.Add(int64(duration)) }

// maxPutRowCount keeps a mutation within its time limit under the race detector.
const maxPutRowCount = 250

// putOffers writes count rows from firstID on, and returns the number of rows that the mutation then sees.
func (c *offerCluster) putOffers(firstID, firstCode, count int, age time.Duration) (string, error) {
	rows, sentAt := make([]string, count), c.clock.WallClock().Add(-age).UnixMilli()
	for index := range rows {
		rows[index] = fmt.Sprintf(`{"id":%d,"code":%d,"tags":["a","b"],"sentAt":%d}`, firstID+index, firstCode+index, sentAt)
	}
	return c.Call("offers:put", `{"Rows":[`+strings.Join(rows, ",")+`]}`)
}

func (c *offerCluster) mustPutOffers(firstID, count int, age time.Duration) string {
	var result string
	for offset := 0; offset < count; offset += maxPutRowCount {
		var err error
		result, err = c.putOffers(firstID+offset, firstID+offset, min(maxPutRowCount, count-offset), age)
		require.NoError(c.T, err)
	}
	return result
}

func (c *offerCluster) requireCount(expected int) {
	c.Helper()
	require.Equal(c.T, fmt.Sprint(expected), c.MustCall(c.T, "offers:count", "{}"))
}

func TestRowLeavesEveryIndexAtItsExpiry(t *testing.T) {
	c := startOfferCluster(t, "2h")
	c.MustCall(t, "offers:put", `{"Rows":[{"id":-1,"code":-1,"tags":["a"],"sentAt":null}]}`)
	require.Equal(t, "601", c.mustPutOffers(0, 600, time.Hour))
	require.Equal(t, "601", c.mustPutOffers(0, 1, 0), "only the expiry changes")
	require.Equal(t, "600", c.mustPutOffers(1, 1, 3*time.Hour), "a mutation does not see the expired row that it wrote")
	_, err := c.putOffers(1000, 2, 1, 0)
	require.ErrorContains(t, err, "duplicate in unique index")
	c.requireCount(600)

	c.advanceClock(90 * time.Minute)
	c.requireCount(2)
	_, err = c.putOffers(1000, 0, 1, 0)
	require.ErrorContains(t, err, "duplicate in unique index", "the entry has the later expiry of its row")
	result, err := c.putOffers(1000, 2, 1, 0)
	require.NoError(t, err)
	require.Equal(t, "3", result)
	c.advanceClock(1000 * time.Hour)
	c.requireCount(1)
}

func TestShorterLifetimeIsBreakingAndCountsItsRows(t *testing.T) {
	c := startOfferCluster(t, "never")
	c.mustPutOffers(0, 2500, 3*time.Hour)
	c.mustPutOffers(2500, 7, 90*time.Minute)
	c.mustPutOffers(2600, 3, 0)
	require.ErrorContains(t, c.deploy("2h", false), "~ table offers: rows expire 2h0m0s after sentAt, which removes 2,500 rows now, of 2,510")
	require.ErrorContains(t, c.deploy("2h sentAt", true), "duplicate in unique index")
	c.requireCount(2510)
	require.NoError(t, c.deploy("2h", true))
	c.requireCount(10)
	require.ErrorContains(t, c.deploy("1h", false), "removes 7 rows now, of 10")
	require.NoError(t, c.deploy("1h id", true))
	c.requireCount(3)
	c.advanceClock(time.Hour)
	c.requireCount(0)
}

func TestEditThatKeepsRowsIsRefusedOnlyIfItRemovesSome(t *testing.T) {
	c := startOfferCluster(t, "30h")
	c.mustPutOffers(0, 5, 4*time.Hour)
	options := catalog.DeployOptions{AllowsBreakingChanges: true, KeepsRows: true}
	_, err := c.Deploy(t.Context(), []byte("3h"), options)
	require.ErrorContains(t, err, "which removes 5 rows now, of 5")
	_, err = c.Deploy(t.Context(), []byte("5h"), options)
	require.NoError(t, err)
	c.requireCount(5)
}

func TestRepeatedDeployWaitsForTheShorterLifetime(t *testing.T) {
	c := startOfferCluster(t, "never")
	c.mustPutOffers(0, 2500, 3*time.Hour)
	c.Close() // or its maintenance might do the whole rewrite, of which Deploy would report nothing
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	_, err := c.Deploy(ctx, []byte("2h"), catalog.DeployOptions{AllowsBreakingChanges: true, Report: func(progress catalog.Progress) {
		if progress.IsRewrite {
			cancel()
		}
	}})
	require.ErrorIs(t, err, context.Canceled)
	require.NoError(t, c.deploy("2h", false))
	c.requireCount(0)
}

func TestLongerLifetimeKeepsLiveRowsAndRevivesNone(t *testing.T) {
	c := startOfferCluster(t, "1h")
	c.mustPutOffers(0, 5, 59*time.Minute)
	c.mustPutOffers(5, 2500, 0)
	c.advanceClock(30 * time.Minute)
	require.NoError(t, c.deploy("3h id", false))
	c.advanceClock(2 * time.Hour)
	c.requireCount(2500)
	require.NoError(t, c.deploy("never id", false))
	c.advanceClock(1000 * time.Hour)
	c.requireCount(2500)
}

func TestBackfillEndsAfterTheRowsThatItSkipsHaveExpired(t *testing.T) {
	c := startOfferCluster(t, "1h")
	c.mustPutOffers(0, 10, 0)
	c.advanceClock(time.Hour - 1500*time.Millisecond)
	require.NoError(t, c.deploy("1h id", false))
	c.requireCount(0)
}

func TestInvalidLifetimesAreRefused(t *testing.T) {
	for expected, declare := range map[string]func(*readset.Table[offer]){
		`no top-level field "due"`:      func(offers *readset.Table[offer]) { offers.ExpireAfter("due", time.Hour) },
		`field "tags" must be a number`: func(offers *readset.Table[offer]) { offers.ExpireAfter("tags", time.Hour) },
		"must be from 0 to 100 years":   func(offers *readset.Table[offer]) { offers.ExpireAfter("sentAt", -time.Hour) },
		"cannot count rows that expire": func(offers *readset.Table[offer]) { offers.ExpireAfter("sentAt", 0).NewAggregateIndex("total", nil) },
	} {
		app := readset.NewApp()
		declare(readset.NewTable[offer](app, "offers", "id"))
		_, err := app.Build()
		require.ErrorContains(t, err, expected)
	}
}
