package statement

import (
	"fmt"
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/mesh"
	"github.com/haltsafe/haltsafe/internal/mesh/identity"
	"github.com/haltsafe/haltsafe/internal/node/core"
)

const (
	// Statements wait for verificationDelay, so that they share a batch and the packets to the subscribers.
	verificationDelay = 30 * time.Millisecond
	// maxUnverifiedBytes bounds the waiting statements of one peer. Later ones are dropped, and repaired.
	maxUnverifiedBytes = 1 << 20
)

// verifier checks statements outside the event loop. A node sends only verified ones, so an invalid one convicts.
type verifier struct {
	queue             []receivedStatement
	queuedCopies      map[copyKey]bool
	verificationTimer *mesh.Timer
	isVerifying       bool
}

type receivedStatement struct {
	*signedStatement
	from       *mesh.Peer
	keys       []core.Statement
	isInDemand bool
}

// copyKey has all of a statement, so that a forgery cannot displace the original.
type copyKey struct {
	signer  *identity.Identity
	encoded string
}

func (p *Protocol) handleStatement(from *mesh.Peer, statement *signedStatement) error {
	signer, encoded, state := statement.signer, statement.encoded, &p.peers[from.Index]
	if len(p.listUnansweredWaves(statement)) == 0 || p.queuedCopies[copyKey{signer, string(encoded)}] ||
		state.unverifiedBytes > maxUnverifiedBytes || !signer.IsAffordable(p.directory.State) {
		return nil
	}
	keys, isInDemand, err := statement.decodeKeys()
	if err != nil {
		return err
	}
	state.unverifiedBytes += len(encoded)
	p.queuedCopies[copyKey{signer, string(encoded)}] = true
	p.queue = append(p.queue, receivedStatement{statement, from, keys, isInDemand})
	p.verificationTimer.FireWithin(p.mesh.Self.ScaleBackgroundPeriod(verificationDelay))
	return nil
}

func (p *Protocol) verifyStatements() {
	if p.isVerifying {
		return
	}
	// The batch has one statement of each node and at most a few of each validator, as a wave has. The others wait,
	// and need no verification unless those are invalid or answer other waves.
	var batch, waiting []receivedStatement
	var checks []chain.SignatureCheck
	var ends []int
	taken := newAnswers(0)
	for _, received := range p.queue {
		switch {
		case len(p.listUnansweredWaves(received.signedStatement)) == 0:
			p.releaseStatement(received)
		case !taken.hasRoomFor(p.directory.State, received.signer):
			waiting = append(waiting, received)
		default:
			taken.addNode(p.directory.State, received.signer)
			signBytes := p.getStatementSignBytes(received.signer, received.getBody())
			signature := chain.Signature(received.encoded)
			checks = append(checks, received.signer.ListChecks(p.mesh.Self.ChainID, signBytes, signature)...)
			batch, ends = append(batch, received), append(ends, len(checks))
		}
	}
	if p.queue = waiting; len(batch) == 0 {
		return
	}
	var verdicts []bool
	p.isVerifying = true
	p.mesh.StartJob(func() { _, verdicts = p.directory.VerifyBatch(checks) }, func() {
		p.isVerifying = false
		if len(p.queue) > 0 {
			p.verificationTimer.FireWithin(p.mesh.Self.ScaleBackgroundPeriod(verificationDelay))
		}
		var valid []receivedStatement
		start := 0
		for index, received := range batch {
			p.releaseStatement(received)
			if slices.Contains(verdicts[start:ends[index]], false) {
				p.mesh.Disconnect(received.from,
					fmt.Errorf("statement has an invalid signature or endorsement of node %v", received.signer.Node))
			} else {
				received.signer.IsVerified, valid = true, append(valid, received)
			}
			start = ends[index]
		}
		p.acceptStatements(valid)
	})
}

func (p *Protocol) releaseStatement(received receivedStatement) {
	delete(p.queuedCopies, copyKey{received.signer, string(received.encoded)})
	if p.mesh.FindPeer(received.from.ID) == received.from {
		p.peers[received.from.Index].unverifiedBytes -= len(received.encoded)
	}
}

// acceptStatements passes on valid statements, and delivers their parts for the current and next validators.
func (p *Protocol) acceptStatements(valid []receivedStatement) {
	var dated []core.Statement
	subscribers := slices.Clone(p.feeds.GetSubscribers())
	forwarded := make([][]*signedStatement, len(subscribers))
	for _, received := range valid {
		freshest := p.storeStatement(received.signedStatement)
		if freshest == nil {
			continue
		}
		p.feeds.MarkUseful(received.from, mesh.ProtocolStatements, 1)
		for index, to := range subscribers {
			if to != received.from && to.ID != received.signer.Node {
				forwarded[index] = append(forwarded[index], received.signedStatement)
			}
		}
		for _, statement := range received.keys {
			if statement.SignedAfter = freshest.signedAfter; identity.IsMember(p.directory.State, statement.Validator) {
				dated = append(dated, statement)
				p.Reachability.observeStatement(statement, received.isInDemand, p.mesh.Now())
			}
		}
	}
	for index, to := range subscribers {
		p.sendStatements(to, KindForwardedStatements, forwarded[index])
	}
	if len(dated) > 0 {
		p.options.OnStatements(dated)
	}
}
