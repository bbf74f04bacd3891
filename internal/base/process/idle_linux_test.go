package process

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestIdleTimeCoversOnlyAllowedCores(t *testing.T) {
	const statistics = "cpu  9 9 9 1110 7 9\ncpu0 3 3 3 1000 4 3\ncpu1 3 3 3 100 2 3\ncpu12 3 3 3 10 1 3 3 20 3\nintr 1 2 3 4 5 6\n"
	idleTime, err := parseIdleTime([]byte(statistics), func(core int) bool { return core != 0 })
	require.NoError(t, err)
	require.Equal(t, 1330*time.Millisecond, idleTime)

	_, err = parseIdleTime([]byte("cpu0 0 0 0 0 0\n"), func(int) bool { return true })
	require.ErrorIs(t, err, errors.ErrUnsupported)
}
