package readset_test

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/readset/readset"
)

func TestCacheMissDoesNotPanicInAGoroutineOfAQuery(t *testing.T) {
	a := newLiveApp(t)
	readset.Query(a.App, "meters:count", func(ctx *readset.QueryContext, _ struct{}) (rowCount int, err error) {
		for _, site := range []string{"x", "y", "z"} {
			var reader sync.WaitGroup
			reader.Go(func() {
				assert.NotPanics(t, func() {
					_, err = a.meters.Get(ctx, site, 0)
					for _, scanErr := range a.meters.Query(ctx).Eq(site).All() {
						if err = scanErr; err == nil {
							rowCount++
						}
					}
					_, _, _ = ctx.GetLogger(), ctx.IsAuthenticated(), ctx.IsPast(time.Time{})
				})
			})
			reader.Wait()
		}
		return rowCount, err
	})
	a.start(1)
	require.Equal(t, "0", a.subscribe(newCall("meters:count", "{}"))())
}
