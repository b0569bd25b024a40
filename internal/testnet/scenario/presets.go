package scenario

import (
	"fmt"
	"io/fs"
	"strings"

	"github.com/haltsafe/haltsafe/scenarios"
)

// ReadPreset returns the built-in scenario with the given name.
func ReadPreset(name string) (*Scenario, error) {
	text, err := scenarios.Files.ReadFile(name + ".json")
	if err != nil {
		paths, _ := fs.Glob(scenarios.Files, "*.json") // The pattern is valid.
		return nil, fmt.Errorf("unknown preset %q, expected one of %s", name,
			strings.ReplaceAll(strings.Join(paths, ", "), ".json", ""))
	}
	return Parse(text)
}

// GetDefaultValidatorCount returns the size of a localnet that leaves most of coreCount cores idle.
func GetDefaultValidatorCount(coreCount int) int { return min(max(2*coreCount, 7), 20) }

// NewDefault returns the network of `localnet up`: the operator has 30% of the validators, and the load suits
// coreCount.
func NewDefault(validatorCount, coreCount int) (*Scenario, error) {
	if err := checkRange("the validator count", validatorCount, 1, MaxValidators); err != nil {
		return nil, err
	}
	scenario := NewUniform(validatorCount, max(validatorCount*3/10, 1))
	scenario.Transactions.PerSecond = float64(min(max(500*coreCount/validatorCount/10*10, 10), 1000))
	scenario.Transactions.Accounts = 10_000
	return scenario, nil
}

// NewUniform returns a scenario without faults, latency or a time limit, whose validators have equal power.
// The first operatorKeyCount of them are the operator's, behind the three-replica cluster "main".
func NewUniform(validatorCount, operatorKeyCount int) *Scenario {
	scenario := &Scenario{
		Name:          "localnet",
		Seed:          1,
		Duration:      MaxDuration,
		Stake:         [][]int64{{int64(validatorCount), 100}},
		OutsiderSites: []string{"eu", "us"},
		Transactions: Transactions{
			PerSecond: 100, Accounts: 1000, Zipf: 1, Hot: HotAccounts{Accounts: 8, Share: 0.1}, Bytes: [][]float64{{200, 1}},
		},
	}
	if operatorKeyCount > 0 {
		primaries := make(List, operatorKeyCount)
		for index := range primaries {
			primaries[index] = index + 1
		}
		scenario.Operator = Operator{
			Primaries: map[string]List{SiteA: primaries},
			Signers:   Clusters{{Name: "main", Sites: []string{SiteA, SiteB, "third"}}},
		}
	}
	return scenario
}
