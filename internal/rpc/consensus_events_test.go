package rpc

import (
	"encoding/json"
	"testing"
	"time"

	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/chain/chaintest"
	"github.com/haltsafe/haltsafe/internal/p2p/p2ptest"
)

func TestEachConsensusEventIsSentOnce(t *testing.T) {
	node := startTestNode(t, 4)
	require.False(t, node.server.HasConsensusSubscribers())
	sockets := map[string]testSocket{}
	for _, eventType := range consensusEventTypes {
		sockets[eventType] = node.subscribe("tm.event='" + eventType + "'")
	}
	state, block := node.executor.State(), chaintest.NewBlockID("block")
	for round := range int32(2) {
		prevote := chain.Message{Position: chain.Position{Height: 1, Round: round, Step: chain.StepPrevote}, Block: block}
		skip := chain.Message{Position: chain.Position{Height: 1, Round: round, Step: chain.StepSkip}}
		position := ConsensusPosition{State: state, Round: round, Step: chain.StepProposal}
		node.server.NotifyConsensus(position, nil)
		position.CompleteProposal = block
		node.server.NotifyConsensus(position, node.SignGroup(state.Validators, prevote, 0))
		position.Step = chain.StepPrevote
		node.server.NotifyConsensus(position, node.SignGroup(state.Validators, prevote, 0, 1))
		node.server.NotifyConsensus(position, node.SignGroup(state.Validators, skip, 2))
	}
	for round := range int32(2) {
		newRound := sockets[cmttypes.EventNewRound].readEvent().Data.(cmttypes.EventDataNewRound)
		require.Equal(t, round, newRound.Round)
		require.EqualValues(t, state.Validators.ProposerAt(round), newRound.Proposer.Index)
		for _, step := range []string{"RoundStepPropose", "RoundStepPrevote"} {
			require.Equal(t, cmttypes.EventDataRoundState{Height: 1, Round: round, Step: step},
				sockets[cmttypes.EventNewRoundStep].readEvent().Data)
		}
		require.Equal(t,
			cmttypes.EventDataCompleteProposal{Height: 1, Round: round, Step: "RoundStepPropose", BlockID: block.ToComet()},
			sockets[cmttypes.EventCompleteProposal].readEvent().Data)
		for _, validator := range state.Validators.ToComet().Validators[:2] {
			vote := sockets[cmttypes.EventVote].readEvent().Data.(cmttypes.EventDataVote).Vote
			require.Equal(t, round, vote.Round)
			require.NoError(t, vote.Verify(chaintest.ChainID, validator.PubKey))
		}
	}
	for _, socket := range sockets {
		require.NoError(t, socket.Close())
	}
	require.Eventually(t, func() bool { return !node.server.HasConsensusSubscribers() }, p2ptest.Timeout, time.Millisecond)
}

func TestFullQueueOfConsensusUpdatesEndsItsSubscription(t *testing.T) {
	node := startTestNode(t, 1)
	queue, _ := node.server.consensus.addQueue(false)
	for round := range int32(2 * maxQueuedUpdates) {
		node.server.NotifyConsensus(ConsensusPosition{State: node.State, Round: round}, nil)
	}
	current := &subscription{filter: &eventFilter{eventType: cmttypes.EventCompleteProposal}}
	require.ErrorContains(t, node.server.streamConsensusEvents(t.Context(), current, queue), "slow client")
}

func TestDumpConsensusStateListsValidatorsAndVotes(t *testing.T) {
	node := startTestNode(t, 4)
	_, err := node.comet.DumpConsensusState(t.Context())
	require.NoError(t, err)
	node.commitBlock(nil, 0, 1, 2)
	node.editStatus(func(status *Status) { status.Round, status.Step, status.Prevotes = 1, chain.StepPrevote, []byte{2} })
	result, err := node.comet.DumpConsensusState(t.Context())
	require.NoError(t, err)
	var actual struct {
		Height      string
		Round, Step int
		Validators  struct{ Validators []struct{ Address string } }
		Votes       []roundVotes
		LastCommit  struct {
			Summary string `json:"votes_bit_array"`
		} `json:"last_commit"`
	}
	require.NoError(t, json.Unmarshal(result.RoundState, &actual))
	require.Equal(t, []any{"2", 1, 4}, []any{actual.Height, actual.Round, actual.Step})
	require.Equal(t, node.State.Validators.At(3).Address.String(), actual.Validators.Validators[3].Address)
	require.Contains(t, actual.Votes[1].PrevotesBitArray, "BA{4:_x__}")
	require.Contains(t, actual.LastCommit.Summary, "BA{4:xxx_}")
}
