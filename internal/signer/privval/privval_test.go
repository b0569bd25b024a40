package privval

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	"github.com/cometbft/cometbft/crypto/ed25519"
	cmtlog "github.com/cometbft/cometbft/libs/log"
	"github.com/cometbft/cometbft/privval"
	privvalproto "github.com/cometbft/cometbft/proto/tendermint/privval"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/platform"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/replication"
)

var (
	testPrivateKey = ed25519.GenPrivKeyFromSecret([]byte("privval"))
	testKey        = protocol.Key{ChainID: "stock-1", PublicKey: chain.PublicKey(testPrivateKey.PubKey().Bytes()), Stock: true}
	testTime       = time.Unix(1_700_000_000, 0).UTC()
)

// testBackend is a real cluster of one replica, whose writes are durable at once.
type testBackend struct {
	mutex      sync.Mutex
	replica    *replication.Replica
	start      time.Time
	deliveries []func(*protocol.ReplicaFrame)
}

func newTestBackend(t testing.TB) *testBackend {
	sign := func(signBytes []byte) chain.Signature {
		signature, _ := testPrivateKey.Sign(signBytes)
		return chain.Signature(signature)
	}
	config := replication.Config{ClusterID: chain.Hash{1}, Count: 1, ReplicaKey: testKey.PublicKey, SignAsReplica: sign, Identity: chain.Hash{2}, Random: 1}
	replica, err := replication.NewReplica(config, nil, "")
	require.NoError(t, err)
	require.NoError(t, replica.AddKey(0, testKey, sign))
	replica.TakeSnapshot()
	replica.HandleDurable(0)
	backend := &testBackend{replica: replica, start: time.Now()}
	backend.run(func(now time.Duration) {
		replica.HandleCommand(now, 1, protocol.Command{Key: testKey.ID(), Initialize: &protocol.Initialize{Generated: true, Members: []chain.ClaimMember{replica.GetStatus(now).Replica.Member}}})
	})
	return backend
}

func (backend *testBackend) run(action func(now time.Duration)) {
	backend.mutex.Lock()
	defer backend.mutex.Unlock()
	now := time.Since(backend.start)
	action(now)
	backend.replica.HandleTick(now)
	for backend.replica.TakeBatch() != nil {
		backend.replica.HandleDurable(now)
	}
	for _, reply := range backend.replica.Flush().Replies {
		backend.deliveries[reply.Connection-1](reply.Complete(nil))
	}
}

func (backend *testBackend) Connect(deliver func(*protocol.ReplicaFrame)) (func(*protocol.NodeFrame), func()) {
	var id replication.ConnectionID
	backend.run(func(time.Duration) {
		backend.deliveries = append(backend.deliveries, deliver)
		id = replication.ConnectionID(len(backend.deliveries))
	})
	send := func(frame *protocol.NodeFrame) {
		backend.run(func(now time.Duration) { backend.replica.HandleNodeFrame(now, id, frame) })
	}
	return send, func() { backend.run(func(time.Duration) { backend.replica.CloseConnection(id) }) }
}

func (backend *testBackend) GetKeyStatus(key protocol.KeyID) (status *protocol.KeyStatus) {
	backend.run(func(now time.Duration) { status = backend.replica.GetKeyStatus(now, key) })
	return status
}

func (backend *testBackend) HandleStockProof(key protocol.KeyID, proof protocol.StockProof) {
	backend.run(func(now time.Duration) { backend.replica.HandleStockProof(now, key, proof) })
}

func (backend *testBackend) HandleStockCommit(key protocol.KeyID, height int64) {
	backend.run(func(time.Duration) { backend.replica.HandleStockCommit(key, height) })
}

