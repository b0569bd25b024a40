package main

import (
	"context"
	"fmt"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/chain/chainpb"
	"github.com/haltsafe/haltsafe/internal/chain/chaintest"
	"github.com/haltsafe/haltsafe/internal/p2p"
)

// voter prevotes when a height begins, precommits on a polka, and completes on a commit.
type voter struct {
	*node
	publish  func(*chain.VoteGroup)
	verified map[chain.Position]chain.Bitmap
}

func (v *voter) beginHeight() { v.castVote(chain.StepPrevote) }

func (v *voter) castVote(step chain.Step) {
	vote := chain.Message{
		Position: chain.Position{Height: v.getHeight(), Step: step}, Block: chaintest.NewBlockID(fmt.Sprint(v.getHeight())),
	}
	group := v.SignGroup(v.state.Validators, vote, v.validatorIndex)
	v.publish(group)
	v.countVotes(group)
}

func (v *voter) hasQuorum(signers chain.Bitmap) bool {
	return v.state.Validators.HasQuorum(v.state.Validators.SumPower(signers))
}

func (v *voter) countVotes(group *chain.VoteGroup) {
	signers := v.verified[group.Position]
	if group.Height != v.getHeight() || v.hasQuorum(signers) {
		return
	}
	signers.Merge(group.Signers)
	v.verified[group.Position] = signers
	switch {
	case !v.hasQuorum(signers):
	case group.Step == chain.StepPrevote:
		v.castVote(chain.StepPrecommit)
	default:
		v.recordCompletion(group.Height)
	}
}

func (v *voter) OnVotes(group *chain.VoteGroup) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.countVotes(group)
}

// newAggregatedVotes uses the product's gossip.
func (n *node) newAggregatedVotes(ctx context.Context) design {
	voter := &voter{node: n, verified: map[chain.Position]chain.Bitmap{}}
	n.startGossip(ctx, voter)
	voter.publish = n.gossip.PublishVotes
	return voter
}

// directVotes sends each vote to every node. Like the product, it verifies a step's votes in one
// batch once they hold a quorum. It has no repair and no reachability, which favors it.
type directVotes struct {
	*voter
	// pending holds the unverified votes of each step, and powers their sum.
	pending map[chain.Message]*chain.VoteGroup
	powers  map[chain.Message]int64
}

func (n *node) newDirectVotes(context.Context) design {
	direct := &directVotes{
		&voter{node: n, verified: map[chain.Position]chain.Bitmap{}}, map[chain.Message]*chain.VoteGroup{},
		map[chain.Message]int64{},
	}
	direct.publish = func(group *chain.VoteGroup) {
		payload := chain.MustMarshal(group.ToProto())
		for _, peer := range n.host.Peers() {
			n.host.Send(peer.ID, directVoteChannel, payload)
		}
	}
	n.host.Register(directVoteChannel, experimentLimits, direct.receiveVote)
	return direct
}

func (v *directVotes) receiveVote(_ p2p.ID, payload []byte) error {
	var wire chainpb.VoteGroup
	if err := wire.UnmarshalVTUnsafe(payload); err != nil {
		return err
	}
	vote, err := chain.VoteGroupFromProto(&wire)
	if err != nil {
		return err
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	validators := v.state.Validators
	if validators.HasQuorum(v.powers[vote.Message]) {
		return nil
	}
	if v.pending[vote.Message] == nil {
		v.pending[vote.Message] = &chain.VoteGroup{Message: vote.Message}
	}
	for index, signature := range vote.All() {
		if v.pending[vote.Message].Add(index, signature) {
			v.powers[vote.Message] += validators.At(index).Power
		}
	}
	if !validators.HasQuorum(v.powers[vote.Message]) {
		return nil
	}
	quorum := validators.TrimToQuorum(v.pending[vote.Message])
	delete(v.pending, vote.Message)
	if err := validators.VerifyGroups(chaintest.ChainID, quorum); err != nil {
		return err
	}
	v.countVotes(quorum)
	return nil
}
