package cli

import (
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/haltsafe/haltsafe/internal/testnet/scenario"
)

// scenarioOverrides are the flags that replace fields of a scenario.
type scenarioOverrides struct {
	flags       *pflag.FlagSet
	seed        *int64
	rate        *float64
	keysPerNode *int
}

func addScenarioOverrideFlags(command *cobra.Command) scenarioOverrides {
	flags := command.Flags()
	return scenarioOverrides{
		flags:       flags,
		seed:        flags.Int64("seed", 0, "replace the scenario's seed"),
		rate:        flags.Float64("tx-per-s", 0, "replace the scenario's base transaction rate"),
		keysPerNode: flags.Int("keys-per-node", 0, "replace the scenario's operator.keys_per_node"),
	}
}

// readScenario returns the scenario in the file at path, with the overrides applied.
func (o scenarioOverrides) readScenario(path string) (*scenario.Scenario, error) {
	definition, err := scenario.Read(path)
	if err != nil {
		return nil, err
	}
	return definition, o.applyTo(definition)
}

func (o scenarioOverrides) applyTo(definition *scenario.Scenario) error {
	if o.flags.Changed("seed") {
		definition.Seed = *o.seed
	}
	if o.flags.Changed("tx-per-s") {
		definition.Transactions.PerSecond = *o.rate
	}
	if o.flags.Changed("keys-per-node") {
		definition.Operator.KeysPerNode = o.keysPerNode
	}
	return definition.Validate()
}
