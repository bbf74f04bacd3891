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

func TestWrongServerClockMakesNoJobEarlyAndMovesNoInstant(t *testing.T) {
	t.Parallel()
	app := readset.NewApp()
	app.Version = "1"
	readset.Mutation(app, "go:job", func(*readset.MutationContext, struct{}) (any, error) { return true, nil })
	readset.Mutation(app, "go:fromMutation", func(ctx *readset.MutationContext, a dueTimeArguments) (string, error) { return a.scheduleJob(ctx) })
	readset.Action(app, "go:fromAction", func(ctx *readset.ActionContext, a dueTimeArguments) (string, error) { return a.scheduleJob(ctx) })
	// immediateDelay is that of a job which is due at once. It has the error of a clock that is nearly right.
	for clockError, immediateDelay := range map[time.Duration]time.Duration{-time.Hour: 0, -time.Millisecond: -time.Millisecond, 0: 0, time.Hour: 0} {
		now, config := time.Now().Truncate(time.Millisecond), servertest.NewConfig()
		config.Store = kvtest.NewStore(fixedClockHost{host.NewSystem(), now})
		config.Host, config.RunsJobsOnDemand = fixedClockHost{host.NewSystem(), now.Add(clockError)}, true
		var err error
		config.GoApp, err = app.Build()
		require.NoError(t, err)
		f := startServer(t, config)
		require.NoError(t, f.deployModule("typescript", dueTimeModule))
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
				tolerance := time.UnixMicro(int64(config.Store.GetNewestStamp().Timestamp)).Sub(now)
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
