package privval

import (
	"bytes"
	"strings"
	"testing"

	"github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/p2p"
	consensusproto "github.com/cometbft/cometbft/proto/tendermint/consensus"
	privvalproto "github.com/cometbft/cometbft/proto/tendermint/privval"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/stretchr/testify/require"
)

type voteReactor struct {
	p2p.BaseReactor
	votes chan cmtproto.Vote
}

func (*voteReactor) GetChannels() []*p2p.ChannelDescriptor {
	return []*p2p.ChannelDescriptor{{ID: voteChannel, Priority: 1, MessageType: &consensusproto.Message{}}}
}

func (r *voteReactor) Receive(envelope p2p.Envelope) {
	r.votes <- *envelope.Message.(*consensusproto.Vote).Vote
}

func startSwitch(t *testing.T) (*p2p.Switch, *voteReactor) {
	reactor := &voteReactor{votes: make(chan cmtproto.Vote, 2)}
	reactor.BaseReactor = *p2p.NewBaseReactor("votes", reactor)
	node := p2p.MakeSwitch(config.DefaultP2PConfig(), 0, func(_ int, created *p2p.Switch) *p2p.Switch {
		created.AddReactor("votes", reactor)
		return created
	})
	require.NoError(t, node.Start())
	t.Cleanup(func() { require.NoError(t, node.Stop()) })
	return node, reactor
}

func TestCometSwitchReceivesVotesOfAnySize(t *testing.T) {
	node, reactor := startSwitch(t)
	socket, err := node.NetAddress().Dial()
	require.NoError(t, err)
	defer socket.Close()

	expected := []cmtproto.Vote{
		{Height: 1, Timestamp: testTime},
		{Height: 2, Timestamp: testTime, Extension: bytes.Repeat([]byte{1}, 20*packetPayloadSize)},
	}
	require.NoError(t, gossipVotes(socket, expected))
	require.Len(t, reactor.votes, len(expected))
	require.Equal(t, expected, []cmtproto.Vote{<-reactor.votes, <-reactor.votes})
}

func TestPrecommitWithoutExtensionIsDeliveredInBothForms(t *testing.T) {
	node, reactor := startSwitch(t)
	rpcAddress := newChain(t, 1).StartServer(func(result string) string {
		return strings.Replace(result, `"network"`, `"listen_addr":"`+node.NetAddress().DialString()+`","network"`, 1)
	})
	frontend, nodes := startNodes(t, 1, rpcAddress)
	vote := &cmtproto.Vote{Type: cmtproto.PrecommitType, Height: 1, BlockID: newBlockID(3), Timestamp: testTime}
	require.NoError(t, nodes[0].SignVote(testKey.ChainID, vote))
	for _, attached := range frontend.links {
		requests := []*privvalproto.SignVoteRequest{{Vote: vote, ChainId: testKey.ChainID}}
		require.Empty(t, attached.repeatRequests(t.Context(), 1, requests))
	}
	require.Len(t, reactor.votes, 2)
	require.NotEmpty(t, (<-reactor.votes).ExtensionSignature)
	require.Empty(t, (<-reactor.votes).ExtensionSignature)
}
