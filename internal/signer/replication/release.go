package replication

import (
	"slices"
	"sync"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/safety"
)

// SignatureTask computes one signature at most once. Only a Reply made by releaseSignature can read it, so
// it may run while the vote is still being written.
type SignatureTask struct {
	signer       Signer
	getSignBytes func() []byte

	once      sync.Once
	signature chain.Signature
}

// Compute is safe to call from any goroutine.
func (t *SignatureTask) Compute() {
	t.once.Do(func() { t.signature = t.signer(t.getSignBytes()) })
}

// prepareSignatures creates the tasks that the answer to request needs, and appends the new ones to tasks.
func prepareSignatures(tasks []*SignatureTask, entry *safety.Entry, request *request) []*SignatureTask {
	key, slot := request.key, getSlot(entry)
	if slot.task == nil {
		getSignBytes := key.chain.signBytes.GetOrCompute(entry.Message, func() func() []byte {
			message, chainID := entry.Message, key.ChainID
			return sync.OnceValue(func() []byte { return message.SignBytes(chainID) })
		})
		slot.task = &SignatureTask{signer: key.chooseSigner(entry.Message), getSignBytes: getSignBytes}
		tasks = append(tasks, slot.task)
	}
	if signBytes := request.ExtensionSignBytes; request.hasExtensionOf(entry) && request.extensionTask == nil {
		request.extensionTask = &SignatureTask{signer: key.signer, getSignBytes: func() []byte { return signBytes }}
		tasks = append(tasks, request.extensionTask)
	}
	return tasks
}

// hasExtensionOf allows any extension with a precommit of the slot's block. An extension is not a vote: a restarted
// node or a standby may bring another, and a chain that needs the precommit would halt without it.
func (q *request) hasExtensionOf(entry *safety.Entry) bool {
	return len(q.ExtensionSignBytes) > 0 && q.Block.Hash == entry.Block.Hash
}

// Reply is a frame for a node, whose signatures may not be computed yet.
type Reply struct {
	Connection ConnectionID

	frame               *protocol.ReplicaFrame
	publicKey           chain.PublicKey
	task, extensionTask *SignatureTask
}

// Complete returns the frame. It is safe to call from any goroutine, once. If the frame carries a
// signature, observe, which may be nil, sees it first.
func (r Reply) Complete(
	observe func(key chain.PublicKey, signed chain.SignedMessage, signBytes []byte),
) *protocol.ReplicaFrame {
	task := r.task
	if task == nil {
		return r.frame
	}
	task.Compute()
	vote := r.frame.Vote
	vote.Signed.Signature = task.signature
	if extensionTask := r.extensionTask; extensionTask != nil {
		extensionTask.Compute()
		vote.ExtensionSignature = &extensionTask.signature
	}
	if observe != nil {
		observe(r.publicKey, vote.Signed, task.getSignBytes())
	}
	return r.frame
}

// releaseSignature is the only function that lets a signature of a vote out. It answers the waiters of entry if its
// vote is issued, and reports whether it is.
func (r *Replica) releaseSignature(key *keyState, entry *safety.Entry) bool {
	if key.mustWithhold(entry) {
		r.refuseWithheld(key, entry)
		return false
	}
	wasIssued := entry.IsIssued()
	if !key.TryIssue(entry) {
		return false
	}
	key.misses.noteIssued(entry.Message)
	if !wasIssued && len(r.peers) > 0 {
		r.pending.addIssued(key, entry)
	}
	// The log may have been read from pages whose sync failed, so a replayed vote waits for releaseReplayed.
	if entry.UserData == nil || !r.hasWritten || !key.policy.prepareRelease(key, entry) {
		return true
	}
	slot := getSlot(entry)
	for _, waiter := range slot.waiters {
		prepareSignatures(nil, entry, waiter)
		vote := &protocol.VoteReply{
			ID:            waiter.ID,
			Outcome:       protocol.OutcomeSigned,
			Signed:        chain.SignedMessage{Message: entry.Message},
			PrimarySilent: key.primaryHeight < entry.Height-1,
		}
		reply := Reply{
			Connection: waiter.connection,
			frame:      &protocol.ReplicaFrame{Key: key.id, Vote: vote},
			publicKey:  key.PublicKey,
			task:       slot.task,
		}
		if waiter.hasExtensionOf(entry) {
			reply.extensionTask = waiter.extensionTask
		}
		r.output.Replies = append(r.output.Replies, reply)
	}
	slot.waiters = nil
	return true
}

// releaseReplayed answers the requests that have waited for the first snapshot, which holds every replayed vote.
func (r *Replica) releaseReplayed() {
	for _, key := range r.activeKeys {
		for entry := range key.ListEntries() {
			if entry.IsIssued() {
				r.releaseSignature(key, entry)
				r.announceStatus(key)
			}
		}
	}
}

// returnIssued sends a node the signatures at the mark's height that it lacks. A fenced replica may do so too,
// because a vote that a majority once held is the only one that its slot will ever have.
func (r *Replica) returnIssued(node *subscription, known []chain.Position) {
	key := node.key
	for entry := range key.ListEntries() {
		if entry.IsIssued() && entry.Height == key.GetHighWaterMark().Height && key.signer != nil &&
			!slices.Contains(known, entry.Position) {
			slot := getSlot(entry)
			slot.waiters = append(slot.waiters, &request{key: key, connection: node.connection})
			r.releaseSignature(key, entry)
		}
	}
}
