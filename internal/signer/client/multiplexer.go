// Package client connects a node to the signer clusters that hold its keys. It runs a session.Group over one
// connection per credential and replica, and follows the node's credential files.
package client

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/platform"
	"github.com/haltsafe/haltsafe/internal/signer/proof/proofenc"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/session"
	"github.com/haltsafe/haltsafe/internal/signer/transport"
)

// ErrNoCredential means that the node has no signer, and so is not a validator.
var ErrNoCredential = errors.New("no signer credential")

// MultiplexerOptions configure a Multiplexer.
type MultiplexerOptions struct {
	Standby bool
	// ChainID is the chain that every credential must name. If it is empty, the first credential sets it, and a home
	// without one gives ErrNoCredential.
	ChainID string
	// MaxKeyCount limits the keys of all credentials together. Zero means no limit but that of each credential.
	MaxKeyCount int
	// Deliver receives the outputs, one call at a time. Those that arise meanwhile are merged in order. It never runs on
	// the stack of a Multiplexer method, and may call any of them.
	Deliver func(Output)
	Hooks   Hooks
	// Links is that of session.Config. It must not call the Multiplexer.
	Links proofenc.LinkSource
	// GetNodeCloneTime, which may be nil, returns when another running process has last proven that it has the node's
	// key, or the zero time. It must not call the Multiplexer.
	GetNodeCloneTime func() time.Time
}

// Hooks lets a test network make a node lie to its signer. Nil functions are skipped.
type Hooks struct {
	// EditFrame returns the frames that are sent in place of each one. It must not change the original.
	EditFrame func(*protocol.NodeFrame) []*protocol.NodeFrame
}

type (
	// Result ends a request of one key.
	Result = session.KeyResult
	// Record is the changed read-back of one key.
	Record = session.KeyRecord
	// Recovery is a payload for the HandleRecovery of other nodes.
	Recovery = session.GroupRecovery
)

// Request asks for a signature of Key.
type Request struct {
	Key chain.PublicKey
	protocol.SignRequest
}

// Output is what the node must apply and send.
type Output struct {
	// HaveKeysChanged means that ListKeys or ListEndorsements has another result. It applies before the other fields.
	// The open requests of a removed key get no result.
	HaveKeysChanged bool
	Results         []Result
	Extensions      []protocol.SignedExtension
	Records         []Record
	// Claims go to the claim pool, and are repeated until they commit.
	Claims   []*chain.Claim
	Recovery []Recovery
}

func (o *Output) isEmpty() bool {
	return !o.HaveKeysChanged && len(o.Results)+len(o.Extensions)+len(o.Records)+len(o.Claims)+len(o.Recovery) == 0
}

// Multiplexer is safe for concurrent use. No method but Run waits for the network.
type Multiplexer struct {
	environment platform.Environment
	options     MultiplexerOptions
	directory   string
	started     time.Time
	goroutines  sync.WaitGroup
	// files, and the error of each that is ignored, are used only by the goroutine of Run.
	files      map[string]fileVersion
	fileErrors map[string]string

	mutex sync.Mutex
	group *session.Group
	// credentials has the last valid content of each file.
	credentials map[string]Credential
	// links are indexed by the session's endpoint number, which is never reused. keyLinks has them in that order.
	links        map[int]*link
	keyLinks     map[chain.PublicKey][]*link
	nextEndpoint int
	revocations  revocationTable
	timer        *time.Timer
	deadline     time.Duration
	undelivered  Output
	stopped      bool

	// deliveryMutex keeps the calls of Deliver in order.
	deliveryMutex sync.Mutex
}

// NewMultiplexer reads the credentials in home.
func NewMultiplexer(home string, environment platform.Environment, options MultiplexerOptions) (*Multiplexer, error) {
	m := &Multiplexer{
		environment: environment, options: options, directory: filepath.Join(home, credentialDirectory),
		started: time.Now(), links: map[int]*link{}, credentials: map[string]Credential{},
	}
	files, err := listCredentialFiles(m.directory)
	if err != nil {
		return nil, err
	}
	if len(files) == 0 && options.ChainID == "" {
		return nil, fmt.Errorf("%w in %s", ErrNoCredential, m.directory)
	}
	for _, path := range slices.Sorted(maps.Keys(files)) {
		credential, err := ReadCredential(path)
		if err != nil {
			return nil, err
		}
		if m.options.ChainID == "" {
			m.options.ChainID = credential.ChainID
		}
		if err := m.checkCredential(path, credential); err != nil {
			return nil, err
		}
		m.credentials[path] = credential
	}
	m.group = session.NewGroup(session.Config{
		ChainID: m.options.ChainID, Standby: options.Standby, Random: rand.Uint64() | 1, WallOrigin: environment.Now(),
		Links: options.Links,
	})
	m.updateKeys(0)
	m.loadRevocations()
	m.timer = time.AfterFunc(time.Hour, m.handleTimer)
	return m, nil
}

// Run keeps the connections open until ctx ends, and then returns nil.
func (m *Multiplexer) Run(ctx context.Context) error {
	ticker := time.NewTicker(reloadInterval)
	defer ticker.Stop()
	for ctx.Err() == nil {
		m.reloadCredentials(ctx)
		m.environment.Overload.RecordQueueDelay(m.measureQueueDelay())
		select {
		case <-ctx.Done():
		case <-ticker.C:
		}
	}
	m.mutex.Lock()
	m.stopped = true
	m.timer.Stop()
	m.mutex.Unlock()
	m.goroutines.Wait()
	return nil
}

