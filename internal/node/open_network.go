package node

import (
	"path/filepath"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/gossip"
	"github.com/haltsafe/haltsafe/internal/node/meshnet"
	"github.com/haltsafe/haltsafe/internal/p2p"
)

func (n *node) openNetwork() error {
	key, err := p2p.LoadKey(KeyPath(n.home))
	if err != nil {
		return err
	}
	state, isMesh := n.executor.State(), n.isMesh()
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
		IsMesh: isMesh,
	})
	if err != nil {
		return err
	}
	if !isMesh {
		n.openGossip()
		return nil
	}
	n.openMesh()
	return n.announceEndorsements(endorsements)
}

func (n *node) openMesh() {
	n.mesh = meshnet.New(n.host, meshnet.Options{
		State: n.executor.State(), Handler: gossipHandler{n}, Logger: n.env.Logger, IsWithheld: n.hooks.IsWithheld,

		BlockHooks: n.hooks.Blocks,

		Statements: n.newStatementOptions(),
	})
	n.network = n.mesh
	n.connectSignerToMesh()
}

func (n *node) openGossip() {
	state, handler := n.executor.State(), gossipHandler{n}
	var signerProbe gossip.SignerProbe
	if keys := n.listKeys(); len(keys) > 0 {
		signerProbe = singleKeyProbe{n.signer, keys[0]}
	}
	n.gossip = gossip.New(n.host, gossip.Options{
		ChainID: state.ChainID, Handler: handler, OnStatements: handler.handleStatements, OnBadBlock: handler.OnBadBlock,
		OnRecoveryFrom:        func(origin chain.Address, payload []byte) { handler.handleRecovery(origin, nil, payload) },
		OnPreference:          handler.handlePreference,
		OnCongestedValidators: handler.handleCongestion, OnBody: handler.handleBody,
		OnBlockProgress: handler.OnBlockProgress, Signer: signerProbe, Hooks: n.hooks.Gossip, Logger: n.env.Logger,
	})
	n.network = n.gossip
}
