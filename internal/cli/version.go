package cli

import (
	"fmt"
	"runtime"

	"github.com/spf13/cobra"

	"github.com/haltsafe/haltsafe/internal/version"
)

func newVersionCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "version", Short: "Print the version", Example: "  haltsafe version --json", Args: cobra.NoArgs,
	}
	asJSON := addJSONFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		target := runtime.GOOS + "/" + runtime.GOARCH
		if *asJSON {
			return printJSON(command, map[string]string{
				"version": version.Get(), "go": runtime.Version(), "platform": target, "build": version.GetBuild(),
			})
		}
		_, err := fmt.Fprintln(command.OutOrStdout(),
			"haltsafe", version.Get(), runtime.Version(), target, "build", version.GetBuild())
		return err
	}
	return command
}
