package gossip

import (
	"bytes"
	"crypto/sha256"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/chain/chaintest"
	"github.com/haltsafe/haltsafe/internal/gossip/blockfetch"
	"github.com/haltsafe/haltsafe/internal/gossip/gossippb"
	"github.com/haltsafe/haltsafe/internal/p2p"
	"github.com/haltsafe/haltsafe/internal/p2p/p2ptest"
)

// encodeWithFalseParity returns a coding whose last chunk is wrong, under a root that covers it.
func encodeWithFalseParity(encoded []byte) (blockfetch.Header, []blockfetch.Chunk) {
	header, chunks := blockfetch.Encode(encoded)
	var shards [][]byte
	for _, chunk := range chunks {
		shards = append(shards, chunk.Data)
	}
	shards[len(shards)-1][1] ^= 1
	return blockfetch.ProveShards(header, shards)
}

func (n testNode) injectChunks(t *testing.T, messages ...*gossippb.Chunk) {
	for _, message := range messages {
		message.Hop = gossippb.Hop_HOP_REPAIR
		require.NoError(t, n.handleChunk(&peerState{}, chain.MustMarshal(message)))
	}
}

func TestFetchBlockAfterFalseParity(t *testing.T) {
	for name, isInBody := range map[string]bool{"block": false, "body": true} {
		t.Run(name, func(t *testing.T) {
			runOnFakeClock(t, func(t *testing.T) {
				network := startNetwork(t, 2)
				encoded, parts, id := newTestBlock(5000)
				var victimChunks, holderChunks []*gossippb.Chunk
				if isInBody {
					body, proposer := newBodyMessages(t, network.Chain, encoded[1000:])
					header, chunks := encodeWithFalseParity(encoded[1000:])
					for index, chunk := range chunks {
						body[index] = newChunkMessage(header, chunk, gossippb.Hop_HOP_REPAIR)
						body[index].Height = 1
						body[index].Id = header.GetBodyID().ToProto()
						body[index].Origin = proposer.signHeader(newBodyAnnouncement(1, header.GetBodyID()).Message, header)
					}
					victimChunks = append(victimChunks, body[len(body)-1])
					holderChunks = append(holderChunks, body[0])
					head := blockfetch.EncodeHead(encoded, &blockfetch.Block{ID: header.GetBodyID(), Encoded: encoded[1000:]})
					parts.header, parts.chunks = blockfetch.Encode(head)
				} else {
					parts.header, parts.chunks = encodeWithFalseParity(encoded)
				}
				messages := newChunkMessages(t, network.Chain, network.State, id, parts)
				network.nodes[0].injectChunks(t, append(victimChunks, messages[len(messages)-1])...)
				network.waitUntil([]int{0}, "bad block", func(_ int, node testNode) bool { return len(node.badBlocks) > 0 })
				network.nodes[1].injectChunks(t, append(holderChunks, messages[0])...)
				network.nodes[0].FetchBlock(1, id)
				network.waitForBlock(id, encoded, []int{1, 0})
			})
		})
	}
}

func (n testNode) addOwnPoll(nonce chain.Hash) *poll {
	n.statements.mutex.Lock()
	defer n.statements.mutex.Unlock()
	now := n.readBootClock()
	started := n.statements.addPoll(now, nonce, []*request{{drawnAt: now, nonce: nonce}})
	started.answerDelay = 0
	return started
}

func (n testNode) challengePeer(started *poll, scope gossippb.Scope, peer p2p.ID) {
	n.statements.mutex.Lock()
	defer n.statements.mutex.Unlock()
	n.statements.sendChallenge(started, scope, []p2p.ID{peer})
}

func TestAcceptOnlyStatementPathsThatAskersAccept(t *testing.T) {
	testChain := chaintest.NewChain(1)
	signer := newIsolatedNode(t, testChain, func(_ int, options *p2p.Options) {
		p2ptest.Endorse(options, testChain.Keys[testChain.State.Validators.At(0).PublicKey])
	})
	signer.SetOwnStatement(Statement{})
	for scope, maxDepth := range map[gossippb.Scope]int{
		gossippb.Scope_SCOPE_DIRECT: 0, gossippb.Scope_SCOPE_FLOOD: 0,
		gossippb.Scope_SCOPE_COLLECT: 24, gossippb.Scope_SCOPE_DELEGATE: 48,
	} {
		node := newIsolatedNode(t, testChain)
		started := node.addOwnPoll(drawNonce())
		node.challengePeer(started, scope, p2p.ID{1})
		for _, depth := range []int{65, 64, maxDepth + 1, maxDepth} {
			path := make([]byte, depth*sha256.Size)
			statement := signer.statements.signStatement(followPath(started.nonce, path))[0].toProto(nil)
			require.NoError(t, node.statements.handleStatements(p2p.ID{1},
				&gossippb.Statements{Nonce: started.nonce[:], Path: path, Statements: []*gossippb.Statement{statement}}))
			node.statements.verifyAnswers()
			require.Equal(t, depth == maxDepth, len(started.accepted) > 0, "%v with %d hashes", scope, depth)
		}
	}
}

