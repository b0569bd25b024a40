package scenario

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
