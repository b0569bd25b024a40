// Package equivocator makes a validator Byzantine without changing its node or its signer. Two extra
// peers hold the raw key, each reaches half of the other nodes, and they send conflicting proposals and votes.
package equivocator

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"net"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/execution"
	"github.com/haltsafe/haltsafe/internal/gossip"
	"github.com/haltsafe/haltsafe/internal/p2p"
	"github.com/haltsafe/haltsafe/internal/platform"
)

// voteDelay gives the other nodes time to execute the last block, so that they accept votes for the next.
const voteDelay = 250 * time.Millisecond

// Config describes one equivocator.
type Config struct {
	PrivateKey ed25519.PrivateKey
	// P2P is the configuration of the validator's node.
	P2P         p2p.Config
	Environment platform.Environment
	// State is any recent state of the chain.
	State *chain.State
	// IsActive reports whether the equivocator should sign now.
	IsActive func() bool
}

// Equivocator follows the blocks that its node applies.
type Equivocator struct {
	config    Config
	publicKey chain.PublicKey
	state     atomic.Pointer[chain.State]
	// dissenter votes for a block of its own. follower votes for the real proposal: the validator's
	// node may not, since a signer that sees its key vote without it concludes that it was restored.
	dissenter, follower *peer
}

// peer is a private node that reaches half of the relays.
type peer struct {
	host   *p2p.Host
	gossip *gossip.Gossip
}

// New creates the two peers. Run connects them.
func New(config Config) (equivocator *Equivocator, err error) {
	equivocator = &Equivocator{config: config, publicKey: chain.PublicKey(config.PrivateKey[ed25519.SeedSize:])}
	equivocator.state.Store(config.State)
	if equivocator.dissenter, err = newPeer(config, 0, func(chain.SignedMessage) {}); err != nil {
		return nil, err
	}
	equivocator.follower, err = newPeer(config, 1, func(proposal chain.SignedMessage) {
		equivocator.publishVotes(equivocator.follower, proposal.Position, proposal.Block)
	})
	return equivocator, err
}

// newPeer returns a peer that reaches every second seed, from firstSeedIndex on.
func newPeer(config Config, firstSeedIndex int, onProposal func(chain.SignedMessage)) (*peer, error) {
	peerConfig, environment := config.P2P, config.Environment
	network := &partialNetwork{Network: environment.Network, reachable: map[string]bool{}}
	for index := firstSeedIndex; index < len(peerConfig.Seeds); index += 2 {
		if _, address, err := p2p.ParseAddress(peerConfig.Seeds[index]); err == nil {
			network.reachable[address] = true
		}
	}
	peerConfig.Listen, peerConfig.Advertise, peerConfig.Private = "127.0.0.1:0", "", true
	environment.Network, environment.Logger = network, environment.Logger.With("component", "equivocator")
	host, err := p2p.New(p2p.Options{
		Config: peerConfig, Key: p2p.GenerateKey(), ChainID: config.State.ChainID, GenesisHash: config.State.GenesisHash,
		Moniker: "equivocator", Validators: config.State.Validators, Environment: environment,
	})
	if err != nil {
		return nil, fmt.Errorf("create the equivocator's peer: %w", err)
	}
	return &peer{host, gossip.New(host, gossip.Options{ChainID: config.State.ChainID, Handler: proposalHandler(onProposal), Logger: environment.Logger})}, nil
}

// Run keeps the peers connected until ctx ends.
func (equivocator *Equivocator) Run(ctx context.Context) error {
	tasks, ctx := errgroup.WithContext(ctx)
	for _, peer := range []*peer{equivocator.dissenter, equivocator.follower} {
		tasks.Go(func() error { return peer.host.Run(ctx) })
		tasks.Go(func() error { return peer.gossip.Run(ctx) })
	}
	return tasks.Wait()
}

