// Package dispatch is a freight dispatch app: load boards, depot queues, routes and rosters. The
// directory app holds the same app in TypeScript, and both return identical results.
package dispatch

import (
	"embed"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/readset/readset"
)

//go:embed app/*.ts
var sources embed.FS

// GetTypeScriptSources returns the app directory of the TypeScript version.
func GetTypeScriptSources() fs.FS {
	directory, err := fs.Sub(sources, "app")
	if err != nil {
		panic(fmt.Sprintf("open the embedded directory app: %v", err))
	}
	return directory
}

const mergedSchema = `import { defineSchema } from "readset/server";
import dispatch from "./dispatchSchema";
import other from "./otherSchema";

export * from "./dispatchSchema";
export default defineSchema({ ...dispatch.tables, ...other.tables });
`

// WriteTypeScriptApp writes the TypeScript version to directory, merged with the app directory otherApp.
func WriteTypeScriptApp(directory string, otherApp fs.FS) error {
	schemaPath := filepath.Join(directory, "schema.ts")
	return errors.Join(
		os.CopyFS(directory, GetTypeScriptSources()), os.Rename(schemaPath, filepath.Join(directory, "dispatchSchema.ts")),
		os.CopyFS(directory, otherApp), os.Rename(schemaPath, filepath.Join(directory, "otherSchema.ts")),
		os.WriteFile(schemaPath, []byte(mergedSchema), 0o600))
}

// NewApp returns the Go version. Pass it to readset.Main to build a server binary.
func NewApp() *readset.App { return NewAppWithExpiry(0) }

// NewAppWithExpiry is NewApp with checkpoints that expire, unless checkpointLifetime is 0. recordedAt is then in milliseconds.
func NewAppWithExpiry(checkpointLifetime time.Duration) *readset.App {
	app := readset.NewApp()
	db := newDatabase(app)
	if checkpointLifetime > 0 {
		db.checkpoints.ExpireAfter("recordedAt", checkpointLifetime)
	}

	readset.Query(app, "loads:loadBoard", db.getLoadBoard)
	readset.Query(app, "loads:personalBoard", db.getPersonalBoard)
	readset.Query(app, "loads:composedBoard", db.getComposedBoard)
	readset.Query(app, "loads:driverOffers", db.getDriverOffers)
	readset.Mutation(app, "loads:claimLoad", db.claimLoad, readset.RequestHome(db.loads, "load"))
	readset.Mutation(app, "loads:postLoad", db.postLoad, readset.RequestHome(db.loads, "id"))

	readset.Query(app, "routes:routeView", db.getRouteView)
	readset.Mutation(app, "routes:recordCheckpoint", db.recordCheckpoint, readset.RequestHome(db.checkpoints, "truck"))
	readset.Mutation(app, "routes:pruneCheckpoints", db.pruneCheckpoints, readset.RequestHome(db.checkpoints, "truck"))
	readset.Mutation(app, "routes:completeStop", db.completeStop)

	readset.Query(app, "depots:depotQueue", db.getDepotQueue)
	readset.Mutation(app, "depots:joinQueue", db.joinQueue, readset.RequestHome(db.queueEntries, "driver"))
	readset.Mutation(app, "depots:leaveQueue", db.leaveQueue, readset.RequestHome(db.queueEntries, "driver"))
	readset.Mutation(app, "depots:setNotice", db.setNotice, readset.RequestHome(db.depots, "depot"))

	readset.Query(app, "fleet:fleetRoster", db.getFleetRoster)
	readset.Query(app, "fleet:truckHistory", db.getTruckHistory)
	readset.Mutation(app, "fleet:setStatus", db.setStatus, readset.RequestHome(db.trucks, "truck"))

	db.addComputedQueries(app)
	readset.InternalMutation(app, "seed:insertRows", db.insertRows)
	return app
}
