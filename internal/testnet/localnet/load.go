package localnet

import (
	"context"

	"github.com/haltsafe/haltsafe/internal/testnet/load"
)

// PrepareLoad derives the accounts' keys, which takes seconds for a million of them. RunLoad does it if needed.
func (n *Network) PrepareLoad() {
	if definition := n.Manifest.Scenario; n.accounts == nil {
		n.accounts = load.NewAccounts(definition.Seed, definition.Transactions.Accounts)
	}
}

// RunLoad sends the scenario's transactions until ctx ends, with time 0 at the call. It may be called once.
func (n *Network) RunLoad(ctx context.Context) error {
	definition := n.Manifest.Scenario
	if definition.Transactions.PerSecond == 0 && len(definition.Transactions.Bursts) == 0 {
		return nil
	}
	n.PrepareLoad()
	config := load.Config{
		ChainID: n.Manifest.ChainID, Seed: definition.Seed, Traffic: definition.Transactions, Accounts: n.accounts,
	}
	for _, process := range n.Manifest.Processes {
		if process.IsNode() && !process.IsClone() {
			config.Endpoints = append(config.Endpoints, process.GetURL())
		}
	}
	if n.writer != nil {
		config.Record = func(record load.Record) {
			if err := n.writer.AppendObject(record); err != nil {
				n.cancel(err)
			}
		}
	}
	return load.Run(ctx, config)
}
