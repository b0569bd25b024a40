package server

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/platform"
	"github.com/haltsafe/haltsafe/internal/signer/journal"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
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

func (s *server) listAuditedBlocks(t *testing.T) (blocks []chain.BlockID) {
	listed, err := s.audit.ReadSegments(journal.Read{Replica: testReplica})
	require.NoError(t, err)
	require.Len(t, listed.Segments, 1)
	read, err := s.audit.ReadSegments(journal.Read{Replica: testReplica, Name: listed.Segments[0].Name})
	require.NoError(t, err)
	var decoder journal.SegmentDecoder
	require.NoError(t, decoder.AddContent(read.Content, true, func(entry journal.AuditEntry) error {
		blocks = append(blocks, entry.Signature.Block)
		return nil
	}))
	return blocks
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
