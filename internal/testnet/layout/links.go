package layout

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/testnet/conditions"
	"github.com/haltsafe/haltsafe/internal/testnet/link"
	"github.com/haltsafe/haltsafe/internal/testnet/scenario"
)

// GetTableSize returns the entries of the network's conditions table, which is indexed by process and by validator.
func (l *Layout) GetTableSize() int { return max(len(l.Processes), len(l.Scenario.ListPowers())) }

// NewLinkConfig returns the links of a localnet. The caller sets Self.
func (l *Layout) NewLinkConfig(table *conditions.Table) (link.Config, error) {
	sites := l.Scenario.ListSites()
	config := link.Config{Seed: l.Scenario.Seed, Table: table}
	for _, other := range l.Processes {
		address, err := netip.ParseAddrPort(other.Address)
		if err != nil {
			return config, fmt.Errorf("address of %s: %w", other.Name, err)
		}
		config.Endpoints = append(config.Endpoints, link.Endpoint{IP: address.Addr(), Site: slices.Index(sites, other.Site)})
	}
	if model := l.Scenario.Network; model != nil {
		config.JitterPercent, config.LossPercent = model.JitterPercent, model.LossPercent
		for _, from := range sites {
			row := make([]time.Duration, len(sites))
			for index, to := range sites {
				row[index], _ = model.GetRoundTrip(from, to)
			}
			config.RoundTrips = append(config.RoundTrips, row)
		}
	}
	return config, nil
}

// GetLinkRate returns the capacity of the link of process while no throttle is in force, or zero if it is unlimited.
func (l *Layout) GetLinkRate(process *Process) scenario.MegabitsPerSecond {
	switch model := l.Scenario.Network; {
	case model != nil && model.SignerRate != nil && !process.IsNode():
		return *model.SignerRate
	case model != nil && model.NodeRate != nil:
		return *model.NodeRate
	default:
		return 0
	}
}

// NewLinkRule returns the rule of a cut or delay event.
func (l *Layout) NewLinkRule(event scenario.Event) (conditions.LinkRule, error) {
	sideA, errA := l.Select(event.A)
	sideB, errB := l.Select(event.B)
	if err := errors.Join(errA, errB); err != nil {
		return conditions.LinkRule{}, err
	}
	rule := conditions.LinkRule{
		A: listIndexes(sideA), B: listIndexes(sideB), Cut: event.Do == scenario.Cut, OneWay: event.OneWay,
	}
	if event.Do == scenario.Delay {
		if rule.ExtraDelay = event.ExtraRoundTrip.Duration(); !event.OneWay {
			rule.ExtraDelay /= 2
		}
	}
	return rule, nil
}

func listIndexes(processes []*Process) []int {
	indexes := make([]int, len(processes))
	for position, process := range processes {
		indexes[position] = process.Index
	}
	return indexes
}
