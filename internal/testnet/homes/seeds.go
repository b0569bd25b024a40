package homes

import (
	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/p2p"
	"github.com/haltsafe/haltsafe/internal/testnet/layout"
)

// selectSeeds returns the addresses of the nodes that will be relays, and then of as many replacements.
// A network whose nodes all start with these seeds opens no connection that it closes later.
func (g *generator) selectSeeds(nodes []*layout.Process) ([]string, error) {
	var members []chain.Validator
	for _, validator := range g.validators {
		members = append(members, chain.Validator{PublicKey: validator.PublicKey, Power: validator.Power})
	}
	validators, err := chain.NewValidatorSet(members)
	if err != nil {
		return nil, err
	}
	ranked := p2p.RankCandidates(nodes, validators, func(process *layout.Process) p2p.Candidate {
		return p2p.Candidate{ID: g.deriveNodeKey(process).ID(), Endorser: members[process.Validator-1].PublicKey.Address()}
	})
	var seeds []string
	for _, process := range ranked[:min(len(ranked), 2*p2p.ComputeRelayCount(len(members)))] {
		seeds = append(seeds, p2p.FormatAddress(g.deriveNodeKey(process).ID(), process.Address))
	}
	return seeds, nil
}
