// Package session is the node's side of the signer protocol, for one key: a state machine with no
// goroutine, clock or I/O. It sends each request to the key-holding replicas and takes the first
// signature, reads the record back, and drives the proofs that need the chain: custody claims and
// the halt proof. Replicas trust it to verify chain data, but not to be up to date.
package session

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

const (
	// retryInterval separates repetitions of anything that has had no answer.
	retryInterval = 250 * time.Millisecond
	// haltedPollInterval separates the reports and read-backs during a halt.
	haltedPollInterval = 2 * time.Second
	// quietBlockCount block intervals without a commit, and at least minQuietPeriod, are a halt.
	quietBlockCount = 3
	minQuietPeriod  = time.Second
)

// Config describes the node.
type Config struct {
	PublicKey chain.PublicKey
	ChainID   string
	Standby   bool
	// Random is drawn for each process.
	Random uint64
	// WallOrigin is the wall-clock time at which the monotonic clock reads zero. It only helps nodes to
	// agree on a collector of attestations, and no safety depends on it.
	WallOrigin time.Time
}

// Frame is a frame for the replica at Endpoint.
type Frame struct {
	Endpoint int
	Frame    *protocol.NodeFrame
}

// Recovery is a payload for the HandleRecovery of a validator's nodes, or with a zero To of all nodes.
type Recovery struct {
	To      chain.Address
	Payload []byte
}

// Output is what the node must send and apply.
type Output struct {
	Frames  []Frame
	Results []protocol.SignResult
	// Record is set when the read-back has changed.
	Record *protocol.Record
	// Claims go to the claim pool, and are repeated until they commit.
	Claims   []*chain.Claim
	Recovery []Recovery
	Errors   []error
	// Deadline is the time of the next HandleTick, or zero if none is due.
	Deadline time.Duration
}

// Status describes the session.
type Status struct {
	// Ready means that a majority of some cluster is connected and unfenced at the current height.
	Ready     bool
	Endpoints map[int]*protocol.KeyStatus
}

// Session is not safe for concurrent use. Every now is the time on one monotonic clock.
type Session struct {
	config  Config
	key     protocol.KeyID
	address chain.Address
	now     time.Duration
	lastID  uint64
	output  Output

	endpoints []*endpoint
	// clusters groups the endpoints that have sent a status.
	clusters []cluster

	view protocol.View
	// heightStart is when the view reached its height. hasAdvanced is false at the first height seen.
	heightStart time.Duration
	hasAdvanced bool
	// highestSeen is the highest position at which the network has shown a signature of the key.
	highestSeen chain.Position

	signing    signing
	readBack   readBack
	presence   presence
	claims     claimDriver
	recovery   recovery
	earlyAsker earlyAsker
}

// New returns a session that does nothing until it has a view.
func New(config Config) *Session {
	return &Session{config: config, key: protocol.NewKeyID(config.ChainID, config.PublicKey), address: config.PublicKey.Address()}
}

// SetView replaces the view. It must precede the requests of a new height.
func (session *Session) SetView(now time.Duration, view protocol.View) {
	session.now = now
	previous := session.view
	session.view = view
	if previous.State == nil || previous.State.Height != view.State.Height {
		session.heightStart, session.hasAdvanced = now, previous.State != nil
		session.recovery = recovery{}
		session.ObservePassedView(previous)
		session.readBack.handleNewHeight(session)
		session.trackPresence(previous.State)
		session.refreshStatuses()
	}
	session.observeGroup(view.State.LastValidators, view.LastCommit)
	session.observeGroup(view.State.Validators, view.Polka)
	session.synchronizeEndpoints()
}

// ObserveSignature reports a verified signature of the key that the network has shown.
func (session *Session) ObserveSignature(now time.Duration, signed chain.SignedMessage) {
	session.now = now
	if signed.Compare(session.highestSeen) > 0 {
		session.highestSeen = signed.Position
	}
}

func (session *Session) observeGroup(validators *chain.ValidatorSet, group *chain.VoteGroup) {
	if _, hasSigned := session.findOwnVote(validators, group); hasSigned {
		session.ObserveSignature(session.now, chain.SignedMessage{Message: group.Message})
	}
}

