package job_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/protocol/errorcode"
	"github.com/readset/readset/internal/server/catalog"
	"github.com/readset/readset/internal/server/catalog/catalogtest"
	"github.com/readset/readset/internal/server/jobstore"
)

type loadState string

func (s *loadState) UnmarshalText(text []byte) error {
	if string(text) != "open" {
		return errors.New("unknown state")
	}
	*s = loadState(text)
	return nil
}

type priority int

func (p *priority) UnmarshalText(text []byte) error {
	_, err := fmt.Sscanf(string(text), "P%d", (*int)(p))
	return err
}

type notice[State any] struct {
	State    State    `json:"state"`
	Priority priority `json:"priority,omitempty"`
	Position [2]int   `json:"position,omitzero"`
	Depot    struct {
		ID int `json:"id,string"`
	} `json:"depot,omitzero"`
}

func newNoticeApp[State any]() *readset.App {
	app := readset.NewApp()
	app.Version = "1"
	executions := readset.NewTable[execution](app, "executions", "name")
	readset.InternalMutation(app, "jobs:notify", func(ctx *readset.MutationContext, arguments notice[State]) (bool, error) {
		return true, executions.Insert(ctx, &execution{Name: fmt.Sprint(arguments)})
	})
	readset.Mutation(app, "jobs:schedule", func(ctx *readset.MutationContext, arguments map[string]string) (string, error) {
		return ctx.RunAfter(0, "jobs:notify", arguments)
	})
	readset.Query(app, "jobs:count", func(ctx *readset.QueryContext, _ struct{}) (map[string]int, error) {
		rows, err := executions.Query(ctx).Collect()
		counts := map[string]int{}
		for _, row := range rows {
			counts[row.Name]++
		}
		return counts, err
	})
	return app
}

func TestJobOfAnEarlierReleaseRunsWithTheArgumentsThatItAccepted(t *testing.T) {
	c := newGoCluster(t, newNoticeApp[loadState])
	for index, arguments := range []string{
		`{"state":""}`, `{"priority":3,"state":"open"}`, `{"position":[4],"state":"open"}`, `{"depot":{"extra":1,"id":"7"},"state":"open"}`, `{"state":1}`,
	} {
		id := jobstore.NewID(time.Now(), [16]byte{byte(index)})
		c.store.Write(jobstore.ListWrites(nil, &jobstore.Job{ID: id, State: jobstore.Pending, Function: "jobs:notify", Arguments: []byte(arguments)})...)
	}
	c.startRunner()
	c.requireCounts(0, `{"{ 0 [0 0] {0}}":1,"{open 3 [0 0] {0}}":1,"{open 0 [4 0] {0}}":1,"{open 0 [0 0] {7}}":1}`)
	require.JSONEq(t, `{"state":1}`, string(c.waitForJobs(jobstore.Failed, 1)[0].Arguments))
}

func TestNewJobFailsIfAnUpgradeRefusesItsArguments(t *testing.T) {
	c := newGoCluster(t, newNoticeApp[string])
	c.schedule(`{"state":"void"}`)
	goApp, err := newNoticeApp[loadState]().Build()
	require.NoError(t, err)
	c.startNode = func(store kv.Store) *catalogtest.Node {
		return catalogtest.Start(t, catalog.Config{Store: store, GoApp: goApp})
	}
	require.NoError(t, c.startNode(c.store).DeployGoApp(t.Context(), true))
	c.startRunner()
	require.Equal(t, errorcode.InvalidArguments, c.waitForJobs(jobstore.Failed, 1)[0].Failure.Code)
}
