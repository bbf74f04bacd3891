package scenario

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSoakExpiresRequestRecordsWithinItsWarmup(t *testing.T) {
	// Each node records its arguments and exits, which ends the run.
	executable := filepath.Join(t.TempDir(), "node")
	require.NoError(t, os.WriteFile(executable, []byte("#!/bin/sh\necho \"$@\" >> \"$0.arguments\"\nexit 1\n"), 0o700))
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	_, err := RunSoak(ctx, SoakOptions{Interval: time.Second, Duration: time.Second, Options: Options{
		Scale: 0.01, Functions: "go", MutationTransport: MutationTransports[0], SampleFraction: 1, ServerExecutable: executable, Logger: slog.New(slog.DiscardHandler),
	}})
	require.ErrorContains(t, err, "start the cluster")
	arguments, err := os.ReadFile(executable + ".arguments")
	require.NoError(t, err)
	match := regexp.MustCompile(`storage .*--request-retention (\S+)`).FindSubmatch(arguments)
	require.NotNil(t, match, "no storage node has --request-retention: %s", arguments)
	retention, err := time.ParseDuration(string(match[1]))
	require.NoError(t, err)
	require.Less(t, retention, RequestWarmup)
}