// findOwnVote reports whether the key is in validators, and whether it has signed group. Either may be nil.
func (session *Session) findOwnVote(validators *chain.ValidatorSet, group *chain.VoteGroup) (isValidator, hasSigned bool) {
	if validators == nil {
		return false, false
	}
	index, isValidator := validators.IndexOf(session.address)
	return isValidator, isValidator && group != nil && group.Signers.Has(index)
}

// HandleFrame handles a frame from the replica at endpoint.
func (session *Session) HandleFrame(now time.Duration, endpointID int, frame *protocol.ReplicaFrame) {
	session.now = now
	endpoint := session.findEndpoint(endpointID)
	if endpoint == nil || session.view.State == nil || frame.Key != session.key {
		return
	}
	session.readBack.addCertificates(frame.Certificates)
	if frame.Vote != nil {
		session.handleVoteReply(endpoint, frame.Vote)
	}
	control := frame.Control
	if control == nil {
		return
	}
	if control.Error != "" && control.Error != endpoint.lastError {
		endpoint.lastError = control.Error
		session.reportError(fmt.Errorf("signer endpoint %d: %w", endpoint.id, errors.New(control.Error)))
	}
	if control.Status != nil {
		session.handleStatus(endpoint, control)
	}
	if control.Attestation != nil {
		session.handleSignedAttestation(control.Attestation)
	}
	if control.Claim != nil {
		session.handleSignedClaim(control.Claim)
	}
}

// HandleTick advances the clock. The next Flush runs the timers that are due.
func (session *Session) HandleTick(now time.Duration) { session.now = now }

// Flush runs whatever the calls since the last one have made possible, and returns the output.
func (session *Session) Flush() Output {
	if session.view.State != nil {
		session.synchronizeEndpoints()
		session.advanceRequests()
		session.advanceReadBack()
		session.advanceClaims()
		session.provePassedHalt()
		session.advanceRecovery()
	}
	output := session.output
	session.output = Output{}
	return output
}

// GetStatus returns the latest status of each connected replica.
func (session *Session) GetStatus() Status {
	status := Status{Endpoints: map[int]*protocol.KeyStatus{}}
	for _, endpoint := range session.endpoints {
		if endpoint.status != nil {
			status.Endpoints[endpoint.id] = endpoint.status
		}
	}
	status.Ready = slices.ContainsFunc(session.clusters, func(cluster cluster) bool {
		return cluster.hasMajority(isMemberOf(session.getSequence(session.getHeight())))
	})
	return status
}

func (session *Session) getHeight() int64 { return session.view.State.Height + 1 }

func (session *Session) getClaims() chain.ClaimEntry {
	return session.view.State.Claims.Get(session.config.PublicKey)
}

// getSequence names the claim in force at height, which must be within one of the current height.
func (session *Session) getSequence(height int64) uint64 {
	return session.getClaims().GetInForce(height).GetSequence()
}

func (session *Session) getQuietPeriod() time.Duration {
	return max(quietBlockCount*session.view.State.Params.BlockInterval(), minQuietPeriod)
}

// isHalted reports whether the node has itself run for the quiet period without seeing a commit.
func (session *Session) isHalted() bool {
	return session.hasReached(session.heightStart+session.getQuietPeriod()) && session.view.CaughtUp
}

// isLive reports whether the node has just seen a new block. A node that has only started, or has
// caught up with an old block, is neither live nor halted.
func (session *Session) isLive() bool {
	blockAge := session.config.WallOrigin.Add(session.now).Sub(session.view.State.LastBlockID.Timestamp())
	return session.hasAdvanced && blockAge < session.getQuietPeriod() && !session.isHalted()
}

// hasReached reports whether deadline has come, and otherwise asks for a tick then.
func (session *Session) hasReached(deadline time.Duration) bool {
	if session.now >= deadline {
		return true
	}
	if session.output.Deadline == 0 || deadline < session.output.Deadline {
		session.output.Deadline = deadline
	}
	return false
}

// isDue is a rate limiter: it reports whether *next has come, and if so moves it one interval ahead.
func (session *Session) isDue(next *time.Duration, interval time.Duration) bool {
	if !session.hasReached(*next) {
		return false
	}
	*next = session.now + interval
	session.hasReached(*next)
	return true
}

func (session *Session) nextID() uint64 {
	session.lastID++
	return session.lastID
}

func (session *Session) reportError(err error) {
	session.output.Errors = append(session.output.Errors, err)
}
