package server_test

import (
	"context"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset"
	"github.com/readset/readset/client"
	"github.com/readset/readset/internal/server/servertest"
)

type exitSwitch struct {
	ID   int  `json:"id"`
	IsOn bool `json:"isOn"`
}

// newExitingApp has a query that calls runtime.Goexit while the switch is on, and a mutation that always does.
func newExitingApp() *readset.App {
	app := readset.NewApp()
	app.Version = "1"
	switches := readset.NewTable[exitSwitch](app, "switches", "id")
	readset.Query(app, "app:get", func(ctx *readset.QueryContext, _ struct{}) (string, error) {
		row, err := switches.Get(ctx, 0)
		if row != nil && row.IsOn {
			runtime.Goexit()
		}
		return "returned", err
	})
	readset.Mutation(app, "app:set", func(ctx *readset.MutationContext, row exitSwitch) (any, error) { return true, switches.Put(ctx, &row) })
	readset.Mutation(app, "app:exit", func(ctx *readset.MutationContext, _ struct{}) (any, error) {
		defer runtime.Goexit()
		return true, switches.Put(ctx, &exitSwitch{IsOn: true})
	})
	readset.Mutation(app, "app:schedule", func(ctx *readset.MutationContext, _ struct{}) (string, error) {
		return ctx.RunAfter(0, "app:exit", nil)
	})
	return app
}

// The server's shutdown waits for its workers, so the test also fails if one has leaked.
func TestGoexitFailsOnlyItsCaller(t *testing.T) {
	t.Parallel()
	config := servertest.NewConfig()
	var err error
	config.GoApp, err = newExitingApp().Build()
	require.NoError(t, err)
	connection, err := client.New(client.Options{URLs: []string{servertest.Start(t, config).GetURL()}})
	require.NoError(t, err)
	defer connection.Close()
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	mutate := func(name string, arguments any) error {
		_, err := connection.Mutate(ctx, name, arguments)
		return err
	}
	var lastUpdate atomic.Pointer[client.Update]
	_, err = connection.Subscribe("app:get", nil, func(update client.Update) { lastUpdate.Store(&update) })
	require.NoError(t, err)

	for _, isOn := range []bool{false, true, false} {
		require.NoError(t, mutate("app:set", exitSwitch{IsOn: isOn}))
		require.ErrorContains(t, mutate("app:exit", nil), "the function failed")
		require.Eventually(t, func() bool {
			update := lastUpdate.Load()
			return update != nil && (update.Err != nil) == isOn && (update.Value == nil) == isOn
		}, testTimeout, time.Millisecond)
		_, err = connection.Query(ctx, "app:get", nil)
		require.Equal(t, isOn, err != nil, err)
	}

	require.NoError(t, mutate("app:schedule", nil))
	require.Eventually(t, func() bool {
		families, _ := config.Registry.Gather()
		for _, family := range families {
			for _, metric := range family.Metric {
				if family.GetName() == "readset_scheduled_mutations_total" && strings.Contains(metric.String(), "rescheduled") && metric.GetCounter().GetValue() > 0 {
					return true
				}
			}
		}
		return false
	}, testTimeout, 10*time.Millisecond, "the job's failure is recorded")
}
