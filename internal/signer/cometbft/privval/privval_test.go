package privval

import (
	"bytes"
	"context"
	"log/slog"
	"net"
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
	"github.com/haltsafe/haltsafe/internal/signer/cometbft/chainwatch"
	"github.com/haltsafe/haltsafe/internal/signer/cometbft/chainwatch/rpctest"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/replication"
	"github.com/haltsafe/haltsafe/internal/signer/safety/lease"
)

var (
	testPrivateKey = ed25519.GenPrivKeyFromSecret([]byte("privval"))
	testKey        = protocol.Key{
		ChainID:   "stock-1",
		PublicKey: chain.PublicKey(testPrivateKey.PubKey().Bytes()),
		Stock:     true,
	}
	testTime = time.Unix(1_700_000_000, 0).UTC()
)

// testBackend is a real cluster of one replica, whose writes are durable at once.
type testBackend struct {
	mutex      sync.Mutex
	replica    *replication.Replica
	start      time.Time
	root       chainwatch.TrustRoot
	deliveries []func(*protocol.ReplicaFrame)
}

func newTestBackend(t testing.TB) *testBackend {
	sign := func(signBytes []byte) chain.Signature {
		signature, _ := testPrivateKey.Sign(signBytes)
		return chain.Signature(signature)
	}
	config := replication.Config{
		ClusterID:     chain.Hash{1},
		Count:         1,
		ReplicaKey:    testKey.PublicKey,
		SignAsReplica: sign,
		Identity:      chain.Hash{2},
		ProcessNonce:  1,
	}
	replica, err := replication.NewReplica(config, nil, "")
	require.NoError(t, err)
	require.NoError(t, replica.AddKey(0, testKey, sign))
	replica.TakeSnapshot()
	replica.HandleDurable(0)
	backend := &testBackend{replica: replica, start: time.Now()}
	backend.run(func(now time.Duration) {
		replica.HandleCommand(
			now,
			1,
			protocol.Command{
				Key: testKey.ID(),
				Initialize: &protocol.Initialize{
					Generated: true,
					Members:   []chain.ClaimMember{replica.GetStatus(now).Replica.Member},
				},
			},
		)
	})
	return backend
}

func (b *testBackend) run(action func(now time.Duration)) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	now := time.Since(b.start)
	action(now)
	b.replica.HandleTick(now)
	for b.replica.TakeBatch() != nil {
		b.replica.HandleDurable(now)
	}
	for _, reply := range b.replica.Flush().Replies {
		b.deliveries[reply.Connection-1](reply.Complete(nil))
	}
}

func (b *testBackend) Connect(_ string, deliver func(*protocol.ReplicaFrame)) (func(*protocol.NodeFrame), func()) {
	var id replication.ConnectionID
	b.run(func(time.Duration) {
		b.deliveries = append(b.deliveries, deliver)
		id = replication.ConnectionID(len(b.deliveries))
	})
	send := func(frame *protocol.NodeFrame) {
		b.run(func(now time.Duration) { b.replica.HandleNodeFrame(now, id, frame) })
	}
	return send, func() { b.run(func(time.Duration) { b.replica.CloseConnection(id) }) }
}

func (b *testBackend) GetKeyStatus(key protocol.KeyID) (status *protocol.KeyStatus) {
	b.run(func(now time.Duration) { status = b.replica.GetKeyStatus(now, key) })
	return status
}

func (b *testBackend) ObserveChain(chainID string, observation *lease.Observation) {
	b.run(func(now time.Duration) { b.replica.ObserveChain(now, chainID, observation) })
}

func (*testBackend) ListRPCAddresses(protocol.KeyID) []string { return nil }

func (b *testBackend) GetTrustRoot(string) chainwatch.TrustRoot { return b.root }

func (*testBackend) SaveProgress(string, *chainwatch.TrustRoot) {}

func (*testBackend) IsClusterUpgraded() bool { return true }

// startNodes returns the privval clients of CometBFT nodes that share the key.
func startNodes(t *testing.T, count int, rpcAddress string) (*Frontend, []*privval.SignerClient) {
	return startNodesWithBackend(t, newTestBackend(t), count, rpcAddress)
}

func startNodesWithBackend(
	t *testing.T, backend *testBackend, count int, rpcAddress string,
) (frontend *Frontend, nodes []*privval.SignerClient) {
	backend.replica.SetWatchedKeys(map[protocol.KeyID]bool{testKey.ID(): rpcAddress != ""})
	frontend = New(Config{Replica: "a", Backend: backend, Network: platform.NewProduction().Network, Now: time.Now})
	var attachments []Attachment
	for range count {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		endpoint := privval.NewSignerListenerEndpoint(cmtlog.NewNopLogger(),
			privval.NewTCPListener(listener, ed25519.GenPrivKey()))
		node, err := privval.NewSignerClient(endpoint, testKey.ChainID)
		require.NoError(t, err)
		t.Cleanup(func() { _ = endpoint.Stop() })
		nodes, attachments = append(nodes, node), append(attachments, Attachment{
			Key: testKey, Address: "tcp://" + listener.Addr().String(), RPCAddress: rpcAddress,
		})
	}
	frontend.SetAttachments(attachments, []protocol.Key{testKey})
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
	return frontend, nodes
}

