package cli

import (
	"fmt"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/server"
	"github.com/readset/readset/internal/server/servertest"
)

var (
	codeBlockPattern = regexp.MustCompile("(?ms)^```(\\w+) ?(\\S*)\n(.*?)^```")
	argumentPattern  = regexp.MustCompile(`'[^']*'|\S+`)
)

// useNewServer runs the test in an empty directory, with commands that reach a new, empty server.
func useNewServer(t *testing.T) server.Config {
	config := servertest.NewConfig()
	t.Setenv("HOME", t.TempDir())
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	t.Setenv("READSET_URL", servertest.Start(t, config).GetURL())
	t.Setenv(adminTokenVariable, servertest.AdminToken)
	t.Chdir(t.TempDir())
	return config
}

// requireTranscript runs each line that starts with "$ readset", and compares what a terminal would
// show with the lines below it, in which "…" stands for any text.
func requireTranscript(t *testing.T, standardInput, transcript string) {
	t.Helper()
	for _, step := range strings.Split("\n"+strings.TrimSpace(transcript), "\n$ readset ")[1:] {
		commandLine, expected, _ := strings.Cut(step, "\n")
		commandLine, input, hasInput := strings.Cut(commandLine, " <<< ")
		if input = strings.Trim(input, "'") + "\n"; !hasInput {
			input = standardInput
		}
		arguments := argumentPattern.FindAllString(commandLine, -1)
		for index, argument := range arguments {
			arguments[index] = strings.Trim(argument, "'")
		}
		var output strings.Builder
		root := NewRootCommand(Options{})
		root.SetArgs(arguments)
		root.SetIn(strings.NewReader(input))
		root.SetOut(&output)
		root.SetErr(&output)
		if err := root.ExecuteContext(t.Context()); err != nil {
			fmt.Fprintln(&output, "readset:", err)
		}
		actual := regexp.MustCompile(`(?m)^.* so far(, \d+%.*)?\.\n`).ReplaceAllString(output.String(), "") // only a slow run prints these
		require.Regexp(t, "(?s)^"+strings.ReplaceAll(regexp.QuoteMeta(expected), "…", ".*")+"\n$", actual, commandLine)
	}
}

// Each page is followed from top to bottom. A TypeScript block names its file in its first line, and
// a CSV block after its language.
func TestDocumentedCommands(t *testing.T) {
	for _, name := range []string{"functions.md", "actions.md", "convex.md", "diagnosis.md", "schema.md", "import-export.md", "typescript-runtime.md"} {
		page, err := os.ReadFile("../../../docs/" + name)
		require.NoError(t, err)
		t.Run(name, func(t *testing.T) {
			useNewServer(t)
			require.Contains(t, string(page), "```console")
			for _, block := range codeBlockPattern.FindAllStringSubmatch(string(page), -1) {
				switch language, path, text := block[1], block[2], block[3]; language {
				case "ts":
					path, _, _ = strings.Cut(strings.TrimPrefix(text, "// "), "\n")
					fallthrough
				case "csv":
					require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
				case "console":
					requireTranscript(t, "", text)
				}
			}
		})
	}
}
