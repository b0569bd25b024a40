// Command haltsafe runs nodes, signers and test networks, and is their client.
package main

import (
	"os"

	"github.com/haltsafe/haltsafe/internal/cli"
)

func main() {
	os.Exit(cli.Main())
}