func (n testNode) injectChallenge(t *testing.T, nonce chain.Hash, scope gossippb.Scope) {
	stranger := newPeerState(p2p.Peer{ID: p2p.ID(drawNonce())})
	require.NoError(t, n.statements.handleChallenge(stranger, &gossippb.Challenge{Nonce: nonce[:], Scope: scope}))
}

// Node 0 floods one poll, which reaches node 2 only through node 1.
func TestAnswerFloodDespiteStranger(t *testing.T) {
	const unknownScope gossippb.Scope = 99
	for name, disturbNode := range map[string]func(*testing.T, testNode, chain.Hash){
		"floods the nonce first": func(t *testing.T, node testNode, nonce chain.Hash) {
			node.injectChallenge(t, nonce, gossippb.Scope_SCOPE_FLOOD)
		},
		"narrows the scope": func(t *testing.T, node testNode, nonce chain.Hash) {
			node.injectChallenge(t, nonce, unknownScope)
		},
		"fills the poll table": func(t *testing.T, node testNode, _ chain.Hash) {
			own := node.statements.own.Swap(nil) // This saves a signature per poll.
			for range maxPolls {
				node.injectChallenge(t, drawNonce(), unknownScope)
			}
			node.statements.own.Store(own)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runOnFakeClock(t, func(t *testing.T) {
				network, nonce := startNetwork(t, 3), drawNonce()
				network.partition.Cut(func(first, second int) bool { return first > second+1 })
				started := network.nodes[0].addOwnPoll(nonce)
				disturbNode(t, network.nodes[2], nonce)
				disturbNode(t, network.nodes[1], nonce)
				network.nodes[0].challengePeer(started, gossippb.Scope_SCOPE_FLOOD, network.nodes[1].host.ID())
				network.waitUntil([]int{0}, "statements", func(_ int, node testNode) bool {
					return len(node.latestStatements) == 3
				})
			})
		})
	}
}

func TestRefuseElementCountsBeforeDecoding(t *testing.T) {
	node := newIsolatedNode(t, chaintest.NewChain(1))
	emptyVotes := bytes.Repeat([]byte{4<<3 | 2, 0}, 100_000)
	emptyStatements := chain.MustMarshal(&gossippb.StatementMessage{Statements: &gossippb.Statements{
		Nonce: make([]byte, sha256.Size), Statements: slices.Repeat([]*gossippb.Statement{{}}, 100_000),
	}})
	require.ErrorContains(t, node.handleEnvelope(&peerState{}, emptyVotes), "100000 elements")
	require.ErrorContains(t, node.statements.handleMessage(&peerState{}, emptyStatements), "100000 elements")
}

func TestSlowRoutedPayloadOfOutsiderDelaysNothingElse(t *testing.T) {
	runOnFakeClock(t, func(t *testing.T) {
		const slowTopic Topic = 9
		network, hosts := newNetwork(t, 2, func(int, *p2p.Options) {}, nil)
		var isBlocked atomic.Bool
		network.nodes[1].RegisterTopic(slowTopic, func(chain.Address, []byte) error {
			isBlocked.Store(true)
			<-t.Context().Done()
			return nil
		})
		p2ptest.Start(t, hosts...)
		network.nodes[1].deliverRouted(slowTopic, chain.Address{}, nil)
		require.Eventually(t, isBlocked.Load, p2ptest.Timeout, time.Millisecond)
		vote := newVote(1, 0, chain.StepPrevote, testBlockID)
		network.publishVotes(vote, 0)
		network.nodes[0].SendRecovery(chain.Address{}, []byte("proof"))
		network.waitUntil([]int{1}, "vote and recovery payload", func(_ int, node testNode) bool {
			return node.signers[vote].Has(0) && len(node.recoveries) == 1
		})
	})
}
