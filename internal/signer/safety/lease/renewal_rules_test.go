package lease

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
)

const nextEpoch Epoch = 9_000_789

// renewalFixture is replica 0, whose peers run the processes 2 and 3. It has a lease up to height 13 in ownEpoch.
type renewalFixture struct {
	*fixture
	// messages are those of the peers in nextEpoch. Replica 1 has left ownEpoch too, and replica 2 has restarted.
	messages [maxReplicas]Message
}

func newRenewalFixture() *renewalFixture {
	f := &renewalFixture{fixture: newFixture(maxReplicas, 1)}
	f.editReplica(func(replica *Replica) {
		replica.Processes, replica.IsConfirmed = [...]uint64{1, 2, 3}, [...]bool{false, true, true}
		replica.Witnesses[2] = true
		noteOwnVote(&replica.Log, ownEpoch, 4)
		replica.Log.Votes[0].Ballot = BallotIssued
	})
	f.observeCommits("TTT")
	for index := range f.messages {
		f.messages[index] = Message{
			InitialMember: InitialMember{Generation: 1}, EpochConfig: EpochConfig{Epoch: nextEpoch}, HasMajority: true,
			Log: f.replica.Log,
		}
	}
	f.messages[1].InitialMember.Incarnation.Random, f.messages[2].InitialMember.Incarnation.Random = 2, 5
	f.messages[1].FormerEpoch = FormerEpoch{Epoch: ownEpoch, Members: [...]uint64{1, 2, 3}}
	return f
}

func (f *renewalFixture) editReplica(edit func(*Replica)) {
	replica := f.replica
	edit(&replica)
	f.SetReplica(replica)
}

// enterEpoch changes the epoch as AdvanceEpoch does.
func (f *renewalFixture) enterEpoch(epoch Epoch, hasMajority bool) {
	f.changeEpoch(EpochConfig{Epoch: epoch})
	f.editReplica(func(replica *Replica) { replica.Epoch, replica.HasMajority = epoch, hasMajority })
	f.RenewLease()
}

func (f *renewalFixture) setPeerProcess(process uint64, isConfirmed bool) {
	f.editReplica(func(replica *Replica) { replica.Processes[1], replica.IsConfirmed[1] = process, isConfirmed })
}

func (f *renewalFixture) tryRenewal() bool {
	f.HandleMessage(1, Message{})
	f.enterEpoch(0, false)
	f.enterEpoch(nextEpoch, true)
	f.HandleMessage(2, f.messages[2])
	f.HandleMessage(1, f.messages[1])
	f.RenewLease()
	return f.IsLeased(5)
}

func TestRenewalKeepsTagAndSetsBoundary(t *testing.T) {
	f := newRenewalFixture()
	f.terms.Boundary.HighWaterMark.Height = 9
	f.enterEpoch(0, false)
	require.Zero(t, f.GetMessage().FormerEpoch)
	require.True(t, f.tryRenewal())
	require.Equal(t, 'T', f.describeMessage(5, chain.StepPrevote, chain.BlockID{}))
	require.Equal(t, ownEpoch, f.getTagEpoch())
	require.Equal(t, f.replica.Log.HighWaterMark, f.terms.Boundary.HighWaterMark)
	require.Zero(t, f.GetMessage().FormerEpoch)
}

