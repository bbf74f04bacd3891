package typescript

import (
	"log/slog"
	"runtime"
	"strings"
	"testing"
	"time"
	"weak"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/server/schema"
)

func TestLoadOfMissingModulesKeepsTheLoadedOnes(t *testing.T) {
	t.Parallel()
	for format, paddingBytes := range map[int]int{plainFormat: 0, compressedFormat: maxPlainBytes} {
		encodedBundle, err := Build(writeApp(t, map[string]string{
			"large.ts": testImports + `const buffer = new Uint8Array(100 << 20); export const sweep = mutation(() => buffer.length);`,
			"small.ts": `import { cronJobs, query } from "readset/server";
				export const get = query(() => "` + strings.Repeat("x", paddingBytes) + `"), crons = cronJobs();
				crons.interval("hourly", { hours: 1 }, "large:sweep");`,
		}))
		require.NoError(t, err)
		limits := defaultLimits
		limits.MemoryBytes, limits.RunTime = 64<<20, 10*defaultLimits.RunTime
		partial, err := loadWithLimits(encodedBundle, slog.New(slog.DiscardHandler), limits)
		require.ErrorContains(t, err, `"large"`)
		require.Equal(t, format, partial.format)

		partial.limits.MemoryBytes = defaultLimits.MemoryBytes
		damaged, err := partial.LoadMissingModules(nil)
		require.Error(t, err)
		require.Equal(t, []string{"small:get"}, damaged.ListFunctions())
		complete, err := partial.LoadMissingModules(encodedBundle)
		require.NoError(t, err)
		require.Equal(t, []string{"small:get"}, partial.ListFunctions())
		require.Equal(t, []string{"small:get", "large:sweep"}, complete.ListFunctions())
		require.Same(t, partial.modules[0], complete.modules[0])
		require.Empty(t, complete.moduleFailures)
		require.Len(t, complete.recurrences["large:sweep"], 1)
		require.NotEmpty(t, complete.GetDefinition().Tables)
	}
}

func TestActionKeepsOnlyItsModuleInMemory(t *testing.T) {
	t.Parallel()
	encodedBundle, err := Build(writeApp(t, map[string]string{
		"other.ts": listModule, "wait.ts": `import { action } from "readset/server"; export const run = action(() => null);`,
	}))
	require.NoError(t, err)
	code, err := Load(encodedBundle, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	require.Equal(t, "other", code.modules[0].name)
	other := weak.Make(code.modules[0])
	bound, err := code.Bind(schema.Compile(schema.Layout{}.Evolve(code.GetDefinition()), nil))
	require.NoError(t, err)
	action, err := bound.FindFunction("wait:run")
	require.NoError(t, err)
	require.Eventually(t, func() bool { runtime.GC(); return other.Value() == nil }, time.Minute, 10*time.Millisecond)
	runtime.KeepAlive(action)
}

func TestConversionToJSONKeepsNoText(t *testing.T) {
	t.Parallel()
	limits := defaultLimits
	limits.MemoryBytes, limits.RunTime = 4<<20, time.Hour
	app, err := loadApp(t, writeApp(t, map[string]string{"app.ts": listModule}), limits)
	require.NoError(t, err)
	query := app.findFunction("app:list").(*boundFunction)
	sandbox, err := newInstance(query.program.code, query.module, false, func(i *instance) error {
		// The general conversion also takes a plain value.
		text := i.vm.NewString(strings.Repeat("x", 64<<10))
		for range 64 {
			if _, err := i.appendGeneralJSON(nil, text, false); err != nil {
				return err
			}
		}
		return nil
	})
	require.NoError(t, err)
	sandbox.vm.Close()
}
