//go:build integration

package stock

import (
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	consensusproto "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/stretchr/testify/require"
)

// walHeaderSize is a record's checksum and length.
const walHeaderSize = 8

// readOwnMessages returns what a node has had signed. It logs each such message before it sends it.
func (network *network) readOwnMessages(node *node) (messages []consensusproto.Message) {
	paths, err := filepath.Glob(filepath.Join(node.home, "data", "cs.wal", "wal.[0-9]*"))
	require.NoError(network.t, err)
	for _, path := range append(paths, filepath.Join(node.home, "data", "cs.wal", "wal")) {
		log, err := os.ReadFile(path)
		require.NoError(network.t, err)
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

// requireOneSignaturePerSlot stops the nodes and compares their logs. ed25519 is
// deterministic, so another timestamp or extension is another signature. It
// returns the number of slots for which several nodes got the signature.
func (network *network) requireOneSignaturePerSlot() (sharedCount int) {
	signatures, requesters, extensionCount := map[string][]byte{}, map[string]*node{}, 0
	for _, node := range network.nodes {
		node.kill()
		for _, message := range network.readOwnMessages(node) {
			var slot string
			var signature []byte
			if vote := message.GetVote().GetVote(); vote != nil {
				slot, signature = fmt.Sprintf("%d/%d/%v by %X", vote.Height, vote.Round, vote.Type, vote.ValidatorAddress), slices.Concat(vote.Signature, vote.ExtensionSignature)
				if vote.Type == cmtproto.PrecommitType && len(vote.Extension) == extensionSize {
					extensionCount++
				}
			} else if proposal := message.GetProposal(); proposal != nil {
				slot, signature = fmt.Sprintf("%d/%d/proposal", proposal.Proposal.Height, proposal.Proposal.Round), proposal.Proposal.Signature
			} else {
				continue
			}
			if earlier, found := signatures[slot]; found {
				require.Equal(network.t, earlier, signature, "two signatures in slot %s", slot)
				if requesters[slot] != node {
					sharedCount++
				}
			}
			signatures[slot], requesters[slot] = signature, node
		}
	}
	network.t.Logf("%d slots, %d of them shared, %d extensions", len(signatures), sharedCount, extensionCount)
	require.NotEmpty(network.t, signatures)
	require.Equal(network.t, network.hasExtensions, extensionCount > 0)
	return sharedCount
}