func newBlockID(fill byte) cmtproto.BlockID {
	hash := bytes.Repeat([]byte{fill}, 32)
	return cmtproto.BlockID{Hash: hash, PartSetHeader: cmtproto.PartSetHeader{Total: 1, Hash: hash}}
}

func newPrecommit(height int64) *cmtproto.Vote {
	return &cmtproto.Vote{
		Type:      cmtproto.PrecommitType,
		Height:    height,
		BlockID:   newBlockID(1),
		Timestamp: testTime,
		Extension: make([]byte, 1<<20),
	}
}

func TestSecondNodeGetsTheSameSignatureAndTimestamp(t *testing.T) {
	_, nodes := startNodes(t, 2, "")
	first, second := newPrecommit(5), newPrecommit(5)
	second.Timestamp = testTime.Add(time.Second)
	require.NoError(t, nodes[0].SignVote(testKey.ChainID, first))
	require.NoError(t, nodes[1].SignVote(testKey.ChainID, second))
	require.Equal(t, first, second)
	require.True(t, testPrivateKey.PubKey().VerifySignature(cmttypes.VoteSignBytes(testKey.ChainID, first),
		first.Signature))
	require.Equal(t, newBlockID(1), first.BlockID)
	require.Equal(t, testTime, first.Timestamp.Truncate(time.Millisecond))
	require.True(
		t,
		testPrivateKey.PubKey().VerifySignature(cmttypes.VoteExtensionSignBytes(testKey.ChainID, newPrecommit(5)),
			first.ExtensionSignature),
	)

	nilVote := &cmtproto.Vote{Type: cmtproto.PrecommitType, Height: 6, Timestamp: testTime}
	require.NoError(t, nodes[1].SignVote(testKey.ChainID, nilVote), "the second node takes over from a silent one")
	require.Empty(t, nilVote.ExtensionSignature)
}

