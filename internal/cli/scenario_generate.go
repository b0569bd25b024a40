package cli

import (
	"github.com/spf13/cobra"

	"github.com/haltsafe/haltsafe/internal/testnet/generator"
)

func newScenarioGenerateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "generate",
		Short: "Print a random scenario that stays inside the fault model",
		Long: "Print a random scenario for 6 to 26 validators. Each episode applies faults for 24 s, after which the\n" +
			"chain must be live for 35 s. By the end, every key must sign and every node must answer.",
		Example: "  haltsafe scenario generate --seed 7 > random.json && haltsafe scenario run random.json",
		Args:    cobra.NoArgs,
	}
	seed := command.Flags().Int64("seed", 1, "determines the scenario")
	episodeCount := command.Flags().Int("episodes", 3, "number of episodes")
	command.RunE = func(command *cobra.Command, _ []string) error {
		definition, err := generator.Generate(*seed, *episodeCount)
		if err != nil {
			return err
		}
		return printJSON(command, definition)
	}
	return command
}