func TestRenewalConditions(t *testing.T) {
	type step = func(*renewalFixture)
	stopThird := func(f *renewalFixture) { f.messages[2] = Message{} }
	keepThird := func(f *renewalFixture) { f.messages[2].InitialMember.Incarnation.Random = 3 }
	evictPeer := func(f *renewalFixture) { f.setPeerProcess(0, false) }
	registerClone := func(f *renewalFixture) { f.setPeerProcess(4, false) }
	registerPeer := func(f *renewalFixture) { f.setPeerProcess(2, false) }
	confirmPeer := func(f *renewalFixture) { f.setPeerProcess(2, true) }
	evictSelf := func(f *renewalFixture) { f.editReplica(func(replica *Replica) { replica.Epoch = 0 }) }
	leaveEpoch := func(f *renewalFixture) { f.HandleMessage(1, Message{}); f.enterEpoch(0, false) }
	returnToEpoch := func(f *renewalFixture) { leaveEpoch(f); f.enterEpoch(ownEpoch, false) }
	enterEpochWith := func(index int, peerEpoch Epoch, hasMajority bool) step {
		return func(f *renewalFixture) {
			leaveEpoch(f)
			message := Message{InitialMember: f.messages[index].InitialMember, EpochConfig: EpochConfig{Epoch: peerEpoch}}
			f.HandleMessage(index, message)
			f.enterEpoch(otherEpoch, hasMajority)
		}
	}
	editPeer := func(edit func(*Message)) step { return func(f *renewalFixture) { edit(&f.messages[1]) } }
	reportEviction := func(index int) step {
		return editPeer(func(message *Message) { message.FormerEpoch.WasEvicted[index] = true })
	}
	hideVote := editPeer(func(message *Message) {
		message.Log.HighWaterMark.Round, message.Log.Votes = 1, RecentVotes{}
	})
	lagPeer := editPeer(func(message *Message) { message.Log.HighWaterMark.Height, message.Log.Votes = 1, RecentVotes{} })
	setMarkHeight := func(height int64) step {
		return func(f *renewalFixture) { f.messages[2].Log.HighWaterMark = chain.Position{Height: height} }
	}
	loseThirdLog := func(f *renewalFixture) { f.messages[2].Log.IsIntact = false }
	losePeerLog := editPeer(func(message *Message) { message.Log.IsIntact = false })
	setRetired := func(isRetired bool) step {
		return func(f *renewalFixture) { f.editReplica(func(replica *Replica) { replica.IsRetired = isRetired }) }
	}
	releaseLease := func(f *renewalFixture) { f.ReleaseLease(1, [maxReplicas]chain.Incarnation{}) }
	for isExpected, cases := range map[bool]map[string][]step{
		true: {
			"the third replica is down":         {stopThird},
			"the peer has left first":           {registerPeer, stopThird},
			"an evicted peer beside three logs": {evictPeer, registerPeer},
			"an evicted peer has rejoined":      {evictPeer, confirmPeer, stopThird},
			"the peer has superseded its clone": {registerClone, confirmPeer},
			"an epoch without a majority":       {enterEpochWith(1, otherEpoch, false)},
			"an epoch with a new process":       {enterEpochWith(2, otherEpoch, true)},
			"an epoch without the peer":         {enterEpochWith(1, 0, true)},
			"a gap beside three logs":           {hideVote},
			"a mark at the end of the lease":    {setMarkHeight(13)},
		},
		false: {
			"the peer has a successor":          {registerClone, evictPeer, registerPeer},
			"this process has a successor":      {editPeer(func(message *Message) { message.FormerEpoch.Members[0] = 4 })},
			"the peer has left another epoch":   {editPeer(func(message *Message) { message.FormerEpoch.Epoch++ })},
			"the peer is in another epoch":      {editPeer(func(message *Message) { message.EpochConfig.Epoch++ }), keepThird},
			"the peer was evicted here":         {evictPeer, loseThirdLog},
			"the peer reports its eviction":     {reportEviction(1), stopThird},
			"this process was evicted":          {evictSelf, stopThird},
			"the peer has evicted this process": {reportEviction(0), stopThird},
			"an earlier reservation":            {enterEpochWith(1, otherEpoch, true)},
			"a return to the former epoch":      {returnToEpoch},
			"the epoch number is not durable":   {editPeer(func(message *Message) { message.HasMajority = false }), stopThird},
			"a gap beside an absent log":        {hideVote, stopThird},
			"a lagging log beside an absent one": {
				lagPeer, stopThird, leaveEpoch, func(f *renewalFixture) { f.observeCommits("T") },
			},
			"two lost logs":            {losePeerLog, loseThirdLog},
			"a mark above the lease":   {setMarkHeight(14)},
			"a retirement":             {setRetired(true), leaveEpoch, setRetired(false)},
			"a later release":          {leaveEpoch, releaseLease},
			"another signer has voted": {leaveEpoch, func(f *renewalFixture) { f.terms.Stop.Height = 4 }},
		},
	} {
		for name, steps := range cases {
			f := newRenewalFixture()
			for _, step := range steps {
				step(f)
			}
			require.Equal(t, isExpected, f.tryRenewal(), name)
		}
	}
}
