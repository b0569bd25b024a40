package node

import (
	"errors"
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
	state, isMesh := n.executor.State(), isMeshDefault || n.hooks.IsMesh
	var endorsement *chain.Endorsement
	if n.signer != nil {
		endorsement = n.signer.EndorseNode(chain.PublicKey(key.ID()))
		if endorsement == nil {
			return errors.New("the signer credential has no endorsement; replace it with `haltsafe signer credential issue`")
		}
		n.endorsements = map[chain.Address]*chain.Endorsement{n.address: endorsement}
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
	if isMesh {
		n.openMesh()
	} else {
		n.openGossip()
	}
	return nil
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
	if n.signer != nil {
		signerProbe = n.signer
	}
	n.gossip = gossip.New(n.host, gossip.Options{
		ChainID: state.ChainID, Handler: handler, OnStatements: handler.handleStatements, OnBadBlock: handler.OnBadBlock,
		OnRecoveryFrom: handler.handleRecovery, OnPreference: handler.handlePreference,
		OnCongestedValidators: handler.handleCongestion, OnBody: handler.handleBody,
		OnBlockProgress: handler.OnBlockProgress, Signer: signerProbe, Hooks: n.hooks.Gossip, Logger: n.env.Logger,
	})
	n.network = n.gossip
}
