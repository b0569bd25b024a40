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

// gossipStore models the mesh: a direct broadcast, and periodic repair from any peer that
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

func (n *nodeProcess) resetGossip() {
	previous := n.gossip
	n.gossip = gossipStore{}
	if commit := n.view.LastCommit; commit != nil {
		n.gossip.lastCommit = commit.Clone()
		if late := previous.findVotes(commit.Message); late != nil {
			n.storeVotes(late)
		}
	}
	for _, deliver := range previous.nextHeight {
		deliver()
	}
}

func (s *gossipStore) findVotes(message chain.Message) *chain.VoteGroup {
	if s.lastCommit != nil && s.lastCommit.Message == message {
		return s.lastCommit
	}
	for _, group := range s.votes {
		if group.Position == message.Position && group.Block == message.Block {
			return group
		}
	}
	return nil
}

func (n *nodeProcess) isObsolete(group *chain.VoteGroup) bool {
	validators := n.view.State.Validators
	return group.Round < n.view.Round-gossipRounds &&
		(group.Block.IsNil() || !validators.HasQuorum(validators.SumPower(group.Signers)))
}

func (n *nodeProcess) pruneGossip() {
	store := &n.gossip
	store.votes = slices.DeleteFunc(store.votes, n.isObsolete)
	store.proposals = slices.DeleteFunc(store.proposals, func(proposal chain.SignedMessage) bool {
		return proposal.Round < n.view.Round
	})
}

// storeVotes adds votes of the current height or of the last commit, and reports whether any was new.
func (n *nodeProcess) storeVotes(group *chain.VoteGroup) bool {
	held := n.gossip.findVotes(group.Message)
	if held == nil {
		if group.Height != n.getHeight() || n.isObsolete(group) {
			return false
		}
		n.gossip.votes = append(n.gossip.votes, group.Clone())
		return true
	}
	isChanged := false
	for index, signature := range group.All() {
		isChanged = held.Add(index, signature) || isChanged
	}
	return isChanged
}

func (n *nodeProcess) receiveVotes(group *chain.VoteGroup) {
	if group.Height == n.getHeight()+1 {
		n.gossip.nextHeight = append(n.gossip.nextHeight, func() { n.receiveVotes(group) })
		return
	}
	if !n.storeVotes(group) {
		return
	}
	if group.Height == n.getHeight() {
		n.session.ObserveVotes(n.view.State.Validators, group)
	}
	n.enqueueEvent(consensus.Votes{Group: group})
}

func (n *nodeProcess) receiveProposal(proposal chain.SignedMessage, content *block) {
	store := &n.gossip
	if proposal.Height == n.getHeight()+1 {
		store.nextHeight = append(store.nextHeight, func() { n.receiveProposal(proposal, content) })
	}
	if proposal.Height != n.getHeight() || slices.Contains(store.proposals, proposal) {
		return
	}
	store.proposals = append(store.proposals, proposal)
	n.enqueueEvent(consensus.Proposal{Proposal: proposal})
	if content != nil {
		n.receiveBlock(content)
	} else {
		n.fetchBlock(proposal.Block)
	}
}

func (n *nodeProcess) receiveBlock(content *block) {
	if store := &n.gossip; content.height == n.getHeight() && !slices.Contains(store.blocks, content) {
		store.blocks = append(store.blocks, content)
		store.missingBlocks = slices.DeleteFunc(store.missingBlocks, func(id chain.BlockID) bool {
			return id == content.id
		})
		n.validateBlock(content)
	}
}

func (n *nodeProcess) receiveClaim(claim *chain.Claim) {
	if !slices.Contains(n.claims, claim) {
		n.claims = append(n.claims, claim)
	}
}

func (w *world) sendToNode(from *host, to *nodeProcess, receive func(*nodeProcess)) {
	w.send(from, &to.host, func() {
		receive(to)
		to.flush()
	})
}

// sendMessage is sendToNode for a proposal or vote, which the adversary may withhold.
func (w *world) sendMessage(from *host, to *nodeProcess, message chain.Message, receive func(*nodeProcess)) {
	if w.isWithheld == nil || !w.isWithheld(to, message) {
		w.sendToNode(from, to, receive)
	}
}

func (n *nodeProcess) broadcastMessage(message chain.Message, receive func(*nodeProcess)) {
	for _, peer := range n.world.nodes {
		if peer != n {
			n.world.sendMessage(&n.host, peer, message, receive)
		}
	}
}

func (n *nodeProcess) publishVotes(group *chain.VoteGroup) {
	if n.storeVotes(group) {
		n.broadcastMessage(group.Message, func(peer *nodeProcess) { peer.receiveVotes(group) })
	}
}

func (n *nodeProcess) publishProposal(proposal chain.SignedMessage) {
	if !slices.Contains(n.gossip.proposals, proposal) {
		n.gossip.proposals = append(n.gossip.proposals, proposal)
	}
	content := n.findBlock(proposal.Block)
	if content == nil {
		n.world.failf(failureInvariant, "%s publishes %v without holding its block", n.name, proposal.Message)
	}
	n.broadcastMessage(proposal.Message, func(peer *nodeProcess) { peer.receiveProposal(proposal, content) })
}

func (n *nodeProcess) publishClaim(claim *chain.Claim) {
	world := n.world
	if !slices.Contains(world.ledger.submittedClaims, claim) {
		world.ledger.submittedClaims = append(world.ledger.submittedClaims, claim)
		world.tracef(n.name, "submits claim %d", claim.Sequence)
	}
	n.receiveClaim(claim)
	for _, peer := range world.nodes {
		if peer != n {
			world.send(&n.host, &peer.host, func() { peer.receiveClaim(claim) })
		}
	}
}

