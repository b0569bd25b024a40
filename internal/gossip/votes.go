package gossip

import (
	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/gossip/gossippb"
	"github.com/haltsafe/haltsafe/internal/votefeed/votestore"
)

// receiveVotes stores the votes of an envelope. It runs outside the mutex.
func (g *Gossip) receiveVotes(peer *peerState, envelope *gossippb.Envelope) error {
	groupsByHeight := map[int64][]*chain.VoteGroup{}
	for _, wire := range envelope.Votes {
		group, err := chain.VoteGroupFromProto(wire)
		if err != nil {
			return err
		}
		groupsByHeight[group.Height] = append(groupsByHeight[group.Height], group)
	}
	delivery := votestore.DeliveryForwarded
	if envelope.HasOwnVotes {
		delivery = votestore.DeliveryCollected
	}
	for height, groups := range groupsByHeight {
		if err := g.storeVotes(peer, height, groups, delivery); err != nil {
			return err
		}
	}
	return nil
}

func (g *Gossip) storeVotes(
	peer *peerState, height int64, groups []*chain.VoteGroup, delivery votestore.Delivery,
) (err error) {
	var state *heightState
	var suspects []*chain.VoteGroup
	g.runLocked(func() {
		state = g.getHeight(height)
		if state != nil {
			suspects, err = state.ListSuspectVotes(groups)
		}
	})
	if state == nil || err != nil {
		return err
	}
	// A sentry publishes the votes of its validators like its own.
	mustPublish := peer.IsGuarded && delivery == votestore.DeliveryCollected
	if mustPublish {
		suspects = groups
	}
	if len(suspects) > 0 {
		if err := state.Validators.VerifyGroups(g.ChainID, suspects...); err != nil {
			return err
		}
	}
	g.runLocked(func() {
		if delivery == votestore.DeliveryForwarded {
			peer.bundleHeight = max(peer.bundleHeight, height)
		}
		state.AddVerifiedVotes(suspects, delivery)
		state.AddPendingVotes(peer.ID, groups, delivery)
		for _, group := range groups {
			if mustPublish && group.Round <= state.GetRound()+1 {
				g.publishVotes(state, group)
			}
		}
		g.flushUpdates(state)
	})
	return nil
}

// verifyVotes verifies, outside the mutex, the pending votes that are needed now.
func (g *Gossip) verifyVotes() {
	g.verificationMutex.Lock()
	defer g.verificationMutex.Unlock()
	for {
		var state *heightState
		var batch *votestore.Batch
		g.runLocked(func() { state, batch = g.selectBatch() })
		if batch == nil {
			return
		}
		batch.Verify()
		g.runLocked(func() {
			state.ApplyBatch(batch)
			g.flushUpdates(state)
		})
	}
}

// scheduleVerification is verifyVotes for callers that hold a lock.
func (g *Gossip) scheduleVerification() { g.verificationTimer.Reset(0) }

func (g *Gossip) selectBatch() (*heightState, *votestore.Batch) {
	if g.floodsVotes() {
		g.current.RequireAllVotes()
	}
	for state := range g.iterateHeights {
		if state.IsDecided() && g.collectsCommit(state) {
			state.RequireCommit()
		}
		if batch := state.SelectBatch(); batch != nil {
			return state, batch
		}
	}
	return nil, nil
}

// floodsVotes reports whether each new vote goes to all peers. Over slow links, that saves the round trips of repair.
func (g *Gossip) floodsVotes() bool { return g.isOverdue() && g.router.hasFewPeers() }

// flushUpdates acts on the votes that state has verified since the last call.
func (g *Gossip) flushUpdates(state *heightState) {
	updates := state.TakeUpdates()
	if state.IsDecided() && state.decidedAt == 0 {
		state.decidedAt = g.now()
		if state == g.current {
			g.statements.renewDemand() // The commit may wait for statements.
		}
	}
	for _, forgery := range updates.Forgeries {
		g.host.Disconnect(forgery.Source, forgery.Err)
	}
	for _, group := range updates.Votes {
		g.deliverVotes(state, group)
		if state.IsCommit(group.Message) {
			g.sendVotes(KindForwardedVote, []*chain.VoteGroup{group}, g.listGuardedCollectors(state))
		}
	}
	for _, quorum := range updates.Quorums {
		g.deliverVotes(state, quorum)
	}
	if len(updates.Votes) > 0 && state == g.current && g.floodsVotes() {
		g.sendVotes(KindForwardedVote, updates.Votes, g.ListPeers())
	}
	if state == g.next {
		state.earlyConflicts = append(state.earlyConflicts, updates.Conflicts...)
	} else {
		g.deliverConflicts(updates.Conflicts)
	}
	for _, bundle := range updates.Bundles {
		g.sendVotes(KindForwardedVote, bundle, g.router.listBundleRecipients(bundle))
		g.confirmOwnVotes()
		if state == g.current {
			g.postponeRepair()
			g.detectRelayCongestion()
		}
	}
	g.scheduleForwarding(state)
}

func (g *Gossip) deliverConflicts(conflicts []votestore.Conflict) {
	for _, conflict := range conflicts {
		g.events.push(func() { g.Handler.OnConflict(conflict.ValidatorIndex, conflict.First, conflict.Second) })
	}
}

// deliverVotes hands verified votes to consensus, if it can use them now.
func (g *Gossip) deliverVotes(state *heightState, group *chain.VoteGroup) {
	if state == g.current || state == g.previous && state.IsCommit(group.Message) {
		g.events.push(func() { g.Handler.OnVotes(group) })
	}
}

// GetCommit returns every known precommit for the decided block of the current or previous height, or nil if there
// is no decision. It verifies signatures, so the caller should hold no lock.
func (g *Gossip) GetCommit(height int64) (commit *chain.VoteGroup) {
	var state *heightState
	g.runLocked(func() { state = g.getHeight(height) })
	if state == nil {
		return nil
	}
	g.runLocked(state.RequireCommit)
	g.verifyVotes()
	g.runLocked(func() { commit = state.GetCommit() })
	return commit
}
