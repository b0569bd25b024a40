package safety_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/safety"
)

var thirdCluster = chain.Hash{3}

func newTakeOver(cluster chain.Hash, sequence uint64) safety.TakeOverOrdered {
	return safety.TakeOverOrdered{Scope: protocol.StatementScope{ClusterID: cluster, Sequence: sequence}}
}

func newConfirmation(cluster chain.Hash, sequence uint64) safety.MoveConfirmed {
	return safety.MoveConfirmed{Members: runningMembers, Scope: newTakeOver(cluster, sequence).Scope}
}

func TestStatementsCoverOneClusterAndOneClaim(t *testing.T) {
	takeOver, confirmation := newTakeOver(otherCluster, 1), newConfirmation(otherCluster, 1)
	for name, events := range map[string][]safety.Event{
		"no take-over":                      {confirmation},
		"confirmation before the take-over": {confirmation, takeOver},
		"confirmation of the own cluster":   {takeOver, newConfirmation(ownCluster, 1)},
		"confirmation for another claim":    {takeOver, newConfirmation(otherCluster, 0)},
		"take-over from a third cluster":    {newTakeOver(thirdCluster, 1), newConfirmation(thirdCluster, 1), confirmation},
		"take-over for another claim":       {newTakeOver(otherCluster, 0), confirmation},
	} {
		f := newClaimedFixture(t, otherCluster, otherMembers)
		for _, event := range events {
			f.applyEvent(event)
		}
		require.False(t, f.describeLatest().Listed, name)
		f.applyEvent(takeOver)
		f.applyEvent(confirmation)
		require.True(t, f.describeLatest().Listed, name)

		f.commitClaim(f.newClaim(2, otherCluster, otherMembers))
		require.False(t, f.describeLatest().Listed || f.IsTakingOver(f.GetLatestGroup()), name)
	}
}

func TestConfirmationAboutLostClusterDoesNotCoverOwnMachines(t *testing.T) {
	f := newClaimedFixture(t, ownCluster, movedMembers)
	f.applyEvent(newTakeOver(otherCluster, 1))
	f.applyEvent(newConfirmation(otherCluster, 1))
	require.False(t, f.describeLatest().Listed)
	f.applyEvent(newConfirmation(ownCluster, 1))
	require.True(t, f.describeLatest().Listed)
}
