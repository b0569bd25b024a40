package monitor

import (
	"maps"
	"slices"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/rpc/rpcclient"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

const (
	maxMissedRuns   = 30
	maxReasonLength = 160
)

// MissLog records why a node's key is absent from recorded commits. The zero value is empty. It is not
// safe for concurrent use.
type MissLog struct {
	// attempts holds the last vote request of each height whose commit is not recorded yet.
	attempts map[int64]attempt
	runs     []rpcclient.MissedBlocks
}

type attempt struct {
	vote   chain.Message
	reason string
}

// ObserveRequest records a request to the signer.
func (l *MissLog) ObserveRequest(vote chain.Message) {
	if l.attempts == nil {
		l.attempts = map[int64]attempt{}
	}
	l.attempts[vote.Height] = attempt{vote, "the signer did not answer in time"}
}

// ObserveResult records the signer's answer.
func (l *MissLog) ObserveResult(result protocol.SignResult) {
	last := l.attempts[result.Requested.Height]
	switch {
	case last.vote != result.Requested || result.Outcome == protocol.OutcomeExpired:
		return
	case result.Outcome != protocol.OutcomeSigned:
		last.reason = "the signer refused: " + result.Reason
	case result.Signed.Step != chain.StepPrecommit:
		last.reason = "the node did not reach the precommit in time"
	case result.Signed.Block.IsNil():
		last.reason = "the key precommitted nil, because the block or its prevotes arrived late"
	default:
		last.reason = "the precommit was signed, but reached the next proposer too late"
	}
	l.attempts[last.vote.Height] = last
}

// ObserveCommit records whether the key missed height. signerProblem is empty while the signer is ready.
func (l *MissLog) ObserveCommit(height int64, isMissed bool, signerProblem string) {
	last, hasAttempt := l.attempts[height]
	maps.DeleteFunc(l.attempts, func(attempted int64, _ attempt) bool { return attempted <= height })
	switch {
	case !isMissed:
		return
	case signerProblem != "":
		last.reason = signerProblem
	case !hasAttempt:
		last.reason = "the node was stopped, cut off or behind"
	}
	reason := last.reason[:min(len(last.reason), maxReasonLength)]
	l.runs = rpcclient.AppendMissedBlock(l.runs, height, reason)
	l.runs = l.runs[max(0, len(l.runs)-maxMissedRuns):]
}

// ListRuns returns the most recent runs of missed blocks, oldest first.
func (l *MissLog) ListRuns() []rpcclient.MissedBlocks { return slices.Clone(l.runs) }
