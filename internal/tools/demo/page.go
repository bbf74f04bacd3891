package demo

import (
	"context"
	"embed"
	"encoding/json"
	"errors"
	"io/fs"
	"net"
	"net/http"
	"strings"
	"time"

	"github.com/readset/readset/internal/tools/bench/workload"
)

// static is the web directories of examples/dispatch and examples/market, bundled by `npm run build:embedded`, so that the demo needs only Go.
//
//go:embed static
var static embed.FS

// pageConfig is the Config of examples/dispatch/web/api.ts.
type pageConfig struct {
	ServerURLs []string `json:"serverUrls"`
	Depots     []choice `json:"depots"`
	Trucks     []choice `json:"trucks"`
}

type choice struct {
	ID   string `json:"id"`
	Name string `json:"name"`
}

func makePageConfig(serverURLs []string) pageConfig {
	config := pageConfig{ServerURLs: serverURLs}
	for batch := range district.GenerateBatches() {
		for _, row := range batch.Rows {
			switch row := row.(type) {
			case workload.Depot:
				config.Depots = append(config.Depots, choice{row.ID, row.City})
			case workload.Driver:
				_, truckName, _ := strings.Cut(row.Truck, "-")
				config.Trucks = append(config.Trucks, choice{row.Truck, truckName + " " + row.Name})
			}
			if len(config.Trucks) == activeTruckCount {
				return config
			}
		}
	}
	return config
}

// servePage returns when ctx ends.
func servePage(ctx context.Context, listener net.Listener, serverURLs []string) error {
	files, err := fs.Sub(static, "static")
	if err != nil {
		return err
	}
	config := makePageConfig(serverURLs)
	mux := http.NewServeMux()
	mux.Handle("GET /", http.FileServerFS(files))
	mux.HandleFunc("GET /config.json", func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(writer).Encode(config) // it fails only if the browser has disconnected
	})
	server := &http.Server{Handler: mux, ReadHeaderTimeout: 10 * time.Second}
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}
