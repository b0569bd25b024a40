//go:build integration

package stock

import (
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cometbft/cometbft/privval"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/chain/chaintest"
	"github.com/haltsafe/haltsafe/internal/signer/admin"
	"github.com/haltsafe/haltsafe/internal/signer/cometbft/chainwatch/rpctest"
	"github.com/haltsafe/haltsafe/internal/testnet/testnettest"
	"github.com/haltsafe/haltsafe/test/shell"
)

// maxClaimBlockCount adds the blocks until a node that precommits only nil gets its first vote and its claim.
const maxClaimBlockCount = claimBlockCount + 35

var blockX, blockY = chaintest.NewBlockID("X"), chaintest.NewBlockID("Y")

// TestMockChain runs the signer's own processes beside a chain whose blocks, RPCs and requests the test controls.
func TestMockChain(t *testing.T) {
	t.Parallel()
	executable := testnettest.BuildBinary(t)
	for _, tests := range []map[string]func(*mockNetwork){resumeTests, exportTests, statusTests, leaseTests} {
		for name, run := range tests {
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				run(&mockNetwork{network: newNetwork(t, executable, "v0.38.27", 0)})
			})
		}
	}
}

// mockNetwork has the key "validator", with a tenth of the power. A probe stands for its node.
type mockNetwork struct {
	*network
	key    chain.PublicKey
	chain  *rpctest.Chain
	rpcURL string
	// height is that of the latest block.
	height int64
	node   *probe
}

func (n *mockNetwork) createChain(key chain.PublicKey, blockCount int) {
	n.key, n.height = key, 0
	n.chain = rpctest.NewChain(n.t, chainID, 1, rpctest.NewSigner(90), rpctest.NewValidator(key, 10))
	n.rpcURL = n.chain.StartServer(nil)
	n.addBlocks(blockCount)
}

func (n *mockNetwork) addBlocks(count int) {
	n.chain.AddBlocks(count)
	n.height += int64(count)
}

func (n *network) attachProbe(directory, replica, flags string) *probe {
	attached := n.startProbe()
	n.attachValidator(directory, replica, attached.address, flags)
	attached.waitForSigner()
	return attached
}

// startSigning generates the key, and has it sign three blocks.
func (n *mockNetwork) startSigning() { n.signFirstBlocks(n.generateKey("validator"), "a") }

func (n *mockNetwork) signFirstBlocks(key chain.PublicKey, replica string) {
	n.createChain(key, 1)
	n.node = n.attachProbe("cluster", replica, "--rpc "+n.rpcURL)
	// The first lease has begun at block 1, and its claim floor is stored.
	n.waitForRegistry(`"height": 13`)
	require.Equal(n.t, 3, n.followChain(3))
	n.waitForRegistry(`"verified_hash"`)
}

func newVote(step cmtproto.SignedMsgType, height int64, round int32, block chain.BlockID) *cmtproto.Vote {
	blockID := block.ToComet()
	return &cmtproto.Vote{Type: step, Height: height, Round: round, BlockID: blockID.ToProto(), Timestamp: time.Now()}
}

// requestVote returns the signed vote, or nil.
func (p *probe) requestVote(
	step cmtproto.SignedMsgType, height int64, round int32, block chain.BlockID,
) *cmtproto.Vote {
	vote := newVote(step, height, round, block)
	if p.SignVote(chainID, vote) != nil {
		return nil
	}
	return vote
}

// waitForSignature repeats a request at height 5 after a transport error, as a node does. A refusal fails the test.
func (p *probe) waitForSignature(step cmtproto.SignedMsgType, round int32, block chain.BlockID) (vote *cmtproto.Vote) {
	p.network.t.Helper()
	shell.WaitUntil(p.network.t, "the vote is signed", func() bool {
		vote = newVote(step, 5, round, block)
		err := p.SignVote(chainID, vote)
		require.NotErrorAs(p.network.t, err, new(*privval.RemoteSignerError))
		return err == nil
	})
	return vote
}

// waitForRefusal repeats a request at height 5 until the signer answers, which must not be with a signature.
func (p *probe) waitForRefusal(step cmtproto.SignedMsgType, round int32, block chain.BlockID) {
	p.network.t.Helper()
	shell.WaitUntil(p.network.t, "the vote is refused", func() bool {
		err := p.SignVote(chainID, newVote(step, 5, round, block))
		require.Error(p.network.t, err, "the %v of round %d was signed", step, round)
		return errors.As(err, new(*privval.RemoteSignerError))
	})
}

func (n *mockNetwork) requestPrevote() *cmtproto.Vote {
	return n.node.requestVote(cmtproto.PrevoteType, n.height+1, 0, chain.BlockID{})
}

// followChain commits blockCount blocks, and returns the number of them that have a precommit of the key.
func (n *mockNetwork) followChain(blockCount int) (signedCount int) {
	for range blockCount {
		n.height++
		vote := n.node.requestVote(cmtproto.PrecommitType, n.height, 0, chain.BlockID{})
		if vote != nil {
			signedCount++
		}
		n.chain.AddSignedBlock(vote.GetTimestamp(), vote.GetSignature())
	}
	return signedCount
}

// requireClaim follows the chain until the key has a lease, which a prevote needs.
func (n *mockNetwork) requireClaim() {
	n.t.Helper()
	for blockCount := 0; n.requestPrevote() == nil; blockCount++ {
		require.Less(n.t, blockCount, maxClaimBlockCount, "the key has claimed no lease")
		n.followChain(1)
	}
	n.followChain(1)
}

// restartReplicas runs script for each replica r while all are stopped.
func (n *mockNetwork) restartReplicas(directory, script string) {
	for _, name := range replicaNames {
		n.killReplica[directory+"/"+name]()
	}
	n.Run("for r in a b w; do " + script + "; done")
	n.startReplicasOf(directory, replicaNames...)
	n.waitForReplicas(directory)
}

func (n *mockNetwork) loseLogs() {
	n.Run("for r in a b w; do haltsafe signer backup --home cluster/$r --output $r.zip; done")
	n.restartReplicas("cluster", "rm -r cluster/$r; haltsafe signer restore $r.zip --home cluster/$r")
}

func (n *mockNetwork) waitForReplicas(directory string) {
	shell.WaitUntil(n.t, "all replicas answer", func() bool {
		for _, replica := range n.getClusterStatus(directory).Replicas {
			if !replica.Reachable {
				return false
			}
		}
		return true
	})
}

func (n *mockNetwork) waitForRegistry(text string) {
	shell.WaitUntil(n.t, "the registry has "+text, func() bool {
		return strings.Contains(n.Run("cat cluster/a/config/registry.json"), text)
	})
}

func (n *mockNetwork) getClusterStatus(directory string) (status admin.Status) {
	text, _ := n.Try("haltsafe signer status --json --home " + directory + "/admin") // fails unless it is ready
	require.NoError(n.t, json.Unmarshal([]byte(text), &status))
	return status
}

func (n *mockNetwork) resumeKeys(directory string, flags ...any) error {
	_, err := n.Try(strings.TrimSpace(fmt.Sprintln(
		append([]any{"haltsafe signer resume --chain-id $CHAIN_ID --home", directory + "/admin"}, flags...)...)))
	return err
}

// resumeAtHeight repeats the command, which a loaded host can make fail.
func (n *mockNetwork) resumeAtHeight(directory string) {
	shell.WaitUntil(n.t, "the resume succeeds", func() bool {
		err := n.resumeKeys(directory, "--height", n.height)
		n.t.Log(err)
		return err == nil
	})
}
