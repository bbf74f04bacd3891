package scheduler

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/server/patch"
)

func TestFunctionThatLooksAtChangedFieldsIsOnlyProbed(t *testing.T) {
	var p profile
	const refreshCount = 1000
	tryCount := 0
	for range refreshCount {
		if p.shouldTryPatch() {
			tryCount++
			p.recordObstacle(patch.Obstacle{RowKey: []byte("row")})
		}
	}
	require.InDelta(t, maxObstacleStreak+(refreshCount-maxObstacleStreak)/obstacleProbeInterval, tryCount, 5)
	p.endObstacleStreak()
	require.True(t, p.shouldTryPatch())
}
