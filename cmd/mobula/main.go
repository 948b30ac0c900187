// Command mobula is the client, the node and the local cluster.
package main

import (
	"os"

	"github.com/mobula-store/mobula/internal/cli"
	"github.com/mobula-store/mobula/internal/job/sandbox"
)

func main() {
	sandbox.RunChildIfRequested()
	os.Exit(cli.Run(os.Args[1:]))
}
