package simulator

import (
	"bytes"
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/consensus"
	"github.com/haltsafe/haltsafe/internal/signer/session"
)

const (
	repairInterval = 500 * time.Millisecond
	// repairPeerCount bounds the peers that one repair asks.
	repairPeerCount = 10
	// gossipRounds is the number of finished rounds whose messages a node keeps, besides complete polkas and commits.
	gossipRounds = 2
)

// gossipStore models internal/gossip: a direct broadcast, and periodic repair from any peer that
// has a message. It holds the current height only, in memory.
type gossipStore struct {
	proposals     []chain.SignedMessage
	votes         []*chain.VoteGroup
	blocks        []*block
	missingBlocks []chain.BlockID
	// lastCommit collects late precommits.
	lastCommit *chain.VoteGroup
	// nextHeight holds the deliveries that arrived one height early.
	nextHeight []func()
}

func (node *nodeProcess) resetGossip() {
	previous := node.gossip
	node.gossip = gossipStore{}
	if commit := node.view.LastCommit; commit != nil {
		node.gossip.lastCommit = commit.Clone()
		if late := previous.findVotes(commit.Message); late != nil {
			node.storeVotes(late)
		}
	}
	for _, deliver := range previous.nextHeight {
		deliver()
	}
}

func (store *gossipStore) findVotes(message chain.Message) *chain.VoteGroup {
	if store.lastCommit != nil && store.lastCommit.Message == message {
		return store.lastCommit
	}
	for _, group := range store.votes {
		if group.Position == message.Position && group.Block == message.Block {
			return group
		}
	}
	return nil
}

func (node *nodeProcess) isObsolete(group *chain.VoteGroup) bool {
	validators := node.view.State.Validators
	return group.Round < node.view.Round-gossipRounds && (group.Block.IsNil() || !validators.HasQuorum(validators.SumPower(group.Signers)))
}

func (node *nodeProcess) pruneGossip() {
	store := &node.gossip
	store.votes = slices.DeleteFunc(store.votes, node.isObsolete)
	store.proposals = slices.DeleteFunc(store.proposals, func(proposal chain.SignedMessage) bool { return proposal.Round < node.view.Round })
}

// storeVotes adds votes of the current height or of the last commit, and reports whether any was new.
func (node *nodeProcess) storeVotes(group *chain.VoteGroup) bool {
	held := node.gossip.findVotes(group.Message)
	if held == nil {
		if group.Height != node.getHeight() || node.isObsolete(group) {
			return false
		}
		node.gossip.votes = append(node.gossip.votes, group.Clone())
		return true
	}
	isChanged := false
	for index, signature := range group.All() {
		isChanged = held.Add(index, signature) || isChanged
	}
	return isChanged
}

func (node *nodeProcess) receiveVotes(group *chain.VoteGroup) {
	if group.Height == node.getHeight()+1 {
		node.gossip.nextHeight = append(node.gossip.nextHeight, func() { node.receiveVotes(group) })
		return
	}
	if !node.storeVotes(group) {
		return
	}
	if index, isValidator := node.view.State.Validators.IndexOf(node.validator.address); isValidator && group.Height == node.getHeight() {
		if vote, hasVoted := group.Get(index); hasVoted {
			node.session.ObserveSignature(node.getUptime(), vote)
		}
	}
	node.enqueueEvent(consensus.Votes{Group: group})
}

func (node *nodeProcess) receiveProposal(proposal chain.SignedMessage, content *block) {
	store := &node.gossip
	if proposal.Height == node.getHeight()+1 {
		store.nextHeight = append(store.nextHeight, func() { node.receiveProposal(proposal, content) })
	}
	if proposal.Height != node.getHeight() || slices.Contains(store.proposals, proposal) {
		return
	}
	store.proposals = append(store.proposals, proposal)
	node.enqueueEvent(consensus.Proposal{Proposal: proposal})
	if content != nil {
		node.receiveBlock(content)
	} else {
		node.fetchBlock(proposal.Block)
	}
}

func (node *nodeProcess) receiveBlock(content *block) {
	if store := &node.gossip; content.height == node.getHeight() && !slices.Contains(store.blocks, content) {
		store.blocks = append(store.blocks, content)
		store.missingBlocks = slices.DeleteFunc(store.missingBlocks, func(id chain.BlockID) bool { return id == content.id })
		node.validateBlock(content)
	}
}

func (node *nodeProcess) receiveClaim(claim *chain.Claim) {
	if !slices.Contains(node.claims, claim) {
		node.claims = append(node.claims, claim)
	}
}

func (world *world) sendToNode(from *host, to *nodeProcess, receive func(*nodeProcess)) {
	world.send(from, &to.host, func() {
		receive(to)
		to.flush()
	})
}

// sendMessage is sendToNode for a proposal or vote, which the adversary may withhold.
func (world *world) sendMessage(from *host, to *nodeProcess, message chain.Message, receive func(*nodeProcess)) {
	if world.isWithheld == nil || !world.isWithheld(to, message) {
		world.sendToNode(from, to, receive)
	}
}

func (node *nodeProcess) broadcastMessage(message chain.Message, receive func(*nodeProcess)) {
	for _, peer := range node.world.nodes {
		if peer != node {
			node.world.sendMessage(&node.host, peer, message, receive)
		}
	}
}

