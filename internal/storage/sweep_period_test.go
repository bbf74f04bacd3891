package storage_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/readset/readset/internal/storage"
)

func TestDeleteIsSweptWhateverItsTimeInThePeriod(t *testing.T) {
	const retention = 2 * time.Second
	runCluster(t, 4, storage.Tuning{VersionRetention: retention}, func(c *testCluster) {
		c.moveRegion(c.findRegion("a").Region.Id, 1, 2, 3) // its leader hears the oracle only when it asks
		for delay := time.Duration(0); delay < retention; delay += 50 * time.Millisecond {
			c.sleep(delay)
			c.writeWithoutRecord("value", "a")
			c.writeWithoutRecord("", "a")
			c.waitUntil(fmt.Sprintf("the delete after %v is swept", delay), time.Minute, func() bool { return c.countKeys(1, 'd') == 0 })
		}
	})
}
