// Package equivocator makes a validator Byzantine without changing its node or its signer. It is a
// second peer that holds the raw key, reaches only half of the other nodes, and tells them of other
// proposals and votes than the validator's node sends.
package equivocator

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"net"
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
	host      *p2p.Host
	gossip    *gossip.Gossip
}

// New creates the peer. Run connects it.
func New(config Config) (*Equivocator, error) {
	peerConfig, environment := config.P2P, config.Environment
	network := &partialNetwork{Network: environment.Network, reachable: map[string]bool{}}
	for index := 0; index < len(peerConfig.Seeds); index += 2 {
		if _, address, err := p2p.ParseAddress(peerConfig.Seeds[index]); err == nil {
			network.reachable[address] = true
		}
	}
	peerConfig.Listen, peerConfig.Advertise, peerConfig.Private = "127.0.0.1:0", "", true
	environment.Network, environment.Logger = network, environment.Logger.With("component", "equivocator")
	host, err := p2p.New(p2p.Options{
		Config: peerConfig, Key: p2p.GenerateKey(), ChainID: config.State.ChainID, GenesisHash: config.State.GenesisHash,
		Moniker: "equivocator", ValidatorCount: config.State.Validators.Len(), Environment: environment,
	})
	if err != nil {
		return nil, fmt.Errorf("create the equivocator's peer: %w", err)
	}
	return &Equivocator{
		config: config, publicKey: chain.PublicKey(config.PrivateKey[ed25519.SeedSize:]), host: host,
		gossip: gossip.New(host, gossip.Options{ChainID: config.State.ChainID, Handler: idleHandler{}, Logger: environment.Logger}),
	}, nil
}

// Run keeps the peer connected until ctx ends.
func (equivocator *Equivocator) Run(ctx context.Context) error {
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error { return equivocator.host.Run(ctx) })
	tasks.Go(func() error { return equivocator.gossip.Run(ctx) })
	return tasks.Wait()
}

// HandleBlock schedules the conflicting messages of the height after state. It does not block.
func (equivocator *Equivocator) HandleBlock(state *chain.State, commit *chain.VoteGroup) {
	equivocator.gossip.SetState(state, commit)
	index, isValidator := state.Validators.IndexOf(equivocator.publicKey.Address())
	if !isValidator {
		return
	}
	// The node proposes one interval after the last block's time, so the two proposals race.
	proposalTime := state.LastBlockID.Timestamp().Add(state.Params.BlockInterval())
	id, parts := buildEmptyBlock(state, commit, proposalTime, equivocator.publicKey.Address())
	position := chain.Position{Height: state.Height + 1}
	if state.Validators.ProposerAt(0) == index {
		equivocator.schedule(time.Until(proposalTime), position, chain.StepProposal, id, func(proposal chain.SignedMessage) {
			equivocator.gossip.PublishProposal(proposal, parts)
		})
	}
	for _, step := range []chain.Step{chain.StepPrevote, chain.StepPrecommit} {
		equivocator.schedule(voteDelay, position, step, id, func(vote chain.SignedMessage) {
			equivocator.gossip.PublishVotes(chain.NewVoteGroup(index, vote))
		})
	}
}

// schedule is the test signer: after delay it signs without any protection, and records the signature.
func (equivocator *Equivocator) schedule(delay time.Duration, position chain.Position, step chain.Step, id chain.BlockID, publish func(chain.SignedMessage)) {
	position.Step = step
	message := chain.Message{Position: position, Block: id}
	if step == chain.StepProposal {
		message.POLRound = -1
	}
	time.AfterFunc(delay, func() {
		if !equivocator.config.IsActive() {
			return
		}
		signBytes := message.SignBytes(equivocator.config.State.ChainID)
		signed := chain.SignedMessage{Message: message, Signature: chain.Signature(ed25519.Sign(equivocator.config.PrivateKey, signBytes))}
		equivocator.config.Environment.Observer.ObserveSignatures([]platform.IssuedSignature{{PublicKey: equivocator.publicKey, Message: signed, SignBytes: signBytes}})
		publish(signed)
	})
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

// idleHandler ignores what the network delivers.
type idleHandler struct{}

func (idleHandler) OnProposal(chain.SignedMessage)                           {}
func (idleHandler) OnBlock(int64, chain.BlockID, []byte)                     {}
func (idleHandler) OnVotes(*chain.VoteGroup)                                 {}
func (idleHandler) OnConflict(int, chain.SignedMessage, chain.SignedMessage) {}
func (idleHandler) OnRecovery([]byte)                                        {}
func (idleHandler) OnPeerHeight(p2p.ID, int64)                               {}
func (idleHandler) OnReachability(int64, chain.Bitmap)                       {}
func (idleHandler) LoadBlock(int64, chain.BlockID) []byte                    { return nil }
