package function

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyKnownKindsAreParsed(t *testing.T) {
	var parsed Kind
	for name, expected := range map[string]Kind{"query": Query, "mutation": Mutation} {
		require.NoError(t, parsed.UnmarshalText([]byte(name)))
		require.Equal(t, expected, parsed)
	}
	for _, name := range []string{"", "workflow"} {
		require.ErrorContains(t, parsed.UnmarshalText([]byte(name)), "does not know the function kind")
	}
}