func TestRefuseAndKeepSigning(t *testing.T) {
	_, nodes := startNodes(t, 1, "")
	node := nodes[0]
	require.NoError(t, node.SignVote(testKey.ChainID, newPrecommit(5)))
	for expected, edit := range map[string]func(*cmtproto.Vote){
		"is signed for block":    func(vote *cmtproto.Vote) { vote.BlockID = newBlockID(2) },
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

	proposal := cmtproto.Proposal{
		Type:      cmtproto.ProposalType,
		Height:    6,
		PolRound:  -1,
		BlockID:   newBlockID(3),
		Timestamp: testTime,
	}
	for range 2 {
		require.NoError(t, node.SignProposal(testKey.ChainID, &proposal))
		require.True(t, testPrivateKey.PubKey().VerifySignature(cmttypes.ProposalSignBytes(testKey.ChainID, &proposal),
			proposal.Signature))
	}
	proposal.Timestamp = testTime.Add(time.Second)
	require.ErrorContains(t, node.SignProposal(testKey.ChainID, &proposal), "slot is closed")
}

func newChain(t *testing.T, initialHeight int64) *rpctest.Chain {
	return rpctest.NewChain(t, testKey.ChainID, initialHeight, rpctest.NewSigner(9),
		rpctest.NewValidator(testKey.PublicKey, 1))
}

func TestRefuseHeightFarAboveTheChain(t *testing.T) {
	for _, blockCount := range []int{0, 4} {
		const initialHeight = 5_000_000
		stock := newChain(t, initialHeight)
		stock.AddBlocks(blockCount)
		_, nodes := startNodes(t, 1, stock.StartServer(nil))
		next := int64(initialHeight + blockCount)
		require.NoError(t, nodes[0].SignVote(testKey.ChainID, newPrecommit(next)))
		require.ErrorContains(t, nodes[0].SignVote(testKey.ChainID, newPrecommit(next+lease.Length)), "too far above")
		require.NoError(t, nodes[0].SignVote(testKey.ChainID, newPrecommit(next+1)))
	}
}

func TestNodeBelowTrustRootIsRefusedUntilItHasCaughtUp(t *testing.T) {
	const rootHeight = 3
	stock, backend := newChain(t, 1), newTestBackend(t)
	backend.root = chainwatch.TrustRoot{Height: rootHeight}
	_, nodes := startNodesWithBackend(t, backend, 1, stock.StartServer(nil))
	for height := int64(1); height <= rootHeight; height++ {
		require.ErrorContains(t, nodes[0].SignVote(testKey.ChainID, newPrecommit(height)), "no RPC shows the chain")
		stock.AddBlocks(1)
	}
	require.NoError(t, nodes[0].SignVote(testKey.ChainID, newPrecommit(rootHeight+1)))
}

func TestCommittedPrecommitsRenewTheLease(t *testing.T) {
	stock := newChain(t, 1)
	_, nodes := startNodes(t, 1, stock.StartServer(nil))
	for height := int64(1); height <= 3*lease.Length; height++ {
		vote := &cmtproto.Vote{Type: cmtproto.PrecommitType, Height: height, Timestamp: testTime}
		require.NoError(t, nodes[0].SignVote(testKey.ChainID, vote))
		stock.AddBlock(vote.Timestamp)
	}
}

func TestReportNodeThatPassedAStepWithoutItsVote(t *testing.T) {
	stock := newChain(t, 1)
	frontend, nodes := startNodes(t, 1, stock.StartServer(nil))
	proposal := cmtproto.Proposal{
		Type:      cmtproto.ProposalType,
		Height:    1,
		PolRound:  -1,
		BlockID:   newBlockID(3),
		Timestamp: testTime,
	}
	require.NoError(t, nodes[0].SignProposal(testKey.ChainID, &proposal))
	needsRestart := func() bool {
		frontend.InspectChain(t.Context(), testKey.ChainID, nil)
		return frontend.GetStatus()[0].NeedsRestart
	}
	require.False(t, needsRestart())
	stock.SetPrevotes()
	require.True(t, needsRestart())
	// A restarted node replays its proposal, and has not reached the vote yet.
	require.NoError(t, nodes[0].SignProposal(testKey.ChainID, &proposal))
	require.Contains(t, frontend.GetStatus()[0].Problem, "halted without a vote")
	stock.SetPrevotes(testKey.PublicKey)
	require.False(t, needsRestart())
	require.Empty(t, frontend.GetStatus()[0].Problem)
}

func TestNormalizeAddress(t *testing.T) {
	for address, expected := range map[string]string{
		"tcp://f88883b673fc69d7869cab098de3bafc2ff76eb8@node.example:26658": "tcp://node.example:26658",
		"192.0.2.1:1234":             "tcp://192.0.2.1:1234",
		" TCP://[2001:db8::1]:1234/": "tcp://[2001:db8::1]:1234",
		"unix:///run/node.sock":      "unix:///run/node.sock",
	} {
		normalized, err := NormalizeAddress(address)
		require.NoError(t, err)
		require.Equal(t, expected, normalized)
	}
	for _, address := range []string{
		"tcp://0.0.0.0:26659", "tcp://:26659", "tcp://node.example", "tcp://node.example:70000", "unix://node.sock",
		"noise://id@node.example:26659", "",
	} {
		_, err := NormalizeAddress(address)
		require.ErrorContains(t, err, "privval address")
	}
}

// answerRequest returns nil if encoded is not a privval message.
func answerRequest(t testing.TB, encoded []byte) []byte {
	var request privvalproto.Message
	if request.Unmarshal(encoded) != nil {
		return nil
	}
	watcher := chainwatch.NewWatcher(chainwatch.Config{})
	requester := newRequester(Config{Backend: newTestBackend(t)}, Attachment{Key: testKey}, watcher)
	response, _ := handleRequest(context.Background(), requester, slog.New(slog.DiscardHandler), &request)
	return response
}

func TestRefuseRawBytes(t *testing.T) {
	response := answerRequest(t, []byte{9<<3 | 2, 3, 1<<3 | 2, 1, 0xAB})
	require.EqualValues(t, rawResponseField<<3|2, response[1])
	require.EqualValues(t, rawErrorField<<3|2, response[3])
	require.Contains(t, string(response), "only votes and proposals are signed")
}

func FuzzHandleRequest(f *testing.F) {
	for _, request := range []privvalproto.Message{
		{Sum: &privvalproto.Message_SignVoteRequest{SignVoteRequest: &privvalproto.SignVoteRequest{ChainId: testKey.ChainID,
			Vote: &cmtproto.Vote{
				Type: cmtproto.PrecommitType, Height: 1, BlockID: newBlockID(1), Timestamp: testTime, Extension: []byte{1},
			}}}},
		{Sum: &privvalproto.Message_SignProposalRequest{SignProposalRequest: &privvalproto.SignProposalRequest{
			ChainId: testKey.ChainID,
			Proposal: &cmtproto.Proposal{
				Type: cmtproto.ProposalType, Height: 1, PolRound: -1, BlockID: newBlockID(1), Timestamp: testTime,
			}}}},
	} {
		encoded, err := request.Marshal()
		require.NoError(f, err)
		f.Add(encoded)
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		require.Less(t, len(answerRequest(t, encoded)), 10<<10, "a node reads at most 10 KiB")
	})
}
