package client_test

import (
	"context"
	"fmt"
	"io"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset"
	"github.com/readset/readset/client"
	"github.com/readset/readset/internal/server/servertest"
)

// claimLoad is the example of docs/go-client.md.
func claimLoad(ctx context.Context, serverURL string, output io.Writer) error {
	connection, err := client.New(client.Options{URLs: []string{serverURL}})
	if err != nil {
		return err
	}
	defer connection.Close()

	board, err := connection.Subscribe("loads:board", map[string]any{"depot": "chicago"}, func(update client.Update) {
		if update.Kind == client.Changed {
			fmt.Fprintln(output, "board:", string(update.Value))
		}
	})
	if err != nil {
		return err
	}
	if err := board.WaitForTimestamp(ctx, 1); err != nil { // the first result
		return err
	}

	claim, err := connection.Mutate(ctx, "loads:claim", map[string]any{"id": "load-1", "truck": "truck-7"})
	if err != nil {
		return err
	}
	// After this call, the board has shown the claim.
	return board.WaitForTimestamp(ctx, claim.Timestamp)
}

func TestDocumentedExample(t *testing.T) {
	type load struct {
		ID    string `json:"id"`
		Truck string `json:"truck"`
	}
	app := readset.NewApp()
	app.Version = "1"
	loads := readset.NewTable[load](app, "loads", "id")
	readset.Query(app, "loads:board", func(ctx *readset.QueryContext, _ struct {
		Depot string `json:"depot"`
	}) ([]load, error) {
		return loads.Query(ctx).Take(25)
	})
	readset.Mutation(app, "loads:claim", func(ctx *readset.MutationContext, claimed load) (bool, error) {
		return true, loads.Put(ctx, &claimed)
	})
	config := servertest.NewConfig()
	var err error
	config.GoApp, err = app.Build()
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	var output strings.Builder
	require.NoError(t, claimLoad(ctx, servertest.Start(t, config).GetURL(), &output))
	require.Equal(t, "board: []\nboard: [{\"id\":\"load-1\",\"truck\":\"truck-7\"}]\n", output.String())

	document, err := os.ReadFile("../docs/go-client.md")
	require.NoError(t, err)
	source, err := os.ReadFile("example_test.go")
	require.NoError(t, err)
	example := regexp.MustCompile("(?s)```go\n(.*?)```").FindSubmatch(document)[1]
	require.Contains(t, strings.ReplaceAll(string(source), "\n\t", "\n"), string(example))
}

func TestInvalidInputIsRefusedLocally(t *testing.T) {
	for _, urls := range [][]string{nil, {"127.0.0.1:7411"}, {"ws://127.0.0.1:7411"}} {
		_, err := client.New(client.Options{URLs: urls})
		require.ErrorContains(t, err, "URL")
	}
	connection, err := client.New(client.Options{URLs: []string{servertest.Start(t, servertest.NewConfig()).GetURL()}})
	require.NoError(t, err)
	_, err = connection.Mutate(t.Context(), "a:b", map[string]string{"text": strings.Repeat("x", 16<<20)})
	require.ErrorContains(t, err, "limit_exceeded")
	_, err = connection.Subscribe("a:b", make(chan int), nil)
	require.ErrorContains(t, err, "encode the arguments of a:b")
	connection.Close()
	_, err = connection.Query(t.Context(), "a:b", nil)
	require.ErrorIs(t, err, client.ErrClosed)
}