// HandleBlock schedules the conflicting messages of the height after state. It does not block.
func (equivocator *Equivocator) HandleBlock(state *chain.State, commit *chain.VoteGroup) {
	equivocator.state.Store(state)
	equivocator.dissenter.gossip.SetState(state, commit)
	equivocator.follower.gossip.SetState(state, commit)
	// The node proposes one interval after the last block's time, so the two proposals race.
	proposalTime := state.LastBlockID.Timestamp().Add(state.Params.BlockInterval())
	id, parts := buildEmptyBlock(state, commit, proposalTime, equivocator.publicKey.Address())
	position := chain.Position{Height: state.Height + 1, Step: chain.StepProposal}
	if state.Validators.At(state.Validators.ProposerAt(0)).PublicKey == equivocator.publicKey {
		time.AfterFunc(time.Until(proposalTime), func() {
			if equivocator.config.IsActive() {
				equivocator.dissenter.gossip.PublishProposal(equivocator.signMessage(chain.Message{Position: position, Block: id, POLRound: -1}), parts)
			}
		})
	}
	time.AfterFunc(voteDelay, func() { equivocator.publishVotes(equivocator.dissenter, position, id) })
}

// publishVotes sends a prevote and a precommit for id in the round of position.
func (equivocator *Equivocator) publishVotes(sender *peer, position chain.Position, id chain.BlockID) {
	state := equivocator.state.Load()
	index, isValidator := state.Validators.IndexOf(equivocator.publicKey.Address())
	if !isValidator || position.Height != state.Height+1 || !equivocator.config.IsActive() {
		return
	}
	for _, position.Step = range []chain.Step{chain.StepPrevote, chain.StepPrecommit} {
		sender.gossip.PublishVotes(chain.NewVoteGroup(index, equivocator.signMessage(chain.Message{Position: position, Block: id})))
	}
}

// signMessage is the test signer: it signs without any protection, and records the signature.
func (equivocator *Equivocator) signMessage(message chain.Message) chain.SignedMessage {
	signBytes := message.SignBytes(equivocator.config.State.ChainID)
	signed := chain.SignedMessage{Message: message, Signature: chain.Signature(ed25519.Sign(equivocator.config.PrivateKey, signBytes))}
	equivocator.config.Environment.Observer.ObserveSignatures([]platform.IssuedSignature{{PublicKey: equivocator.publicKey, Message: signed, SignBytes: signBytes}})
	return signed
}

// buildEmptyBlock returns a valid successor of state.
func buildEmptyBlock(state *chain.State, lastCommit *chain.VoteGroup, blockTime time.Time, proposer chain.Address) (chain.BlockID, *gossip.Parts) {
	block := &chain.Block{LastCommit: lastCommit}
	block.Header = execution.NewHeader(state, block, sha256.Sum256(nil), blockTime, proposer[:])
	encoded, err := block.Encode()
	if err != nil {
		panic(fmt.Sprintf("encode the empty block after height %d: %v", state.Height, err))
	}
	parts := gossip.SplitBlock(encoded)
	return chain.BlockID{Hash: block.Hash(), PartsHash: parts.Hash, PartCount: parts.Count, Time: blockTime.UnixNano()}, parts
}

// partialNetwork dials only some addresses.
type partialNetwork struct {
	platform.Network
	reachable map[string]bool
}

func (network *partialNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	if !network.reachable[address] {
		return nil, errors.New("the equivocator avoids this peer")
	}
	return network.Network.Dial(ctx, address)
}

// proposalHandler ignores all that the network delivers, except for proposals.
type proposalHandler func(chain.SignedMessage)

func (handler proposalHandler) OnProposal(proposal chain.SignedMessage) { handler(proposal) }

func (proposalHandler) OnBlock(int64, chain.BlockID, []byte)                     {}
func (proposalHandler) OnVotes(*chain.VoteGroup)                                 {}
func (proposalHandler) OnConflict(int, chain.SignedMessage, chain.SignedMessage) {}
func (proposalHandler) OnRecovery([]byte)                                        {}
func (proposalHandler) OnPeerHeight(p2p.ID, int64)                               {}
func (proposalHandler) OnReachability(int64, chain.Bitmap)                       {}
func (proposalHandler) LoadBlock(int64, chain.BlockID) []byte                    { return nil }
