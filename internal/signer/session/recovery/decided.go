package recovery

import (
	"maps"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

// decidedHeight continues the collection of grants for the last block. The keys near its collector can commit before a
// distant one has its grant, and the next proposer still waits for that key's precommit. It is zero if that needs none.
type decidedHeight struct {
	// view has the round of the commit.
	view protocol.View
	// roles may be nil before the first runAtDecidedHeight.
	roles *roles
}

// newDecidedHeight takes the last view and the roles of a height, and the view that has replaced it.
func newDecidedHeight(previous, current protocol.View, roles *roles) decidedHeight {
	commit := current.LastCommit
	if previous.State == nil || commit == nil || commit.Height != previous.State.Height+1 ||
		commit.Round < protocol.FirstWindowRoundCount || !protocol.HasWindows(previous.State.Rules) {
		return decidedHeight{}
	}
	previous.Round, previous.RoundCertificate = commit.Round, chain.Certificate{commit}
	if roles != nil {
		maps.DeleteFunc(roles.collector.requests, func(_ requestKey, queued *queuedRequest) bool {
			return len(queued.Grants) == 0
		})
	}
	return decidedHeight{previous, roles}
}

// runAtDecidedHeight calls run with the view and the roles of the decided height, if that is still collected.
func (c *Coordinator) runAtDecidedHeight(run func()) {
	decided, view, roles := c.decided, c.context.View, c.roles
	if decided.view.State == nil || !view.CaughtUp || c.context.IsHalted() {
		return
	}
	c.decided, c.context.View, c.roles = decidedHeight{}, decided.view, decided.roles
	c.loadRoles().isDecided = true
	run()
	c.decided, c.context.View, c.roles = decidedHeight{decided.view, c.roles}, view, roles
}

// concernsGrants is false for the requests and challenges of halt proofs alone, which end with their height.
func concernsGrants(message Message) bool {
	return len(message.GetRequest().GetGrants()) > 0 || message.GetAnswer() != nil || message.GetBundle() != nil ||
		message.GetChallenge() != nil && requestsGrants(message.GetChallenge())
}
