package replication

import (
	"fmt"
	"time"

	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/safety"
)

// A process that resumes from a memory snapshot is unfenced, and has forgotten what it signed since. Its peers have two
// signals: it repeats frame numbers, and nobody heard it while it was being reverted.

// revertSilence is the silence after which a process may have been reverted.
const revertSilence = 2 * time.Second

// checkEcho stops this process if the peer has seen a frame that it has not sent yet.
func (r *Replica) checkEcho(peer *peer, echo protocol.Echo) {
	if echo.Process == r.config.ProcessNonce && echo.Number > r.frameCount {
		r.restoreEvidence = fmt.Sprintf(
			"replica %d has received frame %d of this process, which has sent %d: its memory was reverted",
			peer.index,
			echo.Number,
			r.frameCount,
		)
	}
}

// isReplayed reports whether a frame with number comes from a reverted process, or from an old connection.
func (p *peerProcess) isReplayed(number uint64) bool { return number <= p.highestNumber }

// getSilentProcess returns the peer's last process if it has been silent for revertSilence, and otherwise zero.
func (p *peer) getSilentProcess(now time.Duration) uint64 {
	if last := p.processes[p.process]; last != nil && now-last.lastFrameTime >= revertSilence {
		return p.process
	}
	return 0
}

// handleSilenceReport requires a peer proof of the third replica's process if neither reporter nor this replica has
// heard it, while they heard each other.
func (r *Replica) handleSilenceReport(reporter *peer, silentProcess uint64) {
	silent := r.getOtherPeer(reporter)
	if silentProcess == 0 || silentProcess != silent.getSilentProcess(r.now) ||
		silent.processes[silentProcess].isEvicted ||
		r.now-reporter.processes[reporter.process].aliveSince < revertSilence {
		return
	}
	silent.processes[silentProcess].isEvicted = true
	for _, key := range r.activeKeys {
		r.mustApply(key, safety.PeerSilent{Index: silent.index, Process: silentProcess, ThirdProcess: reporter.process})
	}
}
