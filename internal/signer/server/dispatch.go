package server

import (
	"context"
	"runtime"
	"slices"
	"time"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/platform"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/replication"
)

const (
	// replyChunkSize replies whose signatures have been computed are about 60 µs of work, which repays waking another thread.
	replyChunkSize = 16
	// maxPrecomputeCount bounds the signatures that wait for precomputeSignatures. Others are computed on release.
	maxPrecomputeCount = 2048
	// maxUnflushedCount bounds the inputs that share one flush, and so how long the first of them waits.
	maxUnflushedCount = 32
)

// routedReply is a reply with the connection that it goes to.
type routedReply struct {
	replication.Reply
	node *nodeLink
}

func newSigner(privateKey []byte) replication.Signer {
	return func(signBytes []byte) chain.Signature { return chain.Signature(ed25519.Sign(privateKey, signBytes)) }
}

func getWorkerLimit() int { return 4 * runtime.GOMAXPROCS(0) }

// applyChange runs change under the mutex, and then carries out everything that the Replica asks for.
func (server *server) applyChange(change func(now time.Duration)) {
	output, replies := server.applyChangeAndFlush(change)
	for _, event := range output.Events {
		server.reportEvent(event)
	}
	server.distributeReplies(replies)
}

// applyChangeInBatch is applyChange for the requests of a burst. The first of them lets the other runnable goroutines
// add theirs, and then flushes for all, so that they share one frame per peer and one write.
func (server *server) applyChangeInBatch(change func(now time.Duration)) {
	server.mutex.Lock()
	if !server.stopped {
		change(time.Since(server.started))
	}
	server.unflushedCount++
	unflushedCount := server.unflushedCount
	server.mutex.Unlock()
	if unflushedCount == 1 {
		runtime.Gosched()
	}
	if unflushedCount == 1 || unflushedCount == maxUnflushedCount {
		server.applyChange(func(time.Duration) {})
	}
}

func (server *server) applyChangeAndFlush(change func(now time.Duration)) (replication.Output, []routedReply) {
	server.mutex.Lock()
	defer server.mutex.Unlock()
	if server.stopped {
		return replication.Output{}, nil
	}
	now := time.Since(server.started)
	change(now)
	server.unflushedCount = 0
	output := server.replica.Flush()
	for _, task := range output.Precompute {
		server.idleCollector.recordRequest()
		select {
		case server.precompute <- task:
		default:
		}
	}
	if server.replica.HasBatch() {
		server.log.signalBatch()
	}
	for index, frame := range output.Peers {
		if frame != nil {
			server.sendToPeer(index, frame)
			server.replica.RecycleFrame(index, frame)
		}
	}
	for _, result := range output.CommandResults {
		if results, found := server.commands[result.ID]; found {
			delete(server.commands, result.ID)
			results <- result.Err
		}
	}
	// A timer that fires early is harmless, so it is moved only when the deadline comes closer.
	if output.Deadline != 0 && (server.deadline == 0 || output.Deadline < server.deadline) {
		server.deadline = output.Deadline
		server.timer.Reset(output.Deadline - now)
	}
	replies := make([]routedReply, 0, len(output.Replies))
	for _, reply := range output.Replies {
		if node := server.nodes[reply.Connection]; node != nil {
			replies = append(replies, routedReply{reply, node})
		}
	}
	return output, replies
}

func (server *server) handleTimer() {
	server.applyChange(func(now time.Duration) {
		server.deadline = 0
		server.replica.HandleTick(now)
	})
}

// precomputeSignatures signs while the votes are being written. It runs on half of the threads only,
// and after the goroutines that are runnable: the write and the peer frames are on the critical path.
func (server *server) precomputeSignatures(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case task := <-server.precompute:
			runtime.Gosched()
			for task != nil {
				task.Compute()
				select {
				case task = <-server.precompute:
				default:
					task = nil
				}
			}
		}
	}
}

// distributeReplies spreads replies over the workers. The caller sends them itself if they are few,
// or if every worker is busy, which slows down the connection that brought them.
func (server *server) distributeReplies(replies []routedReply) {
	if len(replies) <= replyChunkSize {
		server.sendReplies(replies)
		return
	}
	for chunk := range slices.Chunk(replies, max(replyChunkSize, len(replies)/runtime.GOMAXPROCS(0))) {
		if !server.workers.TryGo(func() error { server.sendReplies(chunk); return nil }) {
			server.sendReplies(chunk)
		}
	}
}

// sendReplies is the only function through which a vote signature leaves the process.
func (server *server) sendReplies(replies []routedReply) {
	if len(replies) == 0 {
		return
	}
	issued := make([]platform.IssuedSignature, 0, len(replies))
	collect := func(key chain.PublicKey, signed chain.SignedMessage, signBytes []byte) {
		issued = append(issued, platform.IssuedSignature{PublicKey: key, Message: signed, SignBytes: signBytes})
	}
	frames := make([]*protocol.ReplicaFrame, len(replies))
	for index, reply := range replies {
		frames[index] = reply.Complete(collect)
	}
	if len(issued) > 0 {
		server.idleCollector.recordSignature()
		server.Observer.ObserveSignatures(issued)
	}
	for index, reply := range replies {
		reply.node.send(frames[index])
		server.recordReply(reply.node, frames[index])
	}
}

func (server *server) reportEvent(event replication.Event) {
	key := (*server.keys.Load())[event.Key]
	if event.Kind == replication.EventKeyReleased {
		server.Observer.ObserveKeyRelease(key.PublicKey)
	}
	server.metrics.events.WithLabelValues(string(event.Kind)).Inc()
	server.Logger.Info("key state changed", "key", key.Name, "event", event.Kind, "detail", event.Detail)
}
