package action_test

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset"
	"github.com/readset/readset/internal/base/host"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/kv/kvtest"
	"github.com/readset/readset/internal/server/jobstore"
	"github.com/readset/readset/internal/server/servertest"
)

// fixedClockHost has a time of day that stands still.
type fixedClockHost struct {
	host.Host
	now time.Time
}

func (h fixedClockHost) WallClock() time.Time { return h.now }

type dueTimeArguments struct {
	IsDelay bool  `json:"isDelay"`
	Millis  int64 `json:"millis"`
}

type jobScheduler interface {
	RunAt(time.Time, string, any) (string, error)
	RunAfter(time.Duration, string, any) (string, error)
}

func (a dueTimeArguments) scheduleJob(ctx jobScheduler) (string, error) {
	if a.IsDelay {
		return ctx.RunAfter(time.Duration(a.Millis)*time.Millisecond, "go:job", nil)
	}
	return ctx.RunAt(time.UnixMilli(a.Millis), "go:job", nil)
}

const dueTimeModule = `
	const args = { isDelay: v.boolean(), millis: v.number() };
	const handler = (ctx, { isDelay, millis }) => ctx.scheduler[isDelay ? "runAfter" : "runAt"](millis, "typescript:job");
	export const job = mutation(() => null), fromMutation = mutation({ args, handler }), fromAction = action({ args, handler });`

func startDueTimeServer(t *testing.T, store kv.Store, serverTime time.Time) *fixture {
	app := readset.NewApp()
	app.Version = "1"
	readset.Mutation(app, "go:job", func(*readset.MutationContext, struct{}) (any, error) { return true, nil })
	readset.Mutation(app, "go:fromMutation", func(ctx *readset.MutationContext, a dueTimeArguments) (string, error) { return a.scheduleJob(ctx) })
	readset.Action(app, "go:fromAction", func(ctx *readset.ActionContext, a dueTimeArguments) (string, error) { return a.scheduleJob(ctx) })
	config := servertest.NewConfig()
	config.Store, config.Host, config.RunsJobsOnDemand = store, fixedClockHost{host.NewSystem(), serverTime}, true
	var err error
	config.GoApp, err = app.Build()
	require.NoError(t, err)
	f := startServer(t, config)
	require.NoError(t, f.deployModule("typescript", dueTimeModule))
	return f
}

// pausedStore has issued no stamp for a while before estimatedTime.
type pausedStore struct {
	kv.Store
	estimatedTime time.Time
}

func (s pausedStore) EstimateTime() kv.Timestamp { return kv.Timestamp(s.estimatedTime.UnixMicro()) }

func TestOldSnapshotOnASlowServerMakesNoJobEarly(t *testing.T) {
	t.Parallel()
	for _, serverLag := range []time.Duration{3 * time.Second, time.Hour} {
		now := time.Now().Truncate(time.Millisecond)
		f := startDueTimeServer(t, pausedStore{kvtest.NewStore(fixedClockHost{host.NewSystem(), now.Add(-5 * time.Second)}), now}, now.Add(-serverLag))
		arguments := dueTimeArguments{IsDelay: true, Millis: 60_000}
		for _, module := range []string{"go", "typescript"} {
			result, err := f.admin.Mutate(t.Context(), module+":fromMutation", arguments)
			require.NoError(t, err)
			require.Equal(t, time.Minute, parseDueTime(t, result.Value).Sub(now))
			actionValue, err := f.admin.RunAction(t.Context(), module+":fromAction", arguments)
			require.NoError(t, err)
			require.Equal(t, time.Minute, parseDueTime(t, actionValue).Sub(now))
		}
	}
}

func TestWrongServerClockMakesNoJobEarlyAndMovesNoInstant(t *testing.T) {
	t.Parallel()
	// immediateDelay is that of a job which is due at once. It has the error of a clock that is nearly right.
	for clockError, immediateDelay := range map[time.Duration]time.Duration{-time.Hour: 0, -time.Millisecond: -time.Millisecond, 0: 0, time.Hour: 0} {
		now := time.Now().Truncate(time.Millisecond)
		store := kvtest.NewStore(fixedClockHost{host.NewSystem(), now})
		f := startDueTimeServer(t, store, now.Add(clockError))
		for arguments, expectedDelay := range map[dueTimeArguments]time.Duration{
			{IsDelay: true, Millis: 60_000}: time.Minute + max(0, clockError), {IsDelay: true}: immediateDelay,
			{Millis: now.UnixMilli() + 60_000}: time.Minute, {Millis: now.UnixMilli() - 60_000}: immediateDelay,
		} {
			for _, module := range []string{"go", "typescript"} {
				result, err := f.admin.Mutate(t.Context(), module+":fromMutation", arguments)
				require.NoError(t, err)
				actionValue, err := f.admin.RunAction(t.Context(), module+":fromAction", arguments)
				require.NoError(t, err)
				// Each stamp advances the database's time by a microsecond.
				tolerance := time.UnixMicro(int64(store.GetNewestStamp().Timestamp)).Sub(now)
				for kind, value := range map[string][]byte{"mutation": result.Value, "action": actionValue} {
					description := fmt.Sprintf("%s %s, clock error %v, %+v", module, kind, clockError, arguments)
					require.WithinRange(t, parseDueTime(t, value), now.Add(expectedDelay), now.Add(expectedDelay+tolerance), description)
				}
			}
		}
	}
}

func parseDueTime(t *testing.T, encodedJobID []byte) time.Time {
	var text string
	require.NoError(t, json.Unmarshal(encodedJobID, &text))
	id, err := jobstore.ParseID(text)
	require.NoError(t, err)
	return time.UnixMicro(int64(binary.BigEndian.Uint64(id[:])))
}
