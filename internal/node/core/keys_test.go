package core

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/consensus"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

// setSigners gives the node the first keys, one for each of signers.
func (n *testNode) setSigners(signers ...SignerCondition) Condition {
	var event consensus.SetKeys
	condition := Condition{Signers: map[chain.PublicKey]SignerCondition{}}
	for index, signer := range signers {
		event.Keys = append(event.Keys, n.getKey(index))
		condition.Signers[n.getKey(index)] = signer
	}
	n.handleEvent(event)
	n.handleEvent(Tick{Condition: condition})
	return condition
}

func TestEachKeyHasItsOwnStatement(t *testing.T) {
	n := startTestNode()
	n.now += time.Minute
	open, locked, stale := readySigner, readySigner, readySigner
	open.Record, locked.Record, stale.Record = &protocol.Record{}, &protocol.Record{}, &protocol.Record{}
	locked.Record.Lock.Height = firstHeight + 1
	stale.RecordAge = 2 * maxRecordAge
	condition := n.setSigners(open, locked, stale, SignerCondition{})
	require.Len(t, n.ownStatements, 4)
	for index, bound := range []int64{firstHeight, firstHeight + 1, UnknownBound, UnknownBound} {
		require.Equal(t, n.getKey(index).Address(), n.ownStatements[index].Validator)
		require.Equal(t, bound, n.ownStatements[index].PrecommitBound, "key %d", index)
		require.Equal(t, index < 3, n.ownStatements[index].CanVote, "key %d", index)
	}
	require.Equal(t, []chain.PublicKey{n.getKey(2)}, n.driver.ListKeysToRead(n.now, condition))
	n.setSigners()
	require.Empty(t, n.ownStatements)
}

func TestOnlyKeysThatCanVoteOpenGate(t *testing.T) {
	n := startTestNode()
	n.now += 3 * time.Second
	n.setSigners(readySigner, readySigner, SignerCondition{}, readySigner)
	n.receivePrecommits()
	require.Zero(t, n.commitHeight)
	n.setSigners(readySigner, readySigner, readySigner, readySigner)
	require.EqualValues(t, firstHeight+1, n.commitHeight)
}
