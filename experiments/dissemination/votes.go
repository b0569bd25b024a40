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

func (voter *voter) beginHeight() { voter.castVote(chain.StepPrevote) }

func (voter *voter) castVote(step chain.Step) {
	vote := chain.Message{Position: chain.Position{Height: voter.getHeight(), Step: step}, Block: chaintest.NewBlockID(fmt.Sprint(voter.getHeight()))}
	group := voter.SignGroup(voter.state.Validators, vote, voter.validatorIndex)
	voter.publish(group)
	voter.countVotes(group)
}

func (voter *voter) hasQuorum(signers chain.Bitmap) bool {
	return voter.state.Validators.HasQuorum(voter.state.Validators.SumPower(signers))
}

func (voter *voter) countVotes(group *chain.VoteGroup) {
	signers := voter.verified[group.Position]
	if group.Height != voter.getHeight() || voter.hasQuorum(signers) {
		return
	}
	signers.Merge(group.Signers)
	voter.verified[group.Position] = signers
	switch {
	case !voter.hasQuorum(signers):
	case group.Step == chain.StepPrevote:
		voter.castVote(chain.StepPrecommit)
	default:
		voter.recordCompletion(group.Height)
	}
}

func (voter *voter) OnVotes(group *chain.VoteGroup) {
	voter.mutex.Lock()
	defer voter.mutex.Unlock()
	voter.countVotes(group)
}

// newAggregatedVotes uses the product's gossip.
func (node *node) newAggregatedVotes(ctx context.Context) design {
	voter := &voter{node: node, verified: map[chain.Position]chain.Bitmap{}}
	node.startGossip(ctx, voter)
	voter.publish = node.gossip.PublishVotes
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

func (node *node) newDirectVotes(context.Context) design {
	direct := &directVotes{&voter{node: node, verified: map[chain.Position]chain.Bitmap{}}, map[chain.Message]*chain.VoteGroup{}, map[chain.Message]int64{}}
	direct.publish = func(group *chain.VoteGroup) {
		payload := chain.MustMarshal(group.ToProto())
		for _, peer := range node.host.Peers() {
			node.host.Send(peer.ID, directVoteChannel, payload)
		}
	}
	node.host.Register(directVoteChannel, experimentLimits, direct.receiveVote)
	return direct
}

func (direct *directVotes) receiveVote(_ p2p.ID, payload []byte) error {
	var wire chainpb.VoteGroup
	if err := wire.UnmarshalVTUnsafe(payload); err != nil {
		return err
	}
	vote, err := chain.VoteGroupFromProto(&wire)
	if err != nil {
		return err
	}
	direct.mutex.Lock()
	defer direct.mutex.Unlock()
	validators := direct.state.Validators
	if validators.HasQuorum(direct.powers[vote.Message]) {
		return nil
	}
	if direct.pending[vote.Message] == nil {
		direct.pending[vote.Message] = &chain.VoteGroup{Message: vote.Message}
	}
	for index, signature := range vote.All() {
		if direct.pending[vote.Message].Add(index, signature) {
			direct.powers[vote.Message] += validators.At(index).Power
		}
	}
	if !validators.HasQuorum(direct.powers[vote.Message]) {
		return nil
	}
	quorum := validators.TrimToQuorum(direct.pending[vote.Message])
	delete(direct.pending, vote.Message)
	if err := validators.VerifyGroups(chaintest.ChainID, quorum); err != nil {
		return err
	}
	direct.countVotes(quorum)
	return nil
}
