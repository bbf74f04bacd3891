package typescript

import (
	"bufio"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/typescript/quickjs"
)

type evaluation struct {
	Value   any
	Error   string // that the expression threw
	Refusal string // the detail of an error that failed the run, although the query catches exceptions
}

func encodeJSON(t require.TestingT, value any) string {
	text, err := json.Marshal(value)
	require.NoError(t, err)
	return string(text)
}

// newEvaluator evaluates expressions in a query. Each run compiles its expression as a module, without the bundler.
func newEvaluator(t testing.TB) func(expression string) evaluation {
	query := newTestApp(t, `export const run = query(() => {});`).findFunction("app:run").(*boundFunction)
	sandbox, err := newInstance(query.program.code, query.module, false, func(i *instance) error {
		i.handlers = append(i.handlers, i.vm.NewFunction("handler", 2, func(arguments []quickjs.Value) (_ quickjs.Value, err error) {
			expression, _ := i.vm.GetString(arguments[1])
			i.module.bytecode, err = i.vm.Compile(moduleFileName,
				`export default (async () => { try { return { value: await (`+expression+`) }; } catch (error) { return { error: String(error) }; } })();`)
			require.NoError(t, err, expression)
			exports, err := i.evaluateModule()
			require.NoError(t, err, expression)
			return i.getProperty(exports, "default")
		}))
		i.vm.Snapshot()
		return nil
	})
	require.NoError(t, err)
	t.Cleanup(sandbox.vm.Close)
	return func(expression string) (result evaluation) {
		outcome, err := sandbox.runFunction(query, &function.Call{Arguments: []byte(encodeJSON(t, expression))}, nil)
		require.NoError(t, err)
		if outcome.Thrown != nil {
			return evaluation{Refusal: outcome.Thrown.Detail}
		}
		require.NoError(t, json.Unmarshal(outcome.Value, &result))
		return result
	}
}

// startNode evaluates expressions in Node.js, which must have the CLDR version of the embedded patterns.
func startNode(t *testing.T) func(expression string) evaluation {
	var table struct{ CLDR string }
	contents, err := os.ReadFile("locale/calendars.json")
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(contents, &table))
	version, err := exec.CommandContext(t.Context(), "node", "-p", "process.versions.cldr").Output()
	isUsable := err == nil && strings.TrimSpace(string(version)) == table.CLDR
	if !isUsable && os.Getenv("CI") == "" {
		t.Skipf("PATH has no Node.js with CLDR %s", table.CLDR)
	}
	require.True(t, isUsable, "expected Node.js with CLDR %s, got %q, error %v", table.CLDR, version, err)
	// V8 replaces the narrow space before "PM" in format, but not in formatToParts. We do so in both.
	command := exec.CommandContext(t.Context(), "node", "-e", `
		function evaluate(expression) { try { return { value: (0, eval)(expression) }; } catch (error) { return { error: String(error) }; } }
		require("readline").createInterface(process.stdin).on("line", (line) => console.log(JSON.stringify(evaluate(JSON.parse(line))).replaceAll("\u202f", " ")));`)
	command.Env, command.Stderr = append(os.Environ(), "TZ=UTC", "LC_ALL=en_US.UTF-8"), t.Output()
	input, err := command.StdinPipe()
	require.NoError(t, err)
	output, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() })
	decoder := json.NewDecoder(bufio.NewReader(output))
	return func(expression string) (result evaluation) {
		_, err := fmt.Fprintln(input, encodeJSON(t, expression))
		require.NoError(t, err)
		require.NoError(t, decoder.Decode(&result))
		return result
	}
}
