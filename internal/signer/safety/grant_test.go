package safety_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/proof"
	"github.com/haltsafe/haltsafe/internal/signer/proof/prooftest"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/safety"
)

const firstGrantedRound = protocol.FirstWindowRoundCount

// newGrant names processes by their Incarnation.Random, which is the first letter of a member's name.
func newGrant(height int64, windowIndex int32, processes ...uint64) protocol.Grant {
	return protocol.Grant{
		Validator: publicKey.Address(), Window: protocol.Window{Height: height, Index: windowIndex},
		Target: protocol.NewGrantTarget(ownCluster, [protocol.MaxReplicas]uint64(processes)),
	}
}

func listConfirmed(group *safety.Group) [protocol.MaxReplicas]bool {
	return [protocol.MaxReplicas]bool{true, group.IsConfirmed(1), group.IsConfirmed(2)}
}

func (f *fixture) proveGrant(grant protocol.Grant) safety.Effects {
	request := protocol.GrantRequest{Validator: grant.Validator, Target: grant.Target}
	request.First = grant.Window
	answers := f.testChain.Attest(f.testChain.NewGrantChallenge(publicKey, request),
		prooftest.NewAttestation(protocol.StateContinuous, chain.Position{}))
	encoded := f.testChain.EncodeEvidence(answers, protocol.Certificate{})
	grants, err := proof.VerifyGrants(f.height, grant.Validator, encoded)
	require.NoError(f.t, err)
	return f.applyEvent(safety.GrantsProven{Grants: grants})
}

func (f *fixture) openRound(round int32) {
	certificate, err := proof.VerifyCertificate(f.height, f.testChain.OpenRound(round))
	require.NoError(f.t, err)
	f.shared.AddCertificate(certificate)
}

func (f *fixture) checkRound(round int32, step chain.Step) protocol.Outcome {
	return f.CheckRequest(f.newRequest(f.height.Number(), round, step, chain.BlockID{})).Refusal
}

func TestResumedKeySkipsFirstWindowOfEveryHeight(t *testing.T) {
	f := newClaimedFixture(t, ownCluster, restartedMembers)
	f.applyEvent(f.newHaltProof())
	require.True(t, f.describeLatest().IsResumed)
	for range 3 {
		f.openRound(firstGrantedRound)
		require.Equal(t, protocol.OutcomeFencedRound, f.checkRound(firstGrantedRound-1, chain.StepPrevote))
		require.Zero(t, f.checkRound(firstGrantedRound-1, chain.StepSkip))
		require.Equal(t, protocol.OutcomeFenced, f.checkRound(firstGrantedRound, chain.StepPrevote), "it needs a grant")
		f.commitBlock()
	}
	f.commitClaim(f.newClaim(2, ownCluster, runningMembers))
	require.False(t, f.describeLatest().IsResumed)
	require.Zero(t, f.checkRound(0, chain.StepPrevote))
}

func TestLaterWindowNeedsGrantOfMajorityThatSignsTogether(t *testing.T) {
	f := newClaimedFixture(t, ownCluster, runningMembers)
	f.applyEvent(f.newJoin(1))
	f.openRound(firstGrantedRound)
	require.Zero(t, f.checkRound(firstGrantedRound-1, chain.StepPrevote))
	require.Zero(t, f.checkRound(firstGrantedRound, chain.StepSkip))

	for _, useless := range []protocol.Grant{newGrant(3, 1, 'x', 'b', 'w'), newGrant(3, 1, 'a', 0, 'w')} {
		f.proveGrant(useless)
	}
	f.proveGrant(newGrant(3, 2, 'a', 'b', 0))
	require.Equal(t, protocol.OutcomeFenced, f.checkRound(firstGrantedRound, chain.StepPrevote))
	require.Equal(t, []protocol.Window{{Height: 3, Index: 2}}, f.ListGrantedWindows(listConfirmed))

	require.True(t, f.proveGrant(newGrant(3, 1, 'a', 'b', 0)).IsStatusChanged)
	require.False(t, f.proveGrant(newGrant(3, 1, 'a', 'b', 0)).IsStatusChanged)
	require.Zero(t, f.checkRound(firstGrantedRound, chain.StepPrevote))

	f.commitBlock()
	require.Len(t, f.ListGrantedWindows(listConfirmed), 2, "a late precommit needs them")
	require.False(t, f.LacksGrant(chain.Position{Height: 3, Round: firstGrantedRound, Step: chain.StepPrecommit}))
	require.True(t, f.LacksGrant(chain.Position{Height: 4, Round: firstGrantedRound, Step: chain.StepPrecommit}))
	f.commitBlock()
	require.Empty(t, f.ListGrantedWindows(listConfirmed))
}

// A forwarded vote is accepted without a grant, since a witness has none.
func TestVoteIsIssuedOnlyOnGrantedProcesses(t *testing.T) {
	f := newClaimedFixture(t, ownCluster, runningMembers)
	entry, _ := f.AcceptForwarded(f.newRequest(3, firstGrantedRound, chain.StepPrevote, blockX))
	f.NoteDurable(entry)
	f.NoteAcknowledged(senderB, newAcknowledgement(&entry.AcceptRequest), entry)
	f.proveGrant(newGrant(3, 1, 'a', 'y', 'w'))
	require.False(t, f.TryIssue(entry))
	f.proveGrant(newGrant(3, 1, 'a', 'b', 0))
	require.True(t, f.TryIssue(entry))
}

