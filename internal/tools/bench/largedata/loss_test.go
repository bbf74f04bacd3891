package largedata

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestLossCountsOnlyClaimsThatWereAcknowledgedAndNotRestored(t *testing.T) {
	killTime := time.Unix(100, 0)
	var loss Loss
	// Claims 1 to 3 were restored, and claim 6 was acknowledged after the kill.
	loss.countClaims(map[int]time.Time{
		1: time.Unix(95, 0), 2: time.Unix(96, 0), 3: time.Unix(97, 0), 4: time.Unix(98, 0), 5: time.Unix(99, 0), 6: time.Unix(101, 0),
	}, []int{2, 3}, killTime)
	assert.Equal(t, Loss{ClaimCount: 2, Seconds: 2}, loss)
}
