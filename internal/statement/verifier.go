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
	var firstChecks, remainingChecks [][]chain.SignatureCheck
	taken := newAnswers(0)
	for _, received := range p.queue {
		switch hasRoom := taken.hasRoomFor(p.directory.State, received.signer); {
		// The limit on waiting statements is for each connection, so those of a closed one must not wait.
		case len(p.listUnansweredWaves(received.signedStatement)) == 0, !hasRoom && !p.isConnected(received.from):
			p.releaseStatement(received)
		case !hasRoom:
			waiting = append(waiting, received)
		default:
			taken.addNode(p.directory.State, received.signer)
			signBytes := p.getStatementSignBytes(received.signer, received.getBody())
			signature := chain.Signature(received.encoded)
			first, remaining := received.signer.ListChecks(p.directory.State, p.mesh.Self.ChainID, signBytes, signature)
			firstChecks, remainingChecks = append(firstChecks, first), append(remainingChecks, remaining)
			batch = append(batch, received)
		}
	}
	if p.queue = waiting; len(batch) == 0 {
		return
	}
	isInvalid := make([]bool, len(batch))
	p.isVerifying = true
	p.mesh.StartJob(func() {
		markInvalidGroups(p.directory.VerifyBatch, firstChecks, isInvalid)
		markInvalidGroups(p.directory.VerifyBatch, remainingChecks, isInvalid)
	}, func() {
		p.isVerifying = false
		if len(p.queue) > 0 {
			p.verificationTimer.FireWithin(p.mesh.Self.ScaleBackgroundPeriod(verificationDelay))
		}
		var valid []receivedStatement
		for index, received := range batch {
			p.releaseStatement(received)
			if isInvalid[index] {
				p.mesh.Disconnect(received.from,
					fmt.Errorf("statement has an invalid signature or endorsement of node %v", received.signer.Node))
			} else {
				received.signer.IsVerified, valid = true, append(valid, received)
			}
		}
		p.acceptStatements(valid)
	})
}

// markInvalidGroups verifies, in one batch, the groups that isInvalid does not mark yet.
func markInvalidGroups(verifyBatch identity.Verifier, groups [][]chain.SignatureCheck, isInvalid []bool) {
	var checks []chain.SignatureCheck
	var groupIndexes []int
	for index, group := range groups {
		if !isInvalid[index] {
			checks, groupIndexes = append(checks, group...), append(groupIndexes, slices.Repeat([]int{index}, len(group))...)
		}
	}
	if len(checks) == 0 {
		return
	}
	_, verdicts := verifyBatch(checks)
	for position, index := range groupIndexes {
		isInvalid[index] = isInvalid[index] || !verdicts[position]
	}
}

func (p *Protocol) isConnected(peer *mesh.Peer) bool { return p.mesh.FindPeer(peer.ID) == peer }

func (p *Protocol) releaseStatement(received receivedStatement) {
	delete(p.queuedCopies, copyKey{received.signer, string(received.encoded)})
	if p.isConnected(received.from) {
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