// ListKeys returns the node's consensus keys in ascending order.
func (m *Multiplexer) ListKeys() []chain.PublicKey {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.group.ListKeys()
}

// ChainID returns the chain that the credentials name.
func (m *Multiplexer) ChainID() string { return m.options.ChainID }

// SetView tells all keys, and those that are added later, what the node knows. Nothing is signed before the first call.
func (m *Multiplexer) SetView(view protocol.View) {
	m.applyFromNode(func(now time.Duration) { m.group.SetView(now, view) })
}

// ObservePassedView reports a height that catch-up passes without a SetView.
func (m *Multiplexer) ObservePassedView(view protocol.View) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.group.ObservePassedView(view)
}

// Sign asks for signatures, and repeats each request until it has a result. The requests of one call share a frame to
// each replica. It ignores keys that the node does not have.
func (m *Multiplexer) Sign(requests ...Request) {
	m.applyFromNode(func(now time.Duration) {
		for _, request := range requests {
			m.group.Sign(now, request.Key, request.SignRequest)
		}
	})
}

// SignExtension asks each of keys to sign data as the vote extension of precommit, until its height has passed.
func (m *Multiplexer) SignExtension(keys []chain.PublicKey, precommit chain.Message, data []byte) {
	m.applyFromNode(func(now time.Duration) { m.group.SignExtension(now, keys, precommit, data) })
}

// RequestRecord starts a read of the record of each key.
func (m *Multiplexer) RequestRecord(keys ...chain.PublicKey) {
	m.applyFromNode(func(now time.Duration) {
		for _, key := range keys {
			m.group.RequestRecord(now, key)
		}
	})
}

// HandleRecovery passes on a recovery message, once for all keys. origins are the validators for which the network has
// authenticated the sending node.
func (m *Multiplexer) HandleRecovery(origins []chain.Address, payload []byte) {
	m.applyFromNode(func(now time.Duration) { m.group.HandleRecovery(now, origins, payload) })
}

// ObserveSignature reports a verified signature of one of the node's keys that arrived from the network.
func (m *Multiplexer) ObserveSignature(key chain.PublicKey, signed chain.SignedMessage) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.group.ObserveSignature(key, signed)
}

// ObserveVotes is ObserveSignature for each of the node's keys that has a vote in votes.
func (m *Multiplexer) ObserveVotes(validators *chain.ValidatorSet, votes *chain.VoteGroup) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.group.ObserveVotes(validators, votes)
}

func (m *Multiplexer) handleTimer() {
	m.applyAndDeliver(func(now time.Duration) {
		m.deadline = 0
		m.group.HandleTick(now)
	})
}

// applyFromNode delivers on another goroutine, because the caller may be the one that Deliver waits for.
func (m *Multiplexer) applyFromNode(change func(now time.Duration)) {
	if m.applyChange(change) {
		go m.deliverOutputs()
	}
}

func (m *Multiplexer) applyAndDeliver(change func(now time.Duration)) {
	if m.applyChange(change) {
		m.deliverOutputs()
	}
}

// applyChange runs change under the lock, sends the sessions' frames, and reports whether an output is queued.
func (m *Multiplexer) applyChange(change func(now time.Duration)) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.stopped {
		return false
	}
	now := time.Since(m.started)
	m.group.SetOverloadDelay(m.environment.Overload.GetDelay())
	if getTime := m.options.GetNodeCloneTime; getTime != nil {
		m.group.SetNodeCloneTime(max(0, getTime().Sub(m.started)))
	}
	change(now)
	output := m.group.Flush()
	frames := map[int][]*protocol.NodeFrame{}
	for _, frame := range output.Frames {
		frames[frame.Endpoint] = append(frames[frame.Endpoint], frame.Frame)
	}
	for _, endpoint := range slices.Sorted(maps.Keys(frames)) {
		if link := m.links[endpoint]; link != nil && link.connection != nil {
			m.sendFrames(link.connection, frames[endpoint]...)
		}
	}
	if count := len(output.Errors); count > 0 {
		m.environment.Logger.Warn("signer session error", "error", output.Errors[0], "error_count", count)
	}
	if output.Deadline != m.deadline {
		if m.deadline = output.Deadline; output.Deadline == 0 {
			m.timer.Stop()
		} else {
			m.timer.Reset(output.Deadline - now)
		}
	}
	queued := &m.undelivered
	queued.Results, queued.Records = append(queued.Results, output.Results...), append(queued.Records, output.Records...)
	queued.Claims, queued.Recovery = append(queued.Claims, output.Claims...), append(queued.Recovery, output.Recovery...)
	queued.Extensions = append(queued.Extensions, output.Extensions...)
	return !queued.isEmpty()
}

func (m *Multiplexer) sendFrames(connection *transport.Connection, frames ...*protocol.NodeFrame) {
	if edit := m.options.Hooks.EditFrame; edit != nil {
		var edited []*protocol.NodeFrame
		for _, frame := range frames {
			edited = append(edited, edit(frame)...)
		}
		frames = edited
	}
	transport.SendMessages(connection, frames...)
}

func (m *Multiplexer) deliverOutputs() {
	m.deliveryMutex.Lock()
	defer m.deliveryMutex.Unlock()
	m.mutex.Lock()
	output := m.undelivered
	m.undelivered = Output{}
	m.mutex.Unlock()
	if !output.isEmpty() {
		m.options.Deliver(output)
	}
}
