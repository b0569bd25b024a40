package votefeed

import (
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/mesh"
	"github.com/haltsafe/haltsafe/internal/mesh/feed"
)

const (
	// flushInterval spaces the batches of votes that meet no threshold. Each costs a packet per subscriber.
	flushInterval = 30 * time.Millisecond
	// An own vote goes to feed.MinRecipientCount peers, and to one more for each recipientsPerTotalPower-th of the power.
	recipientsPerTotalPower = 1000
	// A slowdown divides that count by up to maxRecipientDivisor. All subscribers still get the vote.
	maxRecipientDivisor = 2
	// The next block should record a precommit whatever its power. So it goes to all peers if its block is already
	// applied, or if no feed has sent it back within echoTimeout, since its recipients may all withhold.
	echoTimeout = 300 * time.Millisecond
	// maxBroadcastVotes bounds the own votes that go beyond the subscribers. More are a certificate of many nodes.
	maxBroadcastVotes = 256
	// maxArrivals bounds the groups whose senders are remembered. The others may get their votes back.
	maxArrivals = 1024
	// Beyond these limits, the votes of a peer that must be verified before they are stored are ignored.
	wastedVotesPerSecond = 50
	wastedVotesBurst     = 1000
	// A batch of such votes ends with the group that reaches suspectBatchVotes.
	suspectBatchVotes = 128
)

// arrival is a group that a peer has sent. The peer needs no copy of it, except as the echo of its own votes.
type arrival struct {
	from  *mesh.Peer
	group *chain.VoteGroup
	isOwn bool
}

// PublishVotes spreads this node's own votes, or a certificate read back from its signer. The votes are trusted, and
// reach the Listener only within a quorum. Repeating a call has no effect.
func (v *Votes) PublishVotes(group *chain.VoteGroup) {
	state := v.getHeight(group.Height)
	if state == nil {
		return
	}
	isNeeded, unverified := state.NeedsVotes(group), group.Select(state.SelectUnverified(group))
	if state.AddOwnVotes(group) && isNeeded {
		recipients := slices.Concat(v.feeds.GetSubscribers(), v.drawFurtherRecipients(state, unverified))
		v.sendVotes(KindOwn, []*chain.VoteGroup{unverified}, recipients...)
	}
	v.verifyVotes(state)
}

// drawFurtherRecipients returns the peers that get own votes although they are no subscribers. It starts the
// wait for the echo of a precommit.
func (v *Votes) drawFurtherRecipients(state *heightState, group *chain.VoteGroup) []*mesh.Peer {
	if group.Len() > maxBroadcastVotes {
		return nil
	}
	share := float64(state.Validators.SumPower(group.Signers)) / float64(state.Validators.TotalPower())
	divisor, peerCount := min(1+v.mesh.Self.Slowdown, maxRecipientDivisor), len(v.mesh.GetPeers())
	count := int((feed.MinRecipientCount + share*recipientsPerTotalPower) / divisor)
	switch {
	case group.Step != chain.StepPrecommit || group.Block.IsNil() || count >= peerCount:
	case state == v.previous:
		count = peerCount
	default:
		v.unechoed = mergeGroup(v.unechoed, state.SelectVerified(group))
		v.echoTimer.FireWithin(v.mesh.Self.ScaleDuration(echoTimeout))
	}
	return v.feeds.DrawOthers(count)
}

// removeEchoes ends the wait for the own precommits among forwarded.
func (v *Votes) removeEchoes(forwarded []*chain.VoteGroup) {
	for index, own := range v.unechoed {
		for _, group := range forwarded {
			if group.Message == own.Message {
				v.unechoed[index] = own.Select(v.unechoed[index].Signers.Without(group.Signers))
			}
		}
	}
}

func (v *Votes) broadcastUnechoedVotes() {
	v.sendVotes(KindOwn, v.unechoed, v.feeds.DrawOthers(len(v.mesh.GetPeers()))...)
	v.unechoed = nil
}

