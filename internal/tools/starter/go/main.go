// This program is a readset server with the functions of a load board. Start it with "go run . dev".
// On a cluster, start servers with a new build, and activate it with "deploy --go-version".
package main

import (
	"strings"

	"github.com/readset/readset"
)

// Load is a row of the table "loads".
type Load struct {
	ID          string  `json:"_id"`
	Destination string  `json:"destination"`
	Rate        float64 `json:"rate"`
	State       string  `json:"state"`           // "open" or "claimed"
	Truck       *string `json:"truck,omitempty"` // set once the load is claimed
}

var (
	app          = readset.NewApp()
	loads        = readset.NewTable[Load](app, "loads")
	loadsByState = loads.NewIndex("by_state", "state", "rate")
)

func init() {
	readset.Query(app, "loads:board", listOpenLoads)
	readset.Mutation(app, "loads:post", postLoad)
	readset.Mutation(app, "loads:claim", claimLoad)
}

func main() { readset.Main(app) }

// listOpenLoads returns the best paying open loads. Subscribers get a new result whenever it changes.
func listOpenLoads(ctx *readset.QueryContext, _ struct{}) ([]Load, error) {
	return loadsByState.Query(ctx).Eq("open").Desc().Take(25)
}

type postArguments struct {
	Destination string  `json:"destination"`
	Rate        float64 `json:"rate"`
}

// postLoad adds an open load and returns its id.
func postLoad(ctx *readset.MutationContext, args postArguments) (string, error) {
	if strings.TrimSpace(args.Destination) == "" {
		return "", readset.NewError("A load needs a destination.", nil)
	}
	load := Load{Destination: args.Destination, Rate: args.Rate, State: "open"}
	err := loads.Insert(ctx, &load)
	return load.ID, err
}

type claimArguments struct {
	ID    string `json:"id"`
	Truck string `json:"truck"`
}

// claimLoad reports whether the truck got the load. Of concurrent claims, exactly one does.
func claimLoad(ctx *readset.MutationContext, args claimArguments) (bool, error) {
	load, err := loads.Get(ctx, args.ID)
	if err != nil || load == nil || load.State != "open" {
		return false, err
	}
	return true, loads.Patch(ctx, readset.Fields{"state": "claimed", "truck": args.Truck}, args.ID)
}
