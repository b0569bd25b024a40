package replication

import (
	"slices"
	"sync"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

// SignatureTask computes one signature at most once. Only a Reply made by release can read it, so
// it may run while the vote is still being written.
type SignatureTask struct {
	key     protocol.Key
	signer  Signer
	message chain.Message

	once      sync.Once
	signBytes []byte
	signature chain.Signature
}

// Compute is safe to call from any goroutine.
func (task *SignatureTask) Compute() {
	task.once.Do(func() {
		task.signBytes = task.message.SignBytes(task.key.ChainID)
		task.signature = task.signer(task.signBytes)
	})
}

func getSignatureTask(key *keyState, entry *entry) *SignatureTask {
	if entry.State.task == nil {
		entry.State.task = &SignatureTask{key: key.Key, signer: key.signer, message: entry.Message}
	}
	return entry.State.task
}

// Reply is a frame for a node, whose signatures may not be computed yet.
type Reply struct {
	Connection ConnectionID

	frame              *protocol.ReplicaFrame
	task               *SignatureTask
	extensionSignBytes []byte
}

// Complete returns the frame. It is safe to call from any goroutine, once. If the frame carries a
// signature, observe, which may be nil, sees it first.
func (reply Reply) Complete(observe func(key chain.PublicKey, signed chain.SignedMessage, signBytes []byte)) *protocol.ReplicaFrame {
	task := reply.task
	if task == nil {
		return reply.frame
	}
	task.Compute()
	vote := reply.frame.Vote
	vote.Signed = chain.SignedMessage{Message: task.message, Signature: task.signature}
	if len(reply.extensionSignBytes) > 0 {
		signature := task.signer(reply.extensionSignBytes)
		vote.ExtensionSignature = &signature
	}
	if observe != nil {
		observe(task.key.PublicKey, vote.Signed, task.signBytes)
	}
	return reply.frame
}

// release is the only function that lets a signature of a vote out. It answers the waiters of entry if
// this replica and enough others to form a majority hold it durably, and reports whether they do. Two
// majorities intersect, and a replica accepts one vote per slot, so a slot yields at most one message.
func (replica *Replica) release(key *keyState, entry *entry) bool {
	slot := &entry.State
	if !entry.Issued {
		if !slot.held[replica.config.Index] || !protocol.IsMajority(countSet(slot.held), replica.config.Count) {
			return false
		}
		entry.Issued = true
		if len(replica.peers) > 0 {
			replica.pending.addIssued(key, entry)
		}
	}
	for _, waiter := range slot.waiters {
		vote := &protocol.VoteReply{ID: waiter.ID, Outcome: protocol.OutcomeSigned, PrimarySilent: key.primaryHeight < entry.Height-1}
		reply := Reply{Connection: waiter.connection, frame: &protocol.ReplicaFrame{Key: key.id, Vote: vote}, task: getSignatureTask(key, entry)}
		if waiter.ExtensionHash == entry.ExtensionHash {
			reply.extensionSignBytes = waiter.ExtensionSignBytes
		}
		replica.output.Replies = append(replica.output.Replies, reply)
	}
	slot.waiters = nil
	return true
}

// returnIssued sends a node the signatures at the mark's height that it lacks. A fenced replica may do so too,
// because a vote that a majority once held is the only one that its slot will ever have.
func (replica *Replica) returnIssued(node *attachment, known []chain.Position) {
	key := node.key
	for _, entry := range key.Entries {
		if entry.Issued && entry.Height == key.Mark.Height && key.signer != nil && !slices.Contains(known, entry.Position) {
			entry.State.waiters = append(entry.State.waiters, &request{key: key, connection: node.connection})
			replica.release(key, entry)
		}
	}
}
