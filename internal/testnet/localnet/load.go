package localnet

import (
	"context"

	"github.com/haltsafe/haltsafe/internal/testnet/load"
)

// PrepareLoad derives the accounts' keys, which takes seconds for a million of them. RunLoad does it if needed.
func (network *Network) PrepareLoad() {
	if definition := network.Manifest.Scenario; network.accounts == nil {
		network.accounts = load.NewAccounts(definition.Seed, definition.Transactions.Accounts)
	}
}

// RunLoad sends the scenario's transactions until ctx ends, with time 0 at the call. It may be called once.
func (network *Network) RunLoad(ctx context.Context) error {
	definition := network.Manifest.Scenario
	if definition.Transactions.PerSecond == 0 && len(definition.Transactions.Bursts) == 0 {
		return nil
	}
	network.PrepareLoad()
	config := load.Config{ChainID: network.Manifest.ChainID, Seed: definition.Seed, Traffic: definition.Transactions, Accounts: network.accounts}
	for _, process := range network.Manifest.Processes {
		if process.IsNode() && !process.IsClone() {
			config.Endpoints = append(config.Endpoints, process.GetURL())
		}
	}
	if network.writer != nil {
		config.Record = func(record load.Record) {
			if err := network.writer.AppendObject(record); err != nil {
				network.cancel(err)
			}
		}
	}
	return load.Run(ctx, config)
}
