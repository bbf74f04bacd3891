package cli

import (
	"bufio"
	"context"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const notesSchema = `import { defineSchema, defineTable, v } from "readset/server";
export default defineSchema({ notes: defineTable({ text: v.string() }).primaryKey(["text"]) });`

const notesModule = `import { internalMutation, query, v } from "readset/server";
export const list = query({ args: {}, handler: async (ctx) => (await ctx.db.query("notes").collect()).map((note) => note.text) });
export const add = internalMutation({ args: { text: v.string() }, handler: async (ctx, note) => { await ctx.db.insert("notes", note); return true; } });`

func executeCommand(ctx context.Context, output io.Writer, arguments ...string) error {
	root := NewRootCommand(Options{})
	root.SetArgs(arguments)
	root.SetOut(output)
	root.SetErr(io.Discard)
	return root.ExecuteContext(ctx)
}

// startCommand runs a command until stop is called or the test ends.
func startCommand(t *testing.T, arguments ...string) (waitForLine func(text string), stop func()) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	reader, writer := io.Pipe()
	go func() {
		assert.NoError(t, executeCommand(ctx, writer, arguments...))
		assert.NoError(t, writer.Close())
	}()
	lines := bufio.NewScanner(reader)
	stop = func() {
		cancel()
		_, _ = io.Copy(io.Discard, reader) // until the command has ended
	}
	t.Cleanup(stop)
	return func(text string) {
		for lines.Scan() {
			if strings.Contains(lines.Text(), text) {
				return
			}
		}
		require.FailNow(t, "the command ended", "expected a line with %q", text)
	}, stop
}

func TestCommandsFindTheDevelopmentServer(t *testing.T) {
	t.Setenv("HOME", t.TempDir())
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	appDirectory := t.TempDir()
	writeModule := func(name, text string) {
		require.NoError(t, os.WriteFile(filepath.Join(appDirectory, name), []byte(text), 0o600))
	}
	run := func(arguments ...string) (string, error) {
		var output strings.Builder
		err := executeCommand(t.Context(), &output, arguments...)
		return output.String(), err
	}
	requireOutput := func(expected string, arguments ...string) {
		output, err := run(arguments...)
		require.NoError(t, err)
		require.Contains(t, output, expected)
	}
	requireFailure := func(expected string, arguments ...string) {
		_, err := run(arguments...)
		require.ErrorContains(t, err, expected)
	}
	writeModule("schema.ts", notesSchema)
	writeModule("notes.ts", notesModule)
	requireFailure("no server is running", "run", "notes:list")

	waitForDev, stopDev := startCommand(t, "dev", "--app", appDirectory, "--listen", "127.0.0.1:0")
	waitForDev("Serving http://127.0.0.1:")
	waitForWatch, stopWatch := startCommand(t, "watch", "notes:list")
	waitForWatch(`{"value":[],"timestamp":`)
	requireOutput("true\n", "run", "notes:add", `{"text": "first"}`)
	waitForWatch(`{"value":["first"],`)
	requireFailure("must be a JSON object", "run", "notes:add", `text=first`)
	requireFailure("invalid_arguments", "run", "notes:add", `{"text": 1}`)
	requireFailure("not_found", "run", "notes:missing")
	requireFailure("not_found", "watch", "notes:missing")

	requireOutput("already deployed", "deploy", "--app", appDirectory)
	originalDirectory := appDirectory
	appDirectory = t.TempDir()
	writeModule("schema.ts", notesSchema)
	writeModule("notes.ts", "export const list = ;")
	requireFailure("notes.ts:1:", "deploy", "--app", appDirectory)
	writeModule("notes.ts", strings.Replace(notesModule, "note.text", "note.text.toUpperCase()", 1))
	requireOutput("Deployed 2 functions and 1 table.", "deploy", "--app", appDirectory)
	waitForWatch(`{"value":["FIRST"],`)
	stopWatch()

	t.Setenv(adminTokenVariable, "another-token-of-the-tests")
	requireFailure("requires the admin token", "deploy", "--app", appDirectory)
	t.Setenv(adminTokenVariable, "")

	stopDev()
	requireFailure("no server is running", "run", "notes:list")
	waitForDev, _ = startCommand(t, "dev", "--app", originalDirectory, "--listen", "127.0.0.1:0")
	waitForDev("Serving")
	requireOutput(`"first"`, "run", "notes:list")
}
