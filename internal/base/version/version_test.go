package version

import (
	"runtime/debug"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNameIsThatOfReadsetAndNotOfAnApp(t *testing.T) {
	app := debug.Module{Path: "board", Version: "v9.0.0"}
	require.Equal(t, "v1.2.0", findName(&debug.BuildInfo{Main: debug.Module{Path: modulePath, Version: "v1.2.0"}}))
	require.Equal(t, "v1.2.0", findName(&debug.BuildInfo{Main: app, Deps: []*debug.Module{{Path: modulePath, Version: "v1.2.0"}}}))
	require.Equal(t, "development", findName(&debug.BuildInfo{Main: app, Deps: []*debug.Module{{Path: modulePath, Version: "v0.0.0", Replace: &debug.Module{Version: "(devel)"}}}}))
}
