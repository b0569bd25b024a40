package safety_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/safety"
)

var address = publicKey.Address()

func newRequests(height int64) protocol.AttesterRecord {
	return protocol.AttesterRecord{Asked: []protocol.Asked{{Height: height, Validators: address[:]}}}
}

func newPending(sequence uint64, target chain.Hash) protocol.AttesterRecord {
	return protocol.AttesterRecord{
		Pending: []protocol.PendingClaim{{Validator: address, Sequence: sequence, Target: target}},
	}
}

func newFirstClaim(machines protocol.Machines) protocol.AttesterRecord {
	return newPending(0, protocol.NewFirstTarget(ownCluster, machines))
}

func TestAttesterStateLogsExactlyItsChanges(t *testing.T) {
	var state, replayed safety.AttesterState
	for index, step := range []struct {
		update    protocol.AttesterRecord
		isChanged bool
	}{
		{newFirstClaim(protocol.Machines{{1}, {2}}), true},
		{newFirstClaim(protocol.Machines{{1}, {}, {3}}), true},
		{newFirstClaim(protocol.Machines{{}, {2}, {4}}), false},
		{newPending(2, chain.Hash{1}), true},
		{newPending(2, chain.Hash{1}), false},
		{newPending(3, chain.Hash{2}), true},
		{newPending(2, chain.Hash{3}), false},
		{newRequests(5), true},
		{newRequests(4), false},
	} {
		state.StoreChallenge(step.update)
		changes := state.TakeUnsaved()
		require.Equal(t, step.isChanged, len(changes) > 0, "step %d", index)
		for _, change := range changes {
			replayed.StoreChallenge(change)
		}
		require.Equal(t, state.Export(), replayed.Export())
	}
	state.MergeReplica(replayed.Export())
	require.Equal(
		t,
		newPending(3, chain.Hash{2}).Pending,
		state.Export().Pending,
		"both stored the claim before the request",
	)
}

func TestCompatibleFirstClaimsMerge(t *testing.T) {
	var state safety.AttesterState
	state.StoreChallenge(newFirstClaim(protocol.Machines{{1}, {2}}))
	state.StoreChallenge(newFirstClaim(protocol.Machines{{1}, {}, {3}}))
	require.Equal(t, newFirstClaim(protocol.Machines{{1}, {2}, {3}}), state.Export())
}

func TestPendingClaimIsDroppedOnlyOnceSettled(t *testing.T) {
	f, stranger := newFixture(t), protocol.PendingClaim{Sequence: 1}
	f.shared.StoreChallenge(protocol.AttesterRecord{Pending: []protocol.PendingClaim{stranger}})
	f.shared.StoreChallenge(newPending(2, chain.Hash{1}))
	for sequence := range uint64(2) {
		f.commitClaim(f.newClaim(sequence+1, ownCluster, runningMembers))
		require.Len(t, f.shared.Export().Pending, 2)
	}
	f.commitBlock()
	require.Equal(t, []protocol.PendingClaim{stranger}, f.shared.Export().Pending)
}

func TestMergedRequestContestsClaimThatItsReplicaLacks(t *testing.T) {
	var state safety.AttesterState
	address := chain.Address{1}
	state.StoreChallenge(protocol.AttesterRecord{Pending: []protocol.PendingClaim{{Validator: address, Sequence: 2}}})
	state.MergeReplica(protocol.AttesterRecord{Asked: []protocol.Asked{{Height: 7, Validators: address[:]}}})
	require.Equal(t, []protocol.PendingClaim{{Validator: address, Sequence: 2, AskedHeight: 7}}, state.Export().Pending)
}
