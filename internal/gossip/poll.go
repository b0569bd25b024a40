package gossip

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/gossip/gossippb"
	"github.com/haltsafe/haltsafe/internal/p2p"
)

const (
	// maxTreeDepth exceeds the depth of the hash tree over any batch of challenges.
	maxTreeDepth = 24
	// maxOutsiderStatements bounds, per poll, the statements of validators outside this node's sets. They are passed
	// on for askers that are at another height.
	maxOutsiderStatements = 256
)

// poll is a challenge that this node has sent. It passes each new, verified statement on to its requests.
type poll struct {
	nonce     chain.Hash
	startedAt time.Duration
	requests  []*request
	// answerDelay is how long answers wait, so that they are verified and passed on in batches.
	answerDelay time.Duration
	// extension continues the path of every request to nonce.
	extension []byte
	// isForwarded is set if a peer chose nonce. All paths are then empty.
	isForwarded bool
	// hasPreferredAsker is set once a relay or a validator's node has asked.
	hasPreferredAsker      bool
	isFlooded, isRedundant bool
	allowances             map[p2p.ID]*allowance
	unverified             []answer
	// accepted lists the verified statements of each validator.
	accepted      map[chain.Address][]acceptedStatement
	outsiderCount int
	// statements holds those of accepted in a forwarded poll, for later askers.
	statements []signedStatement
}

// allowance is what a challenged peer may still send.
type allowance struct {
	statementCount, maxPathBytes int
}

// newAllowance admits only the trees that scope lets the peer and its own sources add. A poll challenges with a
// narrower scope than its askers did, so they accept the longer path that it passes on.
func newAllowance(scope gossippb.Scope, validatorCount int) *allowance {
	allowed := &allowance{statementCount: maxNodesPerValidator*validatorCount + maxOutsiderStatements}
	switch scope {
	case gossippb.Scope_SCOPE_COLLECT:
		allowed.maxPathBytes = maxTreeDepth * sha256.Size
	case gossippb.Scope_SCOPE_DELEGATE:
		allowed.maxPathBytes = 2 * maxTreeDepth * sha256.Size
		allowed.statementCount *= 2 // The relay may answer from a flood too.
	}
	return allowed
}

type acceptedStatement struct {
	node    *endorsedNode
	content Statement
}

// answer holds statements that sign the root to which path leads from a poll's nonce.
type answer struct {
	source     p2p.ID
	path       []byte
	statements []signedStatement
}

func (p *poll) isPartial() bool {
	return !slices.ContainsFunc(p.requests, func(asked *request) bool { return !asked.isPartial })
}

// needsStatement is false if the validator's other node has stated the same.
func (p *poll) needsStatement(state *chain.State, offered signedStatement) bool {
	accepted := p.accepted[offered.node.validator]
	return len(accepted) < maxNodesPerValidator &&
		(p.outsiderCount < maxOutsiderStatements || isMember(state, offered.node.validator)) &&
		!slices.ContainsFunc(accepted, func(other acceptedStatement) bool {
			return other.node.id == offered.node.id || other.content == offered.getContent()
		})
}

