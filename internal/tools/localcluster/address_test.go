package localcluster

import (
	"context"
	"os/exec"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReservedAddressesAreDistinctAndFreeWhileOthersFork(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	var forks sync.WaitGroup
	defer forks.Wait()
	defer cancel()
	forks.Go(func() {
		for ctx.Err() == nil {
			_ = exec.Command("true").Run()
		}
	})
	// Of this many random ports, about six pairs would be equal.
	const addressCount = 500
	isReserved := map[string]bool{}
	for range addressCount {
		reservation, err := ReserveAddress("127.0.0.1")
		require.NoError(t, err)
		t.Cleanup(reservation.Release)
		require.False(t, isReserved[reservation.Address], "%s was reserved twice", reservation.Address)
		isReserved[reservation.Address] = true
		require.NoError(t, checkAddressIsFree(reservation.Address))
	}
}
