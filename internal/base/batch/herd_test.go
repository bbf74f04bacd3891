package batch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestLongJobsOfCallersLeaveOtherFlowsTheirSpareProcessors(t *testing.T) {
	for _, class := range []Class{FirstRun, Mutation} {
		runPool(t, 8, func() {}, func(t *testing.T, pool *Pool) {
			(&workload{pool: pool, route: Route{FirstRun, &Flow{}, &Flow{}}, computeTime: 400 * time.Millisecond}).addJobs(100)
			sleepFor(time.Second)
			herd := (&workload{pool: pool, route: Route{Class: mediumHerd}, computeTime: time.Millisecond}).addJobs(10_000)
			assert.LessOrEqual(t, measureBystander(t, pool, class, time.Second), LongJobTime)
			assert.GreaterOrEqual(t, herd.getStatistics().endedCount, 3600)
		})
	}
}