func (w *world) sendRecovery(from *host, origins []chain.Address, recovery session.GroupRecovery) {
	if recovery.To == (chain.Address{}) {
		for _, adversary := range w.adversaries {
			adversary.handleRecovery(recovery.Payload)
		}
	}
	for _, peer := range w.nodes {
		isAddressed := recovery.To == chain.Address{} || slices.Contains(peer.listAddresses(), recovery.To)
		if &peer.host == from || !isAddressed || peer.sharesNodeKey(from) {
			continue
		}
		w.count(counterRecoveryMessages)
		send := func() {
			w.sendToNode(from, peer, func(peer *nodeProcess) {
				peer.session.HandleRecovery(peer.getUptime(), origins, recovery.Payload)
			})
		}
		if !recovery.IsVeto || w.maxVetoDelay == 0 && w.vetoLossPercent == 0 {
			send()
		} else if !w.drawPercent(w.vetoLossPercent) {
			w.schedule(w.drawDuration(0, w.maxVetoDelay), send)
		}
	}
}

// sharesNodeKey reports whether other is a node with this one's node key. Their peers then keep only one of the two.
func (n *nodeProcess) sharesNodeKey(other *host) bool {
	return slices.ContainsFunc(n.world.nodes, func(node *nodeProcess) bool {
		return &node.host == other && (node.keyOwner == n || n.keyOwner == node)
	})
}

func (n *nodeProcess) scheduleRepair() {
	world := n.world
	world.scheduleOn(&n.host, world.drawDuration(repairInterval/2, repairInterval*3/2), func() {
		n.updateReachability()
		if n.session.SetNodeCloneTime(0); n.keyOwner != nil && n.keyOwner.isUp {
			n.session.SetNodeCloneTime(n.getUptime())
		}
		first := world.random.IntN(len(world.nodes))
		for offset := range min(len(world.nodes), repairPeerCount) {
			if peer := world.nodes[(first+offset)%len(world.nodes)]; peer != n &&
				world.canExchange(&n.host, &peer.host) {
				n.repairFrom(peer)
			}
		}
		n.flush()
		n.scheduleRepair()
	})
}

func (n *nodeProcess) updateReachability() {
	var reachable chain.Bitmap
	markReachable := func(addresses ...chain.Address) {
		for _, address := range addresses {
			if index, isValidator := n.view.State.Validators.IndexOf(address); isValidator {
				reachable.Set(index)
			}
		}
	}
	for _, peer := range n.world.nodes {
		if n.world.isLinkOpen(&peer.host, &n.host) {
			markReachable(peer.listAddresses()...)
		}
	}
	for _, adversary := range n.world.adversaries {
		markReachable(adversary.validator.address)
	}
	if !bytes.Equal(reachable, n.view.Reachable) {
		n.view.Reachable = reachable
		n.session.SetView(n.getUptime(), n.view)
		n.enqueueEvent(consensus.Reachability{Reachable: reachable})
	}
}

// repairFrom makes peer send what it has and node lacks.
func (n *nodeProcess) repairFrom(peer *nodeProcess) {
	world, height := n.world, n.getHeight()
	sendMissingVotes := func(group *chain.VoteGroup) {
		if held := n.gossip.findVotes(group.Message); held == nil || len(group.Signers.Without(held.Signers)) > 0 {
			copied := group.Clone()
			world.sendMessage(&peer.host, n, group.Message, func(node *nodeProcess) { node.receiveVotes(copied) })
		}
	}
	switch lead := peer.getHeight() - height; {
	case lead < 0:
		return
	case lead > 1:
		n.syncBlocksFrom(peer)
		return
	case lead == 1:
		sendMissingVotes(peer.gossip.lastCommit)
	default:
		if commit := peer.gossip.lastCommit; commit != nil && commit.Message == n.gossip.lastCommit.Message {
			sendMissingVotes(commit)
		}
		for _, group := range peer.gossip.votes {
			if !n.isObsolete(group) {
				sendMissingVotes(group)
			}
		}
		for _, proposal := range peer.gossip.proposals {
			if proposal.Round >= n.view.Round && !slices.Contains(n.gossip.proposals, proposal) {
				content := peer.findBlock(proposal.Block)
				world.sendMessage(&peer.host, n, proposal.Message, func(node *nodeProcess) {
					node.receiveProposal(proposal, content)
				})
			}
		}
		for _, claim := range peer.claims {
			n.receiveClaim(claim)
		}
	}
	for _, id := range n.gossip.missingBlocks {
		if content := peer.findBlock(id); content != nil {
			world.sendToNode(&peer.host, n, func(node *nodeProcess) { node.receiveBlock(content) })
		}
	}
}

// syncBlocksFrom models internal/catchup.
func (n *nodeProcess) syncBlocksFrom(peer *nodeProcess) {
	commits := peer.disk.commits
	n.world.sendMessage(&peer.host, n, commits[n.getHeight()-1].Message, func(node *nodeProcess) {
		if appliedCount := len(node.disk.commits); appliedCount < len(commits) {
			node.view.CaughtUp = false
			node.session.SetView(node.getUptime(), node.view)
			node.runLater(4*node.world.plan.maxWorkTime, func() { node.applyCommits(commits[appliedCount:]...) })
		}
	})
}
