// Package client connects a node to the signer clusters that hold its key. It runs a
// session.Session over one connection per replica, and follows the node's credential files.
package client

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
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

// Options configure a Client.
type Options struct {
	Standby bool
	// Deliver receives results, records, claims and recovery messages, in order and one call at a
	// time. It never runs on the stack of a Client method, and may call any of them.
	Deliver func(session.Output)
	Hooks   Hooks
	// Links is that of session.Config. It must not call the Client.
	Links proofenc.LinkSource
}

// Hooks lets a test network make a node lie to its signer. Nil functions are skipped.
type Hooks struct {
	// EditFrame returns the frames that are sent in place of each one. It must not change the original.
	EditFrame func(*protocol.NodeFrame) []*protocol.NodeFrame
}

// Client is safe for concurrent use. No method but Run waits for the network.
type Client struct {
	environment platform.Environment
	options     Options
	directory   string
	publicKey   chain.PublicKey
	chainID     string
	// endorsed is a credential with an endorsement, or zero.
	endorsed   Credential
	started    time.Time
	goroutines sync.WaitGroup
	// files is used only by the goroutine of Run.
	files map[string]fileVersion

	mutex   sync.Mutex
	session *session.Session
	// links are indexed by the session's endpoint number, which is never reused.
	links        map[int]*link
	nextEndpoint int
	timer        *time.Timer
	deadline     time.Duration
	undelivered  []session.Output
	stopped      bool

	// deliveryMutex keeps the calls of Deliver in order.
	deliveryMutex sync.Mutex
}

// New reads the credentials in home. They must all be for the same key and chain.
func New(home string, environment platform.Environment, options Options) (*Client, error) {
	client := &Client{
		environment: environment, options: options, directory: filepath.Join(home, credentialDirectory),
		started: time.Now(), links: map[int]*link{},
	}
	files, err := listCredentialFiles(client.directory)
	if err != nil {
		return nil, err
	}
	if len(files) == 0 {
		return nil, fmt.Errorf("%w in %s", ErrNoCredential, client.directory)
	}
	for path := range files {
		credential, err := ReadCredential(path)
		if err != nil {
			return nil, err
		}
		if client.chainID == "" {
			client.publicKey = credential.PublicKey
			client.chainID = credential.ChainID
		}
		if err := client.checkKey(path, credential); err != nil {
			return nil, err
		}
		if credential.Endorsement != nil {
			client.endorsed = credential
		}
	}
	client.session = session.New(session.Config{
		PublicKey: client.publicKey, ChainID: client.chainID, Standby: options.Standby,
		Random: rand.Uint64() | 1, WallOrigin: environment.Now(), Links: options.Links,
	})
	client.timer = time.AfterFunc(time.Hour, client.handleTimer)
	return client, nil
}

func (c *Client) checkKey(path string, credential Credential) error {
	if credential.PublicKey != c.publicKey || credential.ChainID != c.chainID {
		return fmt.Errorf("%s is for key %v on chain %q, but this node uses key %v on chain %q",
			path, credential.PublicKey, credential.ChainID, c.publicKey, c.chainID)
	}
	return nil
}

// Run keeps the connections open until ctx ends, and then returns nil.
func (c *Client) Run(ctx context.Context) error {
	ticker := time.NewTicker(reloadInterval)
	defer ticker.Stop()
	for ctx.Err() == nil {
		c.reloadCredentials(ctx)
		c.environment.Overload.RecordQueueDelay(c.measureQueueDelay())
		select {
		case <-ctx.Done():
		case <-ticker.C:
		}
	}
	c.mutex.Lock()
	c.stopped = true
	c.timer.Stop()
	c.mutex.Unlock()
	c.goroutines.Wait()
	return nil
}

// PublicKey returns the node's consensus key.
func (c *Client) PublicKey() chain.PublicKey { return c.publicKey }

// ChainID returns the chain that the credentials name.
func (c *Client) ChainID() string { return c.chainID }

// SetView tells the session what the node knows. Nothing is signed before the first call.
func (c *Client) SetView(view protocol.View) {
	c.applyFromNode(func(now time.Duration) { c.session.SetView(now, view) })
}

// ObservePassedView reports a height that catch-up passes without a SetView.
func (c *Client) ObservePassedView(view protocol.View) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.session.ObservePassedView(view)
}

// Sign asks for a signature. The session repeats the request until it has a result.
func (c *Client) Sign(request protocol.SignRequest) {
	c.applyFromNode(func(now time.Duration) { c.session.Sign(now, request) })
}

// HandleRecovery passes on a recovery message from a node of the validator origin, which is zero for any other sender.
func (c *Client) HandleRecovery(origin chain.Address, payload []byte) {
	c.applyFromNode(func(now time.Duration) { c.session.HandleRecovery(now, origin, payload) })
}

// ObserveSignature reports a signature of the node's own key that arrived from the network.
func (c *Client) ObserveSignature(signed chain.SignedMessage) {
	c.applyFromNode(func(now time.Duration) { c.session.ObserveSignature(now, signed) })
}

func (c *Client) handleTimer() {
	c.applyAndDeliver(func(now time.Duration) {
		c.deadline = 0
		c.session.HandleTick(now)
	})
}

// applyFromNode delivers on another goroutine, because the caller may be the one that Deliver waits for.
func (c *Client) applyFromNode(change func(now time.Duration)) {
	if c.applyChange(change) {
		go c.deliverOutputs()
	}
}

func (c *Client) applyAndDeliver(change func(now time.Duration)) {
	if c.applyChange(change) {
		c.deliverOutputs()
	}
}

// applyChange runs change under the lock, sends the session's frames, and reports whether it queued an output.
func (c *Client) applyChange(change func(now time.Duration)) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.stopped {
		return false
	}
	now := time.Since(c.started)
	c.session.SetOverloadDelay(c.environment.Overload.GetDelay())
	change(now)
	output := c.session.Flush()
	for _, frame := range output.Frames {
		if link := c.links[frame.Endpoint]; link != nil && link.connection != nil {
			c.sendFrame(link.connection, frame.Frame)
		}
	}
	for _, err := range output.Errors {
		c.environment.Logger.Warn("signer session error", "error", err)
	}
	if output.Deadline != c.deadline {
		if c.deadline = output.Deadline; output.Deadline == 0 {
			c.timer.Stop()
		} else {
			c.timer.Reset(output.Deadline - now)
		}
	}
	if len(output.Results)+len(output.Claims)+len(output.Recovery) == 0 && output.Record == nil {
		return false
	}
	c.undelivered = append(c.undelivered, output)
	return true
}

func (c *Client) sendFrame(connection *transport.Connection, frame *protocol.NodeFrame) {
	frames := []*protocol.NodeFrame{frame}
	if edit := c.options.Hooks.EditFrame; edit != nil {
		frames = edit(frame)
	}
	for _, frame := range frames {
		connection.Send(transport.KindMessage, frame.Encode())
	}
}

func (c *Client) deliverOutputs() {
	c.deliveryMutex.Lock()
	defer c.deliveryMutex.Unlock()
	c.mutex.Lock()
	outputs := c.undelivered
	c.undelivered = nil
	c.mutex.Unlock()
	for _, output := range outputs {
		c.options.Deliver(output)
	}
}
