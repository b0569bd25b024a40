package node

import (
	"path/filepath"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/node/meshnet"
	"github.com/haltsafe/haltsafe/internal/p2p"
	"github.com/haltsafe/haltsafe/internal/routing"
)

func (n *node) openNetwork() error {
	key, err := p2p.LoadKey(KeyPath(n.home))
	if err != nil {
		return err
	}
	state := n.executor.State()
	endorsements, err := n.listEndorsements(chain.PublicKey(key.ID()))
	if err != nil {
		return err
	}
	n.setEndorsements(endorsements)
	var endorsement *chain.Endorsement
	if len(endorsements) > 0 {
		endorsement = endorsements[0]
	}
	n.host, err = p2p.New(p2p.Options{
		Config: n.config.P2P, Key: key, ChainID: state.ChainID, GenesisHash: state.GenesisHash,
		AddressBookPath: filepath.Join(n.home, "data", "peers"),
		Moniker:         n.config.Moniker, Endorsement: endorsement, Validators: state.Validators, Environment: n.env,
	})
	if err != nil {
		return err
	}
	n.network = meshnet.New(n.host, meshnet.Options{
		State: state, Handler: networkHandler{n}, Logger: n.env.Logger, IsWithheld: n.hooks.IsWithheld,
		BlockHooks: n.hooks.Blocks,
		Statements: meshnet.StatementOptions{
			GetAnswerAges: n.getAnswerAges, RequestAnswers: n.signer.RequestAnswers,
			ClaimsAllReachable: n.hooks.ClaimsAllReachable,
		},
	})
	n.network.RegisterReceiver(routing.RecoveryTopic, networkHandler{n}.handleRecovery)
	return n.announceEndorsements(endorsements)
}

// getAnswerAges returns the time within which the signer of each key has answered.
func (n *node) getAnswerAges() map[chain.Address]time.Duration {
	ages := map[chain.Address]time.Duration{}
	for _, signer := range n.signer.ListConditions() {
		ages[signer.Key.Address()] = signer.AnswerAge
	}
	return ages
}