func (p *poller) handleStatements(from p2p.ID, wire *gossippb.Statements) error {
	var nonce chain.Hash
	if err := chain.CopyExact("nonce", nonce[:], wire.GetNonce()); err != nil {
		return err
	}
	if len(wire.Path)%sha256.Size != 0 {
		return fmt.Errorf("statement path has %d bytes, expected a multiple of %d", len(wire.Path), sha256.Size)
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	answered := p.polls[nonce]
	if answered == nil || len(wire.Statements) == 0 {
		return nil
	}
	// An excess convicts nobody: a peer may have another validator set, or a release that passes on any path.
	allowed := answered.allowances[from]
	if allowed == nil || allowed.statementCount < len(wire.Statements) || allowed.maxPathBytes < len(wire.Path) {
		return nil
	}
	allowed.statementCount -= len(wire.Statements)
	received := answer{source: from, path: bytes.Clone(wire.Path)}
	for _, statement := range wire.Statements {
		decoded, err := p.directory.decodeStatement(statement)
		if err != nil {
			return err
		}
		if decoded.node != nil {
			received.statements = append(received.statements, decoded)
		}
	}
	p.queueAnswer(p.readBootClock(), answered, received)
	return nil
}

func (p *poller) queueAnswer(now time.Duration, answered *poll, received answer) {
	answered.unverified = append(answered.unverified, received)
	if dueAt := now + answered.answerDelay; p.answerAt == 0 || dueAt < p.answerAt {
		p.answerAt = dueAt
		p.scheduleWakeUp(p.answerAt)
	}
}

// statementCheck is one statement in verification.
type statementCheck struct {
	signedStatement
	poll   *poll
	source p2p.ID
	path   []byte
	root   chain.Hash
	// isEndorsed is set if the directory has the node.
	isEndorsed bool
}

func (c statementCheck) listSignatures(chainID string) []chain.SignatureCheck {
	key := chain.PublicKey(c.node.id)
	checks := []chain.SignatureCheck{{Key: key, SignBytes: c.getSignBytes(chainID, c.root), Signature: c.signature}}
	if !c.isEndorsed {
		endorsement, _ := chain.DecodeEndorsement(c.node.endorsement) // decodeStatement has checked it.
		checks = append(checks, endorsement.ListChecks(chainID, key)...)
	}
	return checks
}

// verifyAnswers verifies the due statements outside the mutex, and passes on the valid ones.
func (p *poller) verifyAnswers() {
	for checks := p.takeChecks(); len(checks) > 0; checks = p.takeChecks() {
		var signatureChecks []chain.SignatureCheck
		ends := make([]int, len(checks))
		for index, check := range checks {
			signatureChecks = append(signatureChecks, check.listSignatures(p.chainID)...)
			ends[index] = len(signatureChecks)
		}
		_, verdicts := chain.VerifyBatch(signatureChecks)
		var valid []statementCheck
		start := 0
		for index, check := range checks {
			if slices.Contains(verdicts[start:ends[index]], false) {
				p.host.Disconnect(check.source, fmt.Errorf("statement of node %v has an invalid signature", check.node.id))
			} else {
				valid = append(valid, check)
			}
			start = ends[index]
		}
		for asked, own := range p.acceptStatements(valid) {
			p.deliver(own, asked.isPartial)
		}
	}
}

// takeChecks takes one statement per poll and content. A copy stays queued, in case the first is forged.
func (p *poller) takeChecks() (checks []statementCheck) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.answerAt == 0 || p.answerAt > p.readBootClock() {
		p.scheduleWakeUp(p.answerAt)
		return nil
	}
	hasCopies, state := false, p.state.Load()
	for _, answered := range p.polls {
		answers := answered.unverified
		answered.unverified = nil
		isTaken := map[Statement]bool{}
		for _, received := range answers {
			root, copies := followPath(answered.nonce, received.path), answer{source: received.source, path: received.path}
			for _, statement := range received.statements {
				switch node := statement.node; {
				case !answered.needsStatement(state, statement):
				case isTaken[statement.getContent()]:
					copies.statements = append(copies.statements, statement)
				default:
					isTaken[statement.getContent()] = true
					isEndorsed := p.directory.byDigest[node.digest] == node
					checks = append(checks, statementCheck{statement, answered, received.source, received.path, root, isEndorsed})
				}
			}
			if len(copies.statements) > 0 {
				answered.unverified = append(answered.unverified, copies)
				hasCopies = true
			}
		}
	}
	if !hasCopies {
		p.answerAt = 0
	}
	return checks
}

// acceptStatements sends verified statements to the peers that wait for them, and returns those for this node.
func (p *poller) acceptStatements(checks []statementCheck) map[*request][]Statement {
	type groupKey struct {
		poll *poll
		path string
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	state, groups := p.state.Load(), map[groupKey][]signedStatement{}
	for _, check := range checks {
		validator := check.node.validator
		if !check.poll.needsStatement(state, check.signedStatement) {
			continue
		}
		accepted := acceptedStatement{check.node, check.getContent()}
		check.poll.accepted[validator] = append(check.poll.accepted[validator], accepted)
		if check.CanVote {
			delete(p.unansweredSince, validator)
		}
		if check.poll.isForwarded {
			check.poll.statements = append(check.poll.statements, check.signedStatement)
		}
		if isMember(state, validator) {
			p.directory.addNode(check.node)
		} else {
			check.poll.outsiderCount++
		}
		if p.hooks.ClaimsAllReachable != nil {
			p.replayable[validator] = check.signedStatement
		}
		key := groupKey{check.poll, string(check.path)}
		groups[key] = append(groups[key], check.signedStatement)
	}
	own := map[*request][]Statement{}
	for key, statements := range groups {
		for _, asked := range key.poll.requests {
			if asked.peer == (p2p.ID{}) {
				own[asked] = append(own[asked], asked.recordStatements(state, statements)...)
				if state.Validators.HasQuorum(state.Validators.SumPower(asked.voters)) {
					p.quorumAt = p.readBootClock()
				}
			} else {
				p.sendStatements(asked, slices.Concat(key.poll.extension, []byte(key.path)), statements)
			}
		}
	}
	return own
}

// recordStatements returns the statements of current and next validators, dated by the own challenge r.
func (r *request) recordStatements(state *chain.State, statements []signedStatement) (dated []Statement) {
	for _, signed := range statements {
		signed.Validator = signed.node.validator
		signed.SignedAfter = r.drawnAt
		if index, found := state.Validators.IndexOf(signed.Validator); found && signed.CanVote {
			r.voters.Set(index)
		}
		if isMember(state, signed.Validator) {
			dated = append(dated, signed.Statement)
		}
	}
	return dated
}

func (p *poller) sendStatements(asked *request, path []byte, statements []signedStatement) {
	if len(statements) == 0 {
		return
	}
	wire := &gossippb.Statements{Nonce: asked.nonce[:], Path: slices.Concat(asked.path, path)}
	for _, statement := range statements {
		wire.Statements = append(wire.Statements, statement.toProto(asked.knownNodes))
	}
	p.sendMessage(KindOther, statementChannel, &gossippb.StatementMessage{Statements: wire}, asked.peer)
}
