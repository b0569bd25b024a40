//go:build virtualtime

package cli

import (
	"errors"

	"github.com/spf13/cobra"

	"github.com/haltsafe/haltsafe/internal/testnet/meshbench"
	"github.com/haltsafe/haltsafe/internal/testnet/virtualrun"
)

func newScenarioMeshCommand() *cobra.Command {
	var options meshbench.Options
	command := &cobra.Command{
		Use:     "mesh FILE",
		Short:   "Measure the mesh and the lanes alone, in virtual time",
		Example: "  haltsafe scenario mesh scenarios/pace/peak.json --machine small",
		Args:    cobra.ExactArgs(1),
	}
	flags := command.Flags()
	flags.StringArrayVar(&options.Censors, "censor", nil, "selector of nodes that seal no other origin's entries")
	profilePrefix := flags.String("host-profile", "", "write profiles of this process to PREFIX.cpu and PREFIX.heap")
	getHardware, overrides, asJSON := addHardwareFlags(flags), addScenarioOverrideFlags(command), addJSONFlag(command)
	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		if options.Hardware, err = getHardware(); err != nil {
			return err
		}
		if options.Scenario, err = overrides.readScenario(arguments[0]); err != nil {
			return err
		}
		options.Progress = command.ErrOrStderr()
		return virtualrun.RunComponent(options.Scenario, *profilePrefix, func() error {
			switch report, err := meshbench.Run(command.Context(), options); {
			case err != nil:
				return err
			case *asJSON:
				return errors.Join(printJSON(command, report), report.CheckDelivery())
			default:
				return errors.Join(report.WriteText(command.OutOrStdout()), report.CheckDelivery())
			}
		})
	}
	return command
}
