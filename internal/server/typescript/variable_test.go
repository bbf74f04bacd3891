package typescript

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/variablestore"
)

func TestGuardedReadFindsAVariable(t *testing.T) {
	app := newTestApp(t, `const topLevelType = typeof process;
		export const read = query(() => [
			globalThis.process?.env?.SMS_URL, typeof process === "undefined" ? null : process.env.SMS_URL,
			globalThis.process.env.NODE_ENV, process.versions.node ?? null, topLevelType,
		]);`)
	app.snapshot.pairs.Set(kv.Pair{Key: variablestore.NewKey("SMS_URL"), Value: variablestore.EncodeValue("a mock")})
	require.JSONEq(t, `["a mock","a mock","production",null,"undefined"]`, app.requireValue("app:read", "{}"))
}
