package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyAFailedServerExcusesResumesAndLateBystanders(t *testing.T) {
	for _, variant := range append([]string{"subscribe"}, HotVariants...) {
		var verdict Verdict
		row := HotRow{Result: "shared", Variant: variant, BystanderP99: Milliseconds(502 * time.Millisecond), Resume: Latency{Count: 7}}
		row.checkBounds(&verdict, time.Second)
		if variant == "reconnect" || variant == "cold" {
			require.Empty(t, verdict.MissedBounds)
			continue
		}
		require.Equal(t, []string{
			"shared " + variant + ": bystander p99 is 502.00 ms; the bound is 250.00 ms",
			"shared " + variant + ": 7 subscriptions resumed, although no server failed",
		}, verdict.MissedBounds)
	}
}
