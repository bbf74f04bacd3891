package cli

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/tools/localcluster"
)

// runWithSilentSeed runs a command while READSET_JOIN names an address at which no storage node listens.
func runWithSilentSeed(t *testing.T, arguments ...string) error {
	reservation, err := localcluster.ReserveAddress("127.0.0.1")
	require.NoError(t, err)
	defer reservation.Release()
	t.Setenv("READSET_JOIN", reservation.Address)
	root := NewRootCommand(Options{})
	root.SetArgs(append(arguments, "--timeout", "100ms"))
	root.SetErr(io.Discard)
	return root.ExecuteContext(t.Context())
}

func TestArgumentThatNamesAClusterOverridesTheJoinVariable(t *testing.T) {
	require.ErrorContains(t, runWithSilentSeed(t, "status", "--data-dir", t.TempDir()), "--data-dir holds no local cluster")
	require.ErrorContains(t, runWithSilentSeed(t, "status", "--data-dir", t.TempDir(), "--url", "unused"), "--data-dir and --url each name a cluster")
}

func TestTimeoutBoundsTheReadOfTheSchema(t *testing.T) {
	err := runWithSilentSeed(t, "region", "split", "--table", "loads", "--at", "5")
	require.Error(t, err)
	require.Regexp(t, `unavailable after (\d+ms|0s)`, err.Error())
}