func (t topic) HandleMessage(from *mesh.Peer, message []byte) error {
	kind, groups, err := decodeVotes(message)
	if err != nil {
		return err
	}
	if kind == KindForwarded {
		t.removeEchoes(groups)
	}
	for state := range t.iterateHeights {
		if err := t.storeVotes(from, kind, state, selectHeight(groups, state.Height)); err != nil {
			return err
		}
	}
	return nil
}

func selectHeight(groups []*chain.VoteGroup, height int64) (selected []*chain.VoteGroup) {
	for _, group := range groups {
		if group.Height == height {
			selected = append(selected, group)
		}
	}
	return selected
}

func (v *Votes) storeVotes(from *mesh.Peer, kind byte, state *heightState, groups []*chain.VoteGroup) error {
	if len(groups) == 0 {
		return nil
	}
	suspects, err := state.ListSuspectVotes(groups)
	if err != nil {
		return err
	}
	needed := slices.DeleteFunc(slices.Clone(groups), func(group *chain.VoteGroup) bool {
		return !state.NeedsVotes(group)
	})
	if len(needed) > 0 {
		v.scheduleFlush()
	}
	if v.flushTimer.IsSet() && len(v.arrivals) < maxArrivals {
		for _, group := range groups {
			v.arrivals = append(v.arrivals, arrival{from, group, kind == KindOwn})
		}
	}
	if err := v.storeSuspectVotes(from, state, suspects); err != nil {
		return err
	}
	state.AddPendingVotes(from.ID, groups)
	if from.IsGuarded && kind == KindOwn && len(needed) > 0 {
		v.broadcastGuardedVotes(state, needed)
	}
	v.verifyVotes(state)
	return nil
}

func (v *Votes) storeSuspectVotes(from *mesh.Peer, state *heightState, suspects []*chain.VoteGroup) error {
	limiter := v.peers[from.Index].wasteLimiter
	if len(suspects) == 0 || limiter.TokensAt(v.mesh.GetClock()) <= 0 {
		return nil
	}
	if err := v.verifySuspectVotes(state, suspects); err != nil {
		return err
	}
	wastedCount := 0
	for _, group := range suspects {
		wastedCount += group.Len() - state.SelectUnverified(group).Count()
	}
	state.AddVerifiedVotes(suspects)
	for _, group := range suspects {
		wastedCount += state.SelectUnverified(group).Count()
	}
	limiter.ReserveN(v.mesh.GetClock(), min(wastedCount, wastedVotesBurst))
	return nil
}

// verifySuspectVotes stops at the first batch with a forgery. A message can hold 30,000, which take seconds to verify.
func (v *Votes) verifySuspectVotes(state *heightState, suspects []*chain.VoteGroup) error {
	start, voteCount := 0, 0
	for index, group := range suspects {
		if voteCount += group.Len(); voteCount < suspectBatchVotes && index+1 < len(suspects) {
			continue
		}
		if err := state.Validators.VerifyGroups(v.mesh.Self.ChainID, suspects[start:index+1]...); err != nil {
			return err
		}
		start, voteCount = index+1, 0
	}
	return nil
}

// broadcastGuardedVotes lets a sentry publish the votes of its validators like its own.
func (v *Votes) broadcastGuardedVotes(state *heightState, groups []*chain.VoteGroup) {
	state.RequireSpreadingVotes()
	v.verifyVotes(state)
	for _, group := range groups {
		verified := []*chain.VoteGroup{state.SelectVerified(group)}
		v.sendVotes(KindForwarded, verified, v.drawFurtherRecipients(state, group)...)
	}
	v.flushTimer.Reset(0)
}

func (v *Votes) scheduleFlush() {
	v.flushTimer.FireWithin(v.flushedAt + v.mesh.Self.ScaleDuration(flushInterval) - v.mesh.Now())
}

// verifyVotes verifies the pending votes that are required or would meet a threshold, and acts on the results.
func (v *Votes) verifyVotes(state *heightState) {
	for batch := state.SelectBatch(); batch != nil; batch = state.SelectBatch() {
		batch.Verify()
		state.ApplyBatch(batch)
	}
	v.applyUpdates(state)
}

