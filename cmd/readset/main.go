// Command readset runs and administers a readset cluster.
package main

import (
	"github.com/spf13/cobra"

	"github.com/readset/readset/internal/cli"
	"github.com/readset/readset/internal/demo"
)

func main() {
	cli.Main(cli.Options{ExtraCommands: []*cobra.Command{demo.NewCommand()}})
}
