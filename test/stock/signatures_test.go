//go:build integration

package stock

import (
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"

	consensusproto "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"
)

type loggedSignature struct {
	signature []byte
	requester *node
}

// walHeaderSize is a record's checksum and length.
const walHeaderSize = 8

// readOwnMessages returns what a node has had signed. It logs each such message before it sends it.
func (n *network) readOwnMessages(node *node) (messages []consensusproto.Message) {
	paths, err := filepath.Glob(filepath.Join(node.home, "data", "cs.wal", "wal.[0-9]*"))
	require.NoError(n.t, err)
	for _, path := range append(paths, filepath.Join(node.home, "data", "cs.wal", "wal")) {
		log, err := os.ReadFile(path)
		require.NoError(n.t, err)
		for len(log) >= walHeaderSize {
			end := walHeaderSize + int(binary.BigEndian.Uint32(log[4:]))
			var record consensusproto.TimedWALMessage
			if end > len(log) || record.Unmarshal(log[walHeaderSize:end]) != nil {
				break // torn by a kill
			}
			if info := record.Msg.GetMsgInfo(); info != nil && info.PeerID == "" {
				messages = append(messages, info.Msg)
			}
			log = log[end:]
		}
	}
	return messages
}

// requireOneSignaturePerSlot stops the nodes and compares their logs, with those of earlier calls too. ed25519 is
// deterministic, so another timestamp is another signature. A nonce claim has a signature for each copy, so its sign
// bytes stand for that. It returns the number of slots for which several nodes got the signature.
func (n *network) requireOneSignaturePerSlot() (sharedCount int) {
	signatures, extensionCount := n.signatures, 0
	for _, node := range n.nodes {
		node.kill()
		for _, message := range n.readOwnMessages(node) {
			var slot string
			var signature []byte
			if vote := message.GetVote().GetVote(); vote != nil {
				slot, signature = fmt.Sprintf(
					"%d/%d/%v by %X",
					vote.Height,
					vote.Round,
					vote.Type,
					vote.ValidatorAddress,
				), vote.Signature
				if isNonceClaim(vote.Timestamp) {
					signature = cmttypes.VoteSignBytes(chainID, vote)
				}
				if vote.Type == cmtproto.PrecommitType && len(vote.Extension) == extensionSize {
					extensionCount++
				}
			} else if proposal := message.GetProposal(); proposal != nil {
				slot, signature = fmt.Sprintf(
					"%d/%d/proposal",
					proposal.Proposal.Height,
					proposal.Proposal.Round,
				), proposal.Proposal.Signature
			} else {
				continue
			}
			if earlier, found := signatures[slot]; found {
				require.Equal(n.t, earlier.signature, signature, "two signatures in slot %s", slot)
				if earlier.requester != node {
					sharedCount++
				}
			}
			signatures[slot] = loggedSignature{signature, node}
		}
	}
	n.t.Logf("%d slots, %d of them shared, %d extensions", len(signatures), sharedCount, extensionCount)
	require.NotEmpty(n.t, signatures)
	require.Equal(n.t, n.hasExtensions, extensionCount > 0)
	return sharedCount
}