func (v *Votes) applyUpdates(state *heightState) {
	updates := state.TakeUpdates()
	if state.IsDecided() {
		state.decidedAt = min(state.decidedAt, v.mesh.Now())
	}
	for _, forgery := range updates.Forgeries {
		if peer := v.mesh.FindPeer(forgery.Source); peer != nil {
			v.mesh.Disconnect(peer, forgery.Err)
		}
	}
	v.deliverVotes(state, updates.Votes)
	v.deliverVotes(state, updates.Quorums)
	if state == v.next {
		state.earlyConflicts = append(state.earlyConflicts, updates.Conflicts...)
	} else {
		v.deliverConflicts(updates.Conflicts)
	}
	for _, group := range updates.Votes {
		v.unforwarded = mergeGroup(v.unforwarded, group)
		v.scheduleFlush()
	}
	if updates.HasMetThreshold && len(v.unforwarded) > 0 {
		v.flushTimer.Reset(0) // These votes meet the same threshold at the subscribers.
	}
}

// mergeGroup does not modify group.
func mergeGroup(groups []*chain.VoteGroup, group *chain.VoteGroup) []*chain.VoteGroup {
	offset := slices.IndexFunc(groups, func(other *chain.VoteGroup) bool { return other.Message == group.Message })
	if offset < 0 {
		return append(groups, group.Clone())
	}
	for index, signature := range group.All() {
		groups[offset].Add(index, signature)
	}
	return groups
}

// flushVotes verifies the new votes, and sends each subscriber those that it has not forwarded itself.
func (v *Votes) flushVotes() {
	for state := range v.iterateHeights {
		state.RequireSpreadingVotes()
		v.verifyVotes(state)
	}
	for _, subscriber := range v.feeds.GetSubscribers() {
		if !v.peers[subscriber.Index].isFarBehind {
			v.sendVotes(KindForwarded, v.listUnforwardedVotes(subscriber), subscriber)
		}
	}
	arrivals, groups := v.arrivals, v.unforwarded
	v.arrivals, v.unforwarded, v.flushedAt = nil, nil, v.mesh.Now()
	v.flushTimer.Stop()
	for _, group := range groups {
		v.creditSources(arrivals, group)
	}
}

func (v *Votes) listUnforwardedVotes(to *mesh.Peer) []*chain.VoteGroup {
	groups := slices.Clone(v.unforwarded)
	for _, arrival := range v.arrivals {
		for offset, group := range groups {
			if arrival.from == to && !arrival.isOwn && arrival.group.Message == group.Message {
				groups[offset] = group.Select(group.Signers.Without(arrival.group.Signers))
			}
		}
	}
	return groups
}

// creditSources counts each vote of group for the peer that sent it first. A peer that withholds sends its own too.
func (v *Votes) creditSources(arrivals []arrival, group *chain.VoteGroup) {
	uncredited := group.Signers
	for _, arrival := range arrivals {
		if arrival.group.Message != group.Message {
			continue
		}
		remainder := uncredited.Without(arrival.group.Signers)
		if count := uncredited.Count() - remainder.Count(); count > 0 && !arrival.isOwn {
			v.feeds.MarkUseful(arrival.from, mesh.ProtocolVotes, count)
		}
		uncredited = remainder
	}
}

// SendVotesTo sends votes to one peer as this node's own, without storing them. Test networks equivocate with it.
func (v *Votes) SendVotesTo(peer *mesh.Peer, group *chain.VoteGroup) {
	v.sendVotes(KindOwn, []*chain.VoteGroup{group}, peer)
}

func (v *Votes) sendVotes(kind byte, groups []*chain.VoteGroup, recipients ...*mesh.Peer) {
	for body := range encodeVotes(groups) {
		for _, recipient := range recipients {
			v.mesh.SendUrgent(recipient, mesh.ProtocolVotes, 0, []byte{kind}, body)
		}
	}
}
