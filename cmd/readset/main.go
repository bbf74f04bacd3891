// Command readset runs and administers a readset cluster.
package main

import "github.com/readset/readset/internal/cli"

func main() {
	cli.Main(cli.Options{})
}
