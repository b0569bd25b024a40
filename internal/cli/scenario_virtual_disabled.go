//go:build !virtualtime

package cli

import "github.com/spf13/cobra"

// addVirtualCommand adds nothing, because only a binary from scripts/build-virtual.sh has `scenario virtual`.
func addVirtualCommand(*cobra.Command) {}