// startNodes returns the privval clients of CometBFT nodes that share the key.
func startNodes(t *testing.T, count int, rpcAddress string) (nodes []*privval.SignerClient) {
	frontend := New(Config{Replica: "a", Backend: newTestBackend(t), Network: platform.NewProduction().Network, Now: time.Now})
	var attachments []Attachment
	for range count {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		endpoint := privval.NewSignerListenerEndpoint(cmtlog.NewNopLogger(), privval.NewTCPListener(listener, ed25519.GenPrivKey()))
		node, err := privval.NewSignerClient(endpoint, testKey.ChainID)
		require.NoError(t, err)
		t.Cleanup(func() { _ = endpoint.Stop() })
		nodes, attachments = append(nodes, node), append(attachments, Attachment{Key: testKey, Address: "tcp://" + listener.Addr().String(), RPCAddress: rpcAddress})
	}
	frontend.SetAttachments(attachments)
	var running sync.WaitGroup
	running.Go(func() { _ = frontend.Run(t.Context()) })
	t.Cleanup(running.Wait)
	for index, node := range nodes {
		require.NoError(t, node.WaitForConnection(time.Minute))
		publicKey, err := node.GetPubKey()
		require.NoError(t, err)
		require.Equal(t, testPrivateKey.PubKey(), publicKey)
		require.True(t, frontend.GetStatus()[index].Connected)
	}
	return nodes
}

func newBlockID(fill byte) cmtproto.BlockID {
	hash := bytes.Repeat([]byte{fill}, 32)
	return cmtproto.BlockID{Hash: hash, PartSetHeader: cmtproto.PartSetHeader{Total: 1, Hash: hash}}
}

func newPrecommit(height int64) *cmtproto.Vote {
	return &cmtproto.Vote{Type: cmtproto.PrecommitType, Height: height, BlockID: newBlockID(1), Timestamp: testTime, Extension: make([]byte, 1<<20)}
}

func TestSecondNodeGetsTheSameSignatureAndTimestamp(t *testing.T) {
	nodes := startNodes(t, 2, "")
	first, second := newPrecommit(5), newPrecommit(5)
	second.Timestamp = testTime.Add(time.Second)
	require.NoError(t, nodes[0].SignVote(testKey.ChainID, first))
	require.NoError(t, nodes[1].SignVote(testKey.ChainID, second))
	require.Equal(t, first, second)
	require.True(t, testPrivateKey.PubKey().VerifySignature(cmttypes.VoteSignBytes(testKey.ChainID, newPrecommit(5)), first.Signature))
	require.True(t, testPrivateKey.PubKey().VerifySignature(cmttypes.VoteExtensionSignBytes(testKey.ChainID, newPrecommit(5)), first.ExtensionSignature))

	nilVote := &cmtproto.Vote{Type: cmtproto.PrecommitType, Height: 6, Timestamp: testTime}
	require.NoError(t, nodes[1].SignVote(testKey.ChainID, nilVote), "the second node takes over from a silent one")
	require.Empty(t, nilVote.ExtensionSignature)
}

func TestRefuseAndKeepSigning(t *testing.T) {
	node := startNodes(t, 1, "")[0]
	require.NoError(t, node.SignVote(testKey.ChainID, newPrecommit(5)))
	for expected, edit := range map[string]func(*cmtproto.Vote){
		"is signed for block":    func(vote *cmtproto.Vote) { vote.BlockID = newBlockID(2) },
		"another vote extension": func(vote *cmtproto.Vote) { vote.Extension[0] = 1 },
		"slot is closed":         func(vote *cmtproto.Vote) { vote.Height = 4 },
		"too far":                func(vote *cmtproto.Vote) { vote.Height = 1_000_000_000 },
		"this connection serves": func(vote *cmtproto.Vote) { vote.ValidatorAddress = make([]byte, 20) },
		"has an extension":       func(vote *cmtproto.Vote) { vote.Height, vote.Type = 6, cmtproto.PrevoteType },
		"vote type":              func(vote *cmtproto.Vote) { vote.Type = cmtproto.ProposalType },
		"out of range":           func(vote *cmtproto.Vote) { vote.Round = -1 },
	} {
		vote := newPrecommit(5)
		edit(vote)
		require.ErrorContains(t, node.SignVote(testKey.ChainID, vote), expected)
	}
	require.ErrorContains(t, node.SignVote("other-1", newPrecommit(6)), `chain "other-1"`)

	proposal := cmtproto.Proposal{Type: cmtproto.ProposalType, Height: 6, PolRound: -1, BlockID: newBlockID(3), Timestamp: testTime}
	for range 2 {
		require.NoError(t, node.SignProposal(testKey.ChainID, &proposal))
		require.True(t, testPrivateKey.PubKey().VerifySignature(cmttypes.ProposalSignBytes(testKey.ChainID, &proposal), proposal.Signature))
	}
	proposal.Timestamp = testTime.Add(time.Second)
	require.ErrorContains(t, node.SignProposal(testKey.ChainID, &proposal), "slot is closed")
}

