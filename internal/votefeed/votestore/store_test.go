package votestore

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/chain/chaintest"
)

type testStore struct {
	*Store
	chain *chaintest.Chain
}

func newTestStore(powers ...int64) testStore {
	testChain := chaintest.NewChain(powers...)
	return testStore{New(chaintest.ChainID, 1, testChain.State.Validators), testChain}
}

// receiveVotes adds a peer's votes for one block as the package comment says. No signers means all validators.
func (s testStore) receiveVotes(t *testing.T, round int32, step chain.Step, signers ...int) {
	position := chain.Position{Height: 1, Round: round, Step: step}
	message := chain.Message{Position: position, Block: chaintest.NewBlockID("block")}
	groups := []*chain.VoteGroup{s.chain.SignGroup(s.Validators, message, signers...)}
	suspects, err := s.ListSuspectVotes(groups)
	require.NoError(t, err)
	s.AddVerifiedVotes(suspects)
	s.AddPendingVotes(Source{}, groups)
	for batch := s.SelectBatch(); batch != nil; batch = s.SelectBatch() {
		batch.Verify()
		s.ApplyBatch(batch)
	}
}

func TestThresholdNeedsOnlyTheHeaviestVotesVerified(t *testing.T) {
	store := newTestStore(40, 20, 10, 6, 6, 6, 6, 6)
	store.receiveVotes(t, 0, chain.StepPrecommit, 0, 1)
	require.Equal(t, []int{0}, slices.Collect(store.ListVotes()[0].Signers.All()))
	require.Nil(t, store.GetCommit())
	store.receiveVotes(t, 0, chain.StepPrecommit)
	require.Equal(t, []int{0, 1, 2}, slices.Collect(store.GetCommit().Signers.All()))
}

func TestCommitNeedsMoreThanTwoThirds(t *testing.T) {
	store := newTestStore(1, 1, 1, 1, 1, 1)
	store.receiveVotes(t, 0, chain.StepPrecommit, 0, 1, 2, 3)
	require.Nil(t, store.GetCommit())
	store.receiveVotes(t, 0, chain.StepPrecommit, 5)
	require.Equal(t, 5, store.GetCommit().Len())
}

func TestRetainBoundedRoundsDuringHalt(t *testing.T) {
	store := newTestStore(1)
	for round := range int32(300) {
		store.EnterRound(round)
		store.receiveVotes(t, round, chain.StepPrevote)
	}
	require.Len(t, store.ListVotes(), 8+3+1, "8 old polkas, 3 rounds and the current one")
}
