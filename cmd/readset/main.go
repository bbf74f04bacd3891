// Command readset runs and administers a readset cluster.
package main

import (
	"github.com/spf13/cobra"

	"github.com/readset/readset/internal/tools/cli"
	"github.com/readset/readset/internal/tools/demo"
)

func main() {
	cli.Main(cli.Options{ExtraCommands: []*cobra.Command{demo.NewCommand()}})
}
