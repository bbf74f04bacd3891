package cli

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDefaultPartsLeaveAQuarterOfTheMemoryBudget(t *testing.T) {
	for total := minMemoryBudget; total <= 1<<40; total *= 2 {
		for _, cache := range []byteSize{0, total / 4} {
			flags := memoryFlags{total: total, cache: cache}
			require.NoError(t, flags.resolveForServer())
			require.Positive(t, min(flags.cache, flags.clients, flags.runs))
			require.LessOrEqual(t, flags.cache+flags.clients+2*flags.runs, total/4*3)
		}
	}
}

func TestDefaultCacheOfAServerFollowsTheBudget(t *testing.T) {
	for clients, expected := range map[byteSize]byteSize{0: 3 << 30, 14 << 30: 2 << 30, 16 << 30: 1 << 30} {
		flags := memoryFlags{total: 24 << 30, clients: clients}
		require.NoError(t, flags.resolveForServer())
		require.Equal(t, expected, flags.cache)
	}
}

func TestProcessesOfALocalClusterShareTheMemoryBudget(t *testing.T) {
	flags := memoryFlags{total: 10 << 30}
	require.EqualValues(t, 2<<30, flags.divideTotal(5))
	require.EqualValues(t, minMemoryBudget, flags.divideTotal(20))
}

func TestSizesThatDoNotFitTheMemoryBudgetAreRefused(t *testing.T) {
	t.Chdir(t.TempDir())
	requireTranscript(t, "", `
$ readset storage --memory 3GiB --cache-size 2.5GiB
…--cache-size 2.5 GiB exceeds 2.0 GiB, two thirds of --memory 3.0 GiB…
$ readset storage --cache-size 900TiB
…two thirds of --memory…
$ readset server --memory 3GiB --cache-size 1GiB --client-memory 1.5GiB
…--client-memory 1.5 GiB and --cache-size together exceed 2.0 GiB…
$ readset server --memory 100MiB
…--memory must be at least 1.0 GiB, got 100 MiB`)
}