// startStatusServer returns the URL of a node's RPC that reports height.
func startStatusServer(t *testing.T, height int64) string {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, httpRequest *http.Request) {
		var request struct{ ID int }
		_ = json.NewDecoder(httpRequest.Body).Decode(&request)
		fmt.Fprintf(writer, `{"jsonrpc":"2.0","id":%d,"result":{"node_info":{"network":%q},"sync_info":{"latest_block_height":"%d"}}}`, request.ID, testKey.ChainID, height)
	}))
	t.Cleanup(server.Close)
	return server.URL
}

func TestBoundFirstRequestByTheNodesHeight(t *testing.T) {
	node := startNodes(t, 1, startStatusServer(t, 20_000_000))[0]
	require.ErrorContains(t, node.SignVote(testKey.ChainID, newPrecommit(1_000_000_000)), "too far above height 20000000")
	require.NoError(t, node.SignVote(testKey.ChainID, newPrecommit(20_000_001)))

	newChainNode := startNodes(t, 1, startStatusServer(t, 0))[0]
	require.NoError(t, newChainNode.SignVote(testKey.ChainID, newPrecommit(5_000_000)), "a chain's initial height is arbitrary")
}

// answerRequest returns nil if encoded is not a privval message.
func answerRequest(t testing.TB, encoded []byte) []byte {
	var request privvalproto.Message
	if request.Unmarshal(encoded) != nil {
		return nil
	}
	config, attachment, logger := Config{Backend: newTestBackend(t)}, Attachment{Key: testKey}, slog.New(slog.DiscardHandler)
	return handleRequest(context.Background(), newRequester(config, attachment, newObserver(config, attachment, logger)), logger, &request)
}

func TestRefuseRawBytes(t *testing.T) {
	response := answerRequest(t, []byte{9<<3 | 2, 3, 1<<3 | 2, 1, 0xAB})
	require.EqualValues(t, rawResponseField<<3|2, response[1])
	require.EqualValues(t, rawErrorField<<3|2, response[3])
	require.Contains(t, string(response), "only votes and proposals are signed")
}

func TestFindHighestVote(t *testing.T) {
	formatVote := func(address chain.Address, round int32, voteType cmtproto.SignedMsgType) string {
		return `"` + (&cmttypes.Vote{Type: voteType, Height: 8, Round: round, ValidatorAddress: address[:]}).String() + `"`
	}
	own, other := chain.Address{1}, chain.Address{2}
	state := `{"height_vote_set":[{"prevotes":["nil-Vote"],"precommits":[` + formatVote(own, 0, cmtproto.PrecommitType) + `]},` +
		`{"prevotes":[` + formatVote(own, 9, cmtproto.PrevoteType) + `],"precommits":[` + formatVote(other, 9, cmtproto.PrecommitType) + `]}]}`
	highest, err := findHighestVote([]byte(state), own, chain.Position{Height: 7})
	require.NoError(t, err)
	require.Equal(t, chain.Position{Height: 8, Round: 9, Step: chain.StepPrevote}, highest)
}

func FuzzHandleRequest(f *testing.F) {
	for _, request := range []privvalproto.Message{
		{Sum: &privvalproto.Message_SignVoteRequest{SignVoteRequest: &privvalproto.SignVoteRequest{ChainId: testKey.ChainID,
			Vote: &cmtproto.Vote{Type: cmtproto.PrecommitType, Height: 1, BlockID: newBlockID(1), Timestamp: testTime, Extension: []byte{1}}}}},
		{Sum: &privvalproto.Message_SignProposalRequest{SignProposalRequest: &privvalproto.SignProposalRequest{ChainId: testKey.ChainID,
			Proposal: &cmtproto.Proposal{Type: cmtproto.ProposalType, Height: 1, PolRound: -1, BlockID: newBlockID(1), Timestamp: testTime}}}},
	} {
		encoded, err := request.Marshal()
		require.NoError(f, err)
		f.Add(encoded)
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		require.Less(t, len(answerRequest(t, encoded)), 10<<10, "a node reads at most 10 KiB")
	})
}
