package cli

import (
	"os"
	"slices"

	"github.com/spf13/cobra"

	"github.com/haltsafe/haltsafe/internal/testnet/child"
)

// startsAdaptiveNode reports whether arguments run a node that calls platform.AdaptThreadCount.
func startsAdaptiveNode(root *cobra.Command, arguments []string) bool {
	command, remainder, err := root.Find(arguments)
	if err != nil {
		return false
	}
	switch command.CommandPath() {
	case "haltsafe node start":
		return os.Getenv("GOMAXPROCS") == ""
	case "haltsafe localnet child":
		return slices.ContainsFunc(remainder, child.IsNode)
	}
	return false
}