func (node *nodeProcess) publishVotes(group *chain.VoteGroup) {
	if node.storeVotes(group) {
		node.broadcastMessage(group.Message, func(peer *nodeProcess) { peer.receiveVotes(group) })
	}
}

func (node *nodeProcess) publishProposal(proposal chain.SignedMessage) {
	if !slices.Contains(node.gossip.proposals, proposal) {
		node.gossip.proposals = append(node.gossip.proposals, proposal)
	}
	content := node.findBlock(proposal.Block)
	if content == nil {
		node.world.failf(failureInvariant, "%s publishes %v without holding its block", node.name, proposal.Message)
	}
	node.broadcastMessage(proposal.Message, func(peer *nodeProcess) { peer.receiveProposal(proposal, content) })
}

func (node *nodeProcess) publishClaim(claim *chain.Claim) {
	world := node.world
	if !slices.Contains(world.ledger.submittedClaims, claim) {
		world.ledger.submittedClaims = append(world.ledger.submittedClaims, claim)
		world.tracef(node.name, "submits claim %d", claim.Sequence)
	}
	node.receiveClaim(claim)
	for _, peer := range world.nodes {
		if peer != node {
			world.send(&node.host, &peer.host, func() { peer.receiveClaim(claim) })
		}
	}
}

func (world *world) sendRecovery(from *host, origin chain.Address, recovery session.Recovery) {
	if recovery.To == (chain.Address{}) {
		for _, adversary := range world.adversaries {
			adversary.handleRecovery(recovery.Payload)
		}
	}
	for _, peer := range world.nodes {
		if &peer.host != from && (recovery.To == chain.Address{} || recovery.To == peer.validator.address) {
			world.count(counterRecoveryMessages)
			world.sendToNode(from, peer, func(peer *nodeProcess) { peer.session.HandleRecovery(peer.getUptime(), origin, recovery.Payload) })
		}
	}
}

func (node *nodeProcess) scheduleRepair() {
	world := node.world
	world.scheduleOn(&node.host, world.drawDuration(repairInterval/2, repairInterval*3/2), func() {
		node.updateReachability()
		first := world.random.IntN(len(world.nodes))
		for offset := range min(len(world.nodes), repairPeerCount) {
			if peer := world.nodes[(first+offset)%len(world.nodes)]; peer != node && world.canExchange(&node.host, &peer.host) {
				node.repairFrom(peer)
			}
		}
		node.flush()
		node.scheduleRepair()
	})
}

func (node *nodeProcess) updateReachability() {
	var reachable chain.Bitmap
	markReachable := func(validator *validator) {
		if index, isValidator := node.view.State.Validators.IndexOf(validator.address); isValidator {
			reachable.Set(index)
		}
	}
	for _, peer := range node.world.nodes {
		if node.world.isLinkOpen(&peer.host, &node.host) {
			markReachable(peer.validator)
		}
	}
	for _, adversary := range node.world.adversaries {
		markReachable(adversary.validator)
	}
	if !bytes.Equal(reachable, node.view.Reachable) {
		node.view.Reachable = reachable
		node.session.SetView(node.getUptime(), node.view)
		node.enqueueEvent(consensus.Reachability{Reachable: reachable})
	}
}

// repairFrom makes peer send what it has and node lacks.
func (node *nodeProcess) repairFrom(peer *nodeProcess) {
	world, height := node.world, node.getHeight()
	sendMissingVotes := func(group *chain.VoteGroup) {
		if held := node.gossip.findVotes(group.Message); held == nil || len(group.Signers.Without(held.Signers)) > 0 {
			copied := group.Clone()
			world.sendMessage(&peer.host, node, group.Message, func(node *nodeProcess) { node.receiveVotes(copied) })
		}
	}
	switch lead := peer.getHeight() - height; {
	case lead < 0:
		return
	case lead > 1:
		node.syncBlocksFrom(peer)
		return
	case lead == 1:
		sendMissingVotes(peer.gossip.lastCommit)
	default:
		if commit := peer.gossip.lastCommit; commit != nil && commit.Message == node.gossip.lastCommit.Message {
			sendMissingVotes(commit)
		}
		for _, group := range peer.gossip.votes {
			if !node.isObsolete(group) {
				sendMissingVotes(group)
			}
		}
		for _, proposal := range peer.gossip.proposals {
			if proposal.Round >= node.view.Round && !slices.Contains(node.gossip.proposals, proposal) {
				content := peer.findBlock(proposal.Block)
				world.sendMessage(&peer.host, node, proposal.Message, func(node *nodeProcess) { node.receiveProposal(proposal, content) })
			}
		}
		for _, claim := range peer.claims {
			node.receiveClaim(claim)
		}
	}
	for _, id := range node.gossip.missingBlocks {
		if content := peer.findBlock(id); content != nil {
			world.sendToNode(&peer.host, node, func(node *nodeProcess) { node.receiveBlock(content) })
		}
	}
}

// syncBlocksFrom models internal/catchup.
func (node *nodeProcess) syncBlocksFrom(peer *nodeProcess) {
	commits := peer.disk.commits
	node.world.sendMessage(&peer.host, node, commits[node.getHeight()-1].Message, func(node *nodeProcess) {
		if appliedCount := len(node.disk.commits); appliedCount < len(commits) {
			node.view.CaughtUp = false
			node.session.SetView(node.getUptime(), node.view)
			node.runLater(4*node.world.plan.maxWorkTime, func() { node.applyCommits(commits[appliedCount:]...) })
		}
	})
}
