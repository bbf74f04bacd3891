package actionload

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/tools/bench/itemapp"
)

func TestCheckerFindsEachViolation(t *testing.T) {
	accepted := func(key string) message { return message{key: key, requestCount: 3, successCount: 2} }
	rows := []itemapp.Item{{ID: "right", Amount: 1, Text: "a"}, {ID: "lost"}, {ID: "shared", Amount: 1, Text: "a"}, {ID: "changed", Amount: 1, Text: "b"}, {ID: "twice", Amount: 2, Text: "c"}}
	delivery := compareRows(rows, map[string]message{
		"right": accepted("a"), "shared": accepted("a"), "changed": {key: "b", hasOtherKey: true, successCount: 1}, "twice": accepted("c"), "refused": accepted("d"),
	}, 6)
	require.Equal(t, []string{
		"6 claims have committed, but the table has 5",
		"lost: the service has accepted no request",
		"shared: its requests lack an idempotency key of their own",
		"changed: its requests lack an idempotency key of their own",
		`twice: the answer "c" was stored 2 times as "c"`,
		"refused: the service got a request for a claim that did not commit",
	}, delivery.Violations)
}
