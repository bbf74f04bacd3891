package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/variablestore"
)

func TestBackupHoldsVariablesOnlyUnderAKey(t *testing.T) {
	t.Parallel()
	const key = "the key of the operator"
	source := startEmptyCluster(t)
	secret := kv.Pair{Key: variablestore.NewKey("SMS_KEY"), Value: variablestore.EncodeValue("the value")}
	row := kv.Pair{Key: []byte{kv.TablePrefix, 1}, Value: []byte("row")}
	commitPairs(t, source, secret, row)
	_, err := Create(t.Context(), source, directory(t.TempDir()), Options{VariablesKey: "short"})
	require.ErrorContains(t, err, "the minimum is 16")

	for _, keys := range [][2]string{{"", key}, {key, ""}, {key, key}} {
		location, target := directory(t.TempDir()), startEmptyCluster(t)
		manifest, err := Create(t.Context(), source, location, Options{VariablesKey: keys[0]})
		require.NoError(t, err)
		pairCount, _ := manifest.GetTotals()
		require.Equal(t, 1, pairCount, "no chunk has the variable")
		expected, expectedNames := []kv.Pair{row}, []string{"SMS_KEY"}
		if keys[0] == keys[1] {
			_, err = Restore(t.Context(), target, location, Options{VariablesKey: key + "?"})
			require.ErrorContains(t, err, "not the key of this backup")
			expected, expectedNames = []kv.Pair{secret, row}, nil
		}
		manifest, err = Restore(t.Context(), target, location, Options{VariablesKey: keys[1]})
		require.NoError(t, err)
		require.Equal(t, expectedNames, manifest.ListOmittedVariables(keys[1]))
		stamp, err := target.GetFreshStamp(DefaultTimeout)
		require.NoError(t, err)
		results, err := target.Read(stamp, []kv.ReadRange{{Span: variablestore.Span}, {Span: kv.Span{Start: row.Key}}}, DefaultTimeout)
		require.NoError(t, err)
		require.Equal(t, expected, append(results[0].Pairs, results[1].Pairs...))
	}
}
