package server

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/platform"
	"github.com/haltsafe/haltsafe/internal/signer/journal"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/registry"
)

const testReplica = "a"

// newRecordingServer returns a server that can only send and record replies.
func newRecordingServer(t *testing.T) *server {
	s := &server{Environment: platform.NewProduction(), activity: activityTracker{keys: map[protocol.KeyID]*keyActivity{}}}
	s.keys.Store(&map[protocol.KeyID]loadedKey{})
	s.journal = journal.Open(journal.Config{Replica: testReplica, Directory: t.TempDir(), MaxSize: 1 << 20}, s.Now())
	s.audit = journal.Open(journal.Config{Replica: testReplica, Directory: t.TempDir(), MaxSize: 1 << 20}, s.Now())
	return s
}

// sendPrevote calls send where the server would write to the node's connection.
func (s *server) sendPrevote(block chain.BlockID, send func(...*protocol.ReplicaFrame)) {
	message := chain.Message{Position: chain.Position{Height: 1, Step: chain.StepPrevote}, Block: block}
	vote := &protocol.VoteReply{Outcome: protocol.OutcomeSigned, Signed: chain.SignedMessage{Message: message}}
	s.sendAndRecordFrames([]routedReply{{node: &nodeLink{send: send}}}, []*protocol.ReplicaFrame{{Vote: vote}})
}

func (s *server) listAuditedSignatures(t *testing.T) (signatures []journal.Signature) {
	listed, err := s.audit.ReadSegments(journal.Read{Replica: testReplica})
	require.NoError(t, err)
	require.Len(t, listed.Segments, 1)
	source := journal.SegmentCopy{Size: listed.Segments[0].Size, ReadContent: func(offset int64) ([]byte, error) {
		read, err := s.audit.ReadSegments(journal.Read{Replica: testReplica, Name: listed.Segments[0].Name, Offset: offset})
		return read.Content, err
	}}
	var decoder journal.SegmentDecoder
	require.NoError(t, decoder.DecodeCopies([]journal.SegmentCopy{source}, func(entry journal.AuditEntry) error {
		signatures = append(signatures, entry.Signature.Signature)
		return nil
	}))
	return signatures
}

func (s *server) listAuditedBlocks(t *testing.T) (blocks []chain.BlockID) {
	for _, signature := range s.listAuditedSignatures(t) {
		blocks = append(blocks, signature.Block)
	}
	return blocks
}

func TestAuditRecordNamesKeyThatWasRemovedAfterItsReply(t *testing.T) {
	s, key := newRecordingServer(t), registry.Key{Name: "removed", PublicKey: chain.PublicKey{1}, ChainID: "hub"}
	s.activity.recordRemoval(key)
	prevote := chain.Message{Position: chain.Position{Height: 1, Step: chain.StepPrevote}}
	s.recordSignature(key.ID(), &nodeLink{}, &protocol.VoteReply{Signed: chain.SignedMessage{Message: prevote}})
	s.closeJournal(t.Context())
	require.Equal(t, key.PublicKey, s.listAuditedSignatures(t)[0].PublicKey)
}

func TestAuditRecordHasEachMessageOfOneSlotOnce(t *testing.T) {
	s := newRecordingServer(t)
	block := chain.BlockID{Hash: chain.Hash{1}, PartsHash: chain.Hash{2}, PartCount: 2, Time: 1}
	for _, signed := range []chain.BlockID{{}, block, {}, block} {
		s.sendPrevote(signed, func(...*protocol.ReplicaFrame) {})
	}
	s.closeJournal(t.Context())
	require.ElementsMatch(t, []chain.BlockID{{}, block}, s.listAuditedBlocks(t))
}

func TestAuditRecordHasSignatureThatIsSentDuringShutdown(t *testing.T) {
	s, closed := newRecordingServer(t), make(chan struct{})
	s.sendPrevote(chain.BlockID{}, func(...*protocol.ReplicaFrame) {
		go func() {
			s.closeJournal(t.Context())
			close(closed)
		}()
		// The timeout always expires if closeJournal waits for this reply.
		select {
		case <-closed:
		case <-time.After(200 * time.Millisecond):
		}
	})
	<-closed
	require.Len(t, s.listAuditedBlocks(t), 1)
}
