package typescript

import (
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var librariesDirectory = flag.String("libraries", "testdata/libraries", "directory of files whose default export is an object of uses of an npm package")

// unsupportedUses has a part of the error of each use that must fail.
var unsupportedUses = map[string]string{
	"date-fns intlDistances": "Intl.RelativeTimeFormat is not supported",
	"lodash-es templates":    "EvalError",
	"lodash-es timers":       "setTimeout is not supported",
	"luxon localeWeeks":      "Intl.Locale is not supported",
	"luxon otherLocales":     `locale "de" is not supported`,
}

// clockUsePattern matches the uses that read the clock, and so must fail in a query.
var clockUsePattern = regexp.MustCompile(`^(luxon |date-fns currentTime|dayjs (customParsing|localTimes)|lodash-es (currying|timers))`)

// runLibraryInNode returns the result of each use in file, with the package as Node.js itself resolves it.
func runLibraryInNode(t *testing.T, file string) (results map[string]json.RawMessage) {
	command := exec.CommandContext(t.Context(), "node", "--input-type=module", "-e", fmt.Sprintf(`import uses from %q;
		for (const name in uses) uses[name] = await uses[name]();
		console.log(JSON.stringify(uses));`, file))
	command.Env, command.Stderr = append(os.Environ(), "TZ=UTC", "LC_ALL=en_US.UTF-8"), t.Output()
	output, err := command.Output()
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(output, &results))
	require.NotEmpty(t, results)
	return results
}

func TestLibrariesMatchNodeOrNameTheCause(t *testing.T) {
	if _, err := os.Stat("../../../node_modules"); err != nil && os.Getenv("CI") == "" {
		t.Skip("node_modules is missing: run npm ci")
	}
	directory, err := filepath.Abs(*librariesDirectory)
	require.NoError(t, err)
	files, _ := filepath.Glob(filepath.Join(directory, "*.js"))
	require.NotEmpty(t, files)
	for _, file := range files {
		library := strings.TrimSuffix(filepath.Base(file), ".js")
		t.Run(library, func(t *testing.T) {
			app, err := loadApp(t, writeApp(t, map[string]string{"app.ts": testImports + fmt.Sprintf(`import uses from %q;
				const definition = { args: { name: v.string() }, handler: (_, { name }) => uses[name]() };
				export const inQuery = query(definition), inMutation = mutation(definition);`, file)}), defaultLimits)
			require.NoError(t, err)
			for name, expected := range runLibraryInNode(t, file) {
				for _, export := range []string{"inQuery", "inMutation"} {
					use := library + " " + name
					outcome, err := app.run("app:"+export, `{"name":"`+name+`"}`)
					require.NoError(t, err, use)
					expectedError := unsupportedUses[use]
					if export == "inQuery" && clockUsePattern.MatchString(use) {
						expectedError = "a query cannot use the current time"
					}
					if expectedError != "" {
						require.NotNil(t, outcome.Thrown, "%s %s", use, export)
						assert.Contains(t, outcome.Thrown.Detail, expectedError, use)
					} else if assert.Nil(t, outcome.Thrown, "%s %s", use, export) {
						assert.Equal(t, string(expected), string(outcome.Value), "%s %s", use, export)
					}
				}
			}
		})
	}
}
