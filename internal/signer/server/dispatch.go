package server

import (
	"context"
	"maps"
	"runtime"
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/platform"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/replication"
)

const (
	// replyChunkSize replies whose signatures have been computed are about 60 µs of work, which repays waking another
	// thread.
	replyChunkSize = 16
	// maxPrecomputeCount bounds the signatures that wait for precomputeSignatures. Others are computed on release.
	maxPrecomputeCount = 4096
	// maxUnflushedCount bounds the inputs that share one flush, and so how long the first of them waits.
	maxUnflushedCount = 32
)

// routedReply is a reply with the connection that it goes to.
type routedReply struct {
	replication.Reply
	node *nodeLink
}

func getWorkerLimit() int { return 4 * runtime.GOMAXPROCS(0) }

// applyChange runs change under the mutex, and then carries out everything that the Replica asks for.
func (s *server) applyChange(change func(now time.Duration)) {
	output, replies := s.applyChangeAndFlush(change)
	for _, event := range output.Events {
		s.reportEvent(event)
	}
	s.distributeReplies(replies)
}

// applyChangeInBatch is applyChange for the requests of a burst. The first of them lets the other runnable goroutines
// add theirs, and then flushes for all, so that they share one frame per peer and one write.
func (s *server) applyChangeInBatch(change func(now time.Duration)) {
	s.mutex.Lock()
	if !s.stopped {
		change(time.Since(s.started))
	}
	s.unflushedCount++
	unflushedCount := s.unflushedCount
	s.mutex.Unlock()
	if unflushedCount == 1 {
		runtime.Gosched()
	}
	if unflushedCount == 1 || unflushedCount == maxUnflushedCount {
		s.applyChange(func(time.Duration) {})
	}
}

func (s *server) applyChangeAndFlush(change func(now time.Duration)) (replication.Output, []routedReply) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.stopped {
		return replication.Output{}, nil
	}
	now := time.Since(s.started)
	change(now)
	s.unflushedCount = 0
	output := s.replica.Flush()
	if output.RestoreEvidence != "" {
		s.requestRestart(&restartError{reason: output.RestoreEvidence, isRestore: true})
	}
	if reason := s.continuity.checkContinuity(); reason != nil {
		s.requestRestart(reason)
	}
	if s.stopped {
		return replication.Output{}, nil
	}
	for _, task := range output.Precompute {
		s.idleCollector.recordRequest()
		select {
		case s.precompute <- task:
		default:
		}
	}
	if s.replica.HasBatch() {
		s.log.signalBatch()
	}
	for index, frame := range output.Peers {
		if frame != nil {
			s.sendToPeer(index, frame)
			s.replica.RecycleFrame(index, frame)
		}
	}
	for _, result := range output.CommandResults {
		if results, found := s.commands[result.ID]; found {
			delete(s.commands, result.ID)
			results <- result.Err
		}
	}
	// A timer that fires early is harmless, so it is moved only when the deadline comes closer.
	if output.Deadline != 0 && (s.deadline == 0 || output.Deadline < s.deadline) {
		s.deadline = output.Deadline
		s.timer.Reset(output.Deadline - now)
	}
	replies := make([]routedReply, 0, len(output.Replies))
	for _, reply := range output.Replies {
		if node := s.nodes[reply.Connection]; node != nil {
			replies = append(replies, routedReply{reply, node})
		}
	}
	return output, replies
}

func (s *server) handleTimer() {
	s.applyChange(func(now time.Duration) {
		s.deadline = 0
		s.replica.HandleTick(now)
	})
}

// precomputeSignatures signs while the votes are being written. It runs on half of the threads only,
// and after the goroutines that are runnable: the write and the peer frames are on the critical path.
func (s *server) precomputeSignatures(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case task := <-s.precompute:
			runtime.Gosched()
			for task != nil {
				task.Compute()
				select {
				case task = <-s.precompute:
				default:
					task = nil
				}
			}
		}
	}
}

// distributeReplies spreads replies over the workers. The caller sends them itself if they are few,
// or if every worker is busy, which slows down the connection that brought them.
func (s *server) distributeReplies(replies []routedReply) {
	batches := map[*nodeLink][]routedReply{}
	replies = slices.DeleteFunc(replies, func(reply routedReply) bool {
		if reply.node.hasManyKeys {
			batches[reply.node] = append(batches[reply.node], reply)
		}
		return reply.node.hasManyKeys
	})
	chunkSize := max(replyChunkSize, len(replies)/runtime.GOMAXPROCS(0))
	chunks := slices.AppendSeq(slices.Collect(maps.Values(batches)), slices.Chunk(replies, chunkSize))
	for _, chunk := range chunks {
		isFew := len(chunks) == 1 && len(chunk) <= replyChunkSize
		if isFew || !s.workers.TryGo(func() error { s.sendReplies(chunk); return nil }) {
			s.sendReplies(chunk)
		}
	}
}

// sendReplies is the only function through which a vote signature leaves the process. replies are all for one node with
// many keys, or all for other nodes.
func (s *server) sendReplies(replies []routedReply) {
	issued := make([]platform.IssuedSignature, 0, len(replies))
	collect := func(key chain.PublicKey, signed chain.SignedMessage, signBytes []byte) {
		issued = append(issued, platform.IssuedSignature{PublicKey: key, Message: signed, SignBytes: signBytes})
	}
	frames := make([]*protocol.ReplicaFrame, len(replies))
	for index, reply := range replies {
		frames[index] = reply.Complete(collect)
	}
	if len(issued) > 0 {
		s.idleCollector.recordSignature()
		s.Observer.ObserveSignatures(issued)
	}
	s.sendAndRecordFrames(replies, frames)
}

// sendAndRecordFrames sends each of frames to the node of the reply at its index.
func (s *server) sendAndRecordFrames(replies []routedReply, frames []*protocol.ReplicaFrame) {
	s.replyMutex.RLock()
	defer s.replyMutex.RUnlock()
	if node := replies[0].node; node.hasManyKeys {
		node.send(frames...)
	} else {
		for index, reply := range replies {
			reply.node.send(frames[index : index+1]...)
		}
	}
	for index, reply := range replies {
		s.recordReply(reply.node, frames[index])
	}
}

func (s *server) reportEvent(event replication.Event) {
	key := (*s.keys.Load())[event.Key]
	if event.Kind == replication.EventKeyReleased {
		s.Observer.ObserveKeyRelease(key.PublicKey)
	}
	if event.Kind == replication.EventTrustRoot {
		select {
		case s.trustRootChanged <- struct{}{}:
		default:
		}
	}
	s.metrics.events.WithLabelValues(string(event.Kind)).Inc()
	s.recordStateChange(event.Key, "%s: %s", event.Kind, event.Detail)
	s.Logger.Info("key state changed", "key", key.Name, "event", event.Kind, "detail", event.Detail)
}