func TestQueriedVoteIsIssuedOnlyOnGrantedPeers(t *testing.T) {
	f := newClaimedFixture(t, ownCluster, runningMembers)
	answer := newAcknowledgement(f.newRequest(3, firstGrantedRound, chain.StepPrevote, blockX))
	witness := safety.Sender{Index: 2, Incarnation: runningMembers[2].Incarnation}
	f.BeginQuery(answer.Position)
	f.proveGrant(newGrant(3, 1, 'a', 'b', 0))
	require.Nil(t, f.NoteQueryAnswer(senderB, answer))
	require.Nil(t, f.NoteQueryAnswer(witness, answer))
	f.proveGrant(newGrant(3, 1, 0, 'b', 'w'))
	require.NotNil(t, f.NoteQueryAnswer(witness, answer))
}

func TestReplicaRequestsOnlyNearWindowForItsMajority(t *testing.T) {
	newRange := func(height int64, index int32) protocol.WindowRange {
		return protocol.WindowRange{First: protocol.Window{Height: height, Index: index}}
	}
	isAllowed := func(f *fixture, height int64, index int32) bool {
		_, isAllowed := f.NewGrantRequest(newRange(height, index), listConfirmed)
		return isAllowed
	}
	f := newClaimedFixture(t, ownCluster, runningMembers)
	require.False(t, isAllowed(f, 3, 1), "no peer has joined")
	f.applyEvent(f.newJoin(2))
	request, _ := f.NewGrantRequest(newRange(3, 1), listConfirmed)
	require.Equal(t, []protocol.Grant{newGrant(3, 1, 'a', 0, 'w')}, request.ListCovered())
	require.False(t, isAllowed(f, 3, 0))
	require.True(t, isAllowed(f, 3, 4))
	require.False(t, isAllowed(f, 3, 5))
	require.False(t, isAllowed(f, 4, 1))
	f.openRound(firstGrantedRound)
	require.True(t, isAllowed(f, 3, 5))
	f.commitBlock()
	require.True(t, isAllowed(f, 3, 1), "a late precommit needs it")
	f.commitBlock()
	require.False(t, isAllowed(f, 3, 1))
}

func TestAttesterStoresOneSetOfProcessesForEachWindow(t *testing.T) {
	state := &safety.AttesterState{}
	requireStored := func(requested protocol.Grant, isChanged bool, expected ...protocol.Grant) {
		t.Helper()
		state.StoreChallenge(protocol.AttesterRecord{Grants: []protocol.Grant{requested}})
		require.Equal(t, expected, state.Export().Grants)
		require.Equal(t, isChanged, len(state.TakeUnsaved()) > 0)
	}
	first := newGrant(5, 5, 'a', 0, 'w')
	requireStored(first, true, first)
	for _, refused := range []protocol.Grant{
		newGrant(5, 5, 0, 'b', 'z'), newGrant(5, 1, 'x', 'y', 0), newGrant(2, 3, 'x', 'y', 0), first,
	} {
		requireStored(refused, false, first)
	}
	merged, earlier, later := newGrant(5, 5, 'a', 'b', 'w'), newGrant(5, 2, 'x', 'y', 0), newGrant(5, 6, 'x', 'y', 0)
	requireStored(newGrant(5, 5, 0, 'b', 'w'), true, merged)
	requireStored(earlier, true, earlier, merged)
	// A window or a height that the store drops is closed, to its former holder too.
	requireStored(later, true, merged, later)
	requireStored(earlier, false, merged, later)
	other := newGrant(7, 1, 'x', 'y', 0)
	other.Validator = chain.Address{}
	requireStored(other, true, merged, later, other)
	own := newGrant(8, 1, 'a', 'b', 0)
	requireStored(own, true, other, own)
	requireStored(merged, false, other, own)
	requireStored(newGrant(20, 1, 'a', 'b', 0), true, newGrant(20, 1, 'a', 'b', 0))
}

func TestAttesterRefusesGrantsThatItHasNotStored(t *testing.T) {
	f := newClaimedFixture(t, ownCluster, runningMembers)
	listRefusals := func(grants ...protocol.Grant) []protocol.PendingClaim {
		challenge := protocol.AttesterRecord{Grants: grants}
		f.shared.StoreChallenge(challenge)
		return f.ReadRecord(protocol.RecordRequest{}, challenge).Pending
	}
	first, rival, earlier := newGrant(3, 6, 'a', 'b', 0), newGrant(3, 6, 'x', 'b', 0), newGrant(3, 1, 'a', 'b', 0)
	require.Equal(t, []protocol.PendingClaim{rival.ToRefusal(), earlier.ToRefusal()}, listRefusals(first, rival, earlier))
	require.Empty(t, listRefusals(first))
	require.Len(t, listRefusals(rival), 1)
	closed := newGrant(3, 2, 'a', 'b', 0)
	require.Equal(t, []protocol.PendingClaim{closed.ToRefusal()}, listRefusals(earlier, closed, first))
	require.Len(t, listRefusals(newGrant(0, 1, 'a', 'b', 0)), 1)

	f.shared.MergeReplica(protocol.AttesterRecord{Grants: []protocol.Grant{first, earlier}})
	require.Empty(t, listRefusals(first))
	// Either may have had a majority of replicas.
	f.shared.MergeReplica(protocol.AttesterRecord{Grants: []protocol.Grant{rival}})
	require.Len(t, listRefusals(first, rival), 2)

	require.Empty(t, listRefusals(newGrant(6, 6, 'a', 'b', 0)))
	require.Len(t, listRefusals(first), 1, "its height is closed")
}
