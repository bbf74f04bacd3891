package typescript

import (
	"context"
	"iter"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWatchFollowsEveryInput(t *testing.T) {
	parent := t.TempDir()
	writeFiles(t, parent, map[string]string{
		"app/schema.ts": testSchema,
		"app/a.ts":      `export { marker } from "../outside";`,
		"outside.ts":    `export const marker = "first";`,
	})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	next, stop := iter.Pull2(Watch(ctx, filepath.Join(parent, "app")))
	defer stop()
	edit := func(files map[string]string) (string, error) {
		writeFiles(t, parent, files)
		encodedBundle, err, isYielded := next()
		require.True(t, isYielded)
		return string(encodedBundle), err
	}
	requireBuilt := func(files map[string]string, expected string) string {
		text, err := edit(files)
		require.NoError(t, err)
		require.Contains(t, text, expected)
		return text
	}

	requireBuilt(nil, "first")
	requireBuilt(map[string]string{"outside.ts": `export const marker = "second edit";`}, "second edit")
	requireBuilt(map[string]string{"app/nested/b.ts": `export const marker = "third";`}, "third")
	_, err := edit(map[string]string{"app/a.ts": `export { default } from "./data.json";`})
	require.ErrorContains(t, err, "a.ts:1:")
	requireBuilt(map[string]string{"app/data.json": `"fourth"`}, "fourth")
	require.NoError(t, os.Remove(filepath.Join(parent, "app/nested/b.ts")))
	require.NotContains(t, requireBuilt(nil, "fourth"), "third")
}
