package typescript

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// evaluateQuery returns the result of an async query with the body, as JSON.
func evaluateQuery(t *testing.T, body string) string {
	return newTestApp(t, "export const run = query(async () => {"+body+"});").requireValue("app:run", "{}")
}

func TestAsUintNEqualsABitMask(t *testing.T) {
	require.Equal(t, "[]", evaluateQuery(t, `return [0, 1, 31, 32, 33, 63, 64, 65, 128, 200].flatMap((bits) =>
		[0n, -1n, 3000000000n, 2n ** 63n, -(2n ** 70n), 2n ** 130n - 1n]
			.filter((value) => BigInt.asUintN(bits, value) !== (value & (2n ** BigInt(bits) - 1n)))
			.map((value) => bits + ":" + value));`))
}

func TestKnownIssueLoopClosureSeesTheNextIteration(t *testing.T) {
	for _, loop := range []string{
		`for (let id = 0; id < 3; id++) { closures.push(() => id); if (id === 0) continue; }`,
		`for (const n of [0, 1, 2]) { try { const id = n; closures.push(() => id); if (id === 0) throw 0; } catch {} }`,
	} {
		require.Equal(t, "[1,1,2]", evaluateQuery(t, `const closures = [];`+loop+`return closures.map((get) => get());`), "ES2023 gives [0,1,2]")
	}
}

func TestKnownIssueNegativeBigIntComparisonIsReversed(t *testing.T) {
	require.Equal(t, "[false,true]", evaluateQuery(t, `return [-500n, -5n].map((value) => value < -99.5);`), "ES2023 gives [true,false]")
}

func TestKnownIssueForAwaitDoesNotAwaitReturn(t *testing.T) {
	require.Equal(t, "false", evaluateQuery(t, `let isClosed = false;
		async function* generate() { try { yield 1; } finally { await 0; isClosed = true; } }
		for await (const value of generate()) break;
		return isClosed;`), "ES2023 gives true")
}
