package cli

import (
	"context"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestExportKeepsAFileThatAppearsWhileItRuns(t *testing.T) {
	t.Chdir(t.TempDir())
	files := pendingFiles{directories: vfs.Default}
	for _, path := range []string{"first", "second"} {
		_, err := files.create(path)
		require.NoError(t, err)
	}
	writeFiles(t, map[string]string{"second": "of another export"})
	require.ErrorContains(t, files.publish(), "second exists")
	files.discard()
	paths, _ := filepath.Glob("*")
	content, _ := os.ReadFile("second")
	require.Equal(t, []string{"second", "of another export"}, append(paths, string(content)))
}

func TestExportSyncsTheNamesOfItsFiles(t *testing.T) {
	t.Chdir(t.TempDir())
	var operations []string
	files := pendingFiles{directories: vfs.WithLogging(vfs.Default, func(format string, arguments ...any) {
		paths, _ := filepath.Glob("tables/loads")
		operations = append(operations, fmt.Sprint(fmt.Sprintf(format, arguments...), paths))
	})}
	defer files.discard()
	_, err := files.create("tables/loads")
	require.NoError(t, err)
	require.NoError(t, files.publish())
	require.Subset(t, operations, []string{"sync: .[]", "sync: tables[tables/loads]"})
}

// blockedPipe calls onBlock in a read or write, which then lasts until release is closed.
type blockedPipe struct {
	onBlock func()
	release <-chan struct{}
}

func (p blockedPipe) Read([]byte) (int, error) {
	p.onBlock()
	<-p.release
	return 0, io.ErrClosedPipe
}

func (p blockedPipe) Write(data []byte) (int, error) { return p.Read(data) }

func TestImportAndExportStopWhileAPipeBlocks(t *testing.T) {
	useNewServer(t)
	writeFiles(t, map[string]string{"schema.ts": `import { defineSchema, defineTable, v } from "readset/server";
		export default defineSchema({ notes: defineTable({ text: v.string() }) });`})
	requireTranscript(t, "", "$ readset deploy\nDeployed…")
	for _, arguments := range [][]string{{"import", "--table", "notes", "-"}, {"export", "--table", "notes", "--format", "csv"}} {
		release, cancelRelease := context.WithTimeout(t.Context(), time.Minute)
		defer cancelRelease()
		ctx, cancel := context.WithCancel(t.Context())
		root, pipe := NewRootCommand(Options{}), blockedPipe{cancel, release.Done()}
		root.SetArgs(arguments)
		root.SetIn(pipe)
		root.SetOut(pipe)
		require.ErrorIs(t, root.ExecuteContext(ctx), context.Canceled)
		require.NoError(t, release.Err())
	}
}

func TestImportAndExportFailOnASilentServer(t *testing.T) {
	t.Chdir(t.TempDir())
	defer func(original time.Duration) { transferIdleTimeout = original }(transferIdleTimeout)
	transferIdleTimeout = 50 * time.Millisecond
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	defer time.AfterFunc(time.Minute, func() { _ = listener.Close() }).Stop()
	for _, command := range []string{"import -", "export"} {
		requireTranscript(t, "", fmt.Sprintf("$ readset %s --table notes --url http://%s\nreadset: …i/o timeout", command, listener.Addr()))
	}
}

func TestExportRefusesAnEmptyTime(t *testing.T) {
	root := NewRootCommand(Options{})
	root.SetArgs([]string{"export", "--url", "http://127.0.0.1:1", "--table", "loads", "--at", ""})
	require.ErrorContains(t, root.ExecuteContext(t.Context()), "--at is empty")
}
