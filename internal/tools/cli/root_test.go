package cli

import (
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"
)

func TestFlagsComeFromArgumentsThenTheEnvironment(t *testing.T) {
	runProbe := func(arguments ...string) (int, error) {
		probe := &cobra.Command{Use: "probe", Run: func(*cobra.Command, []string) {}}
		rowCount := probe.Flags().Int("row-count", 1, "")
		root := NewRootCommand(Options{ExtraCommands: []*cobra.Command{probe}})
		root.SetArgs(append([]string{"probe"}, arguments...))
		err := root.ExecuteContext(t.Context())
		return *rowCount, err
	}
	t.Setenv("READSET_ROW_COUNT", "2")
	for expected, arguments := range map[int][]string{2: nil, 3: {"--row-count", "3"}} {
		rowCount, err := runProbe(arguments...)
		require.NoError(t, err)
		require.Equal(t, expected, rowCount)
	}
	t.Setenv("READSET_ROW_COUNT", "many")
	_, err := runProbe()
	require.ErrorContains(t, err, "environment variable READSET_ROW_COUNT")
}

func TestArgumentErrorsShowTheUsage(t *testing.T) {
	root := NewRootCommand(Options{})
	root.SetArgs([]string{"node", "drain"})
	require.ErrorContains(t, root.ExecuteContext(t.Context()), "usage: readset node drain ADDRESS|STORE")
}

// A misspelled variable would be ignored silently.
func TestSystemdEnvironmentFilesSetExistingFlags(t *testing.T) {
	for _, name := range []string{"storage", "server", "backup"} {
		command, _, err := NewRootCommand(Options{}).Find([]string{name})
		require.NoError(t, err)
		contents, err := os.ReadFile("../../../deploy/systemd/" + name + ".env")
		require.NoError(t, err)
		assignments := regexp.MustCompile(`READSET_(\w+)=(.*)`).FindAllStringSubmatch(string(contents), -1)
		require.NotEmpty(t, assignments)
		for _, assignment := range assignments {
			flag := command.Flag(strings.ToLower(strings.ReplaceAll(assignment[1], "_", "-")))
			require.NotNil(t, flag, assignment[0])
			require.NoError(t, flag.Value.Set(assignment[2]), assignment[0])
		}
	}
}

func TestKubernetesManifestsSetExistingFlags(t *testing.T) {
	readManifest := func(name string) string {
		contents, err := os.ReadFile("../../../deploy/kubernetes/" + name + ".yaml")
		require.NoError(t, err)
		return string(contents)
	}
	commonVariables, serverVariables, isFound := strings.Cut(readManifest("kustomization"), "name: readset-server")
	require.True(t, isFound)
	for name, variables := range map[string]string{"storage": commonVariables, "server": commonVariables + serverVariables} {
		command, _, err := NewRootCommand(Options{}).Find([]string{name})
		require.NoError(t, err)
		settings := regexp.MustCompile(`- (?:--|(?:name: )?READSET_)([\w-]+)=?(.*)`).FindAllStringSubmatch(readManifest(name)+variables, -1)
		require.Greater(t, len(settings), 8)
		for _, setting := range settings {
			flag := command.Flag(strings.ToLower(strings.ReplaceAll(setting[1], "_", "-")))
			require.NotNil(t, flag, setting[0])
			require.NoError(t, flag.Value.Set(setting[2]), setting[0])
		}
	}
}
