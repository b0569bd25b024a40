// Package base holds what the parts of a signer session share: the clock, the node's view of the chain, the connections
// to replicas, and the output.
package base

import (
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/proof/proofenc"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

const (
	// RetryInterval separates repetitions of anything that has had no answer.
	RetryInterval = 250 * time.Millisecond
	// HaltedPollInterval separates the reports and read-backs during a halt.
	HaltedPollInterval = 2 * time.Second
	// quietBlockCount block intervals without a commit, and at least minQuietPeriod, are a halt.
	quietBlockCount = 3
	minQuietPeriod  = time.Second
	// maxBlockDelay shortens that on a slow chain, which must still resume within 30 seconds.
	maxBlockDelay = 6 * time.Second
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
	// Links may be zero. Only an outdated trust root needs it.
	Links proofenc.LinkSource
}

// Frame is a frame for the replica at Endpoint.
type Frame struct {
	Endpoint int
	Frame    *protocol.NodeFrame
}

// Recovery is a payload for the nodes of a validator, or with a zero To for all nodes.
type Recovery struct {
	To      chain.Address
	Payload []byte
	// IsDirected keeps a payload for the sender's own validator from being flooded.
	IsDirected bool
}

// Output is what the node must send and apply.
type Output struct {
	Frames     []Frame
	Results    []protocol.SignResult
	Extensions []protocol.SignedExtension
	// Record is set when the read-back has changed.
	Record *protocol.Record
	// Claims go to the claim pool, and are repeated until they commit.
	Claims   []*chain.Claim
	Recovery []Recovery
	Errors   []error
	// Deadline is the time of the next HandleTick, or zero if none is due.
	Deadline time.Duration
}

// Context is the shared state of one session.
type Context struct {
	Config
	KeyID   protocol.KeyID
	Address chain.Address
	Now     time.Duration
	Output  Output
	// OverloadDelay is added to the intervals of retries and polls. It is zero unless answers wait in queues.
	OverloadDelay time.Duration

	View protocol.View
	// HasAdvanced is false at the first height seen.
	HasAdvanced bool
	// HighestSeen is the key's highest signature that the network has shown, or nil.
	HighestSeen *chain.SignedMessage

	Endpoints []*Endpoint
	// Clusters groups the endpoints that have sent a status.
	Clusters     []Cluster
	Certificates CertificateStore

	heightStart time.Duration
	shared      *Shared
	lastID      uint64
}

// NewContext returns a context without a view.
func NewContext(config Config, shared *Shared) *Context {
	c := &Context{
		Config: config, KeyID: protocol.NewKeyID(config.ChainID, config.PublicKey), Address: config.PublicKey.Address(),
		shared: shared,
	}
	c.Certificates.context = c
	return c
}

// SetView replaces the view, and reports whether its height is new.
func (c *Context) SetView(view protocol.View) bool {
	previous := c.View.State
	c.View = view
	c.RetainView(view)
	if previous != nil && previous.Height == view.State.Height {
		return false
	}
	c.heightStart = c.Now
	c.HasAdvanced = previous != nil
	return true
}

// GetHeight returns the height that the node is deciding.
func (c *Context) GetHeight() int64 { return c.View.State.Height + 1 }

// GetClaims returns the chain's entry for the key.
func (c *Context) GetClaims() chain.ClaimEntry { return c.View.State.Claims.Get(c.PublicKey) }

// GetSequence names the claim in force at height, which must be within one of the current height.
func (c *Context) GetSequence(height int64) uint64 {
	return c.GetClaims().GetInForce(height).GetSequence()
}

// GetQuietPeriod returns the time without a commit after which the chain counts as halted.
func (c *Context) GetQuietPeriod() time.Duration {
	interval := c.View.State.Params.BlockInterval()
	return max(min(quietBlockCount*interval, interval+maxBlockDelay), minQuietPeriod)
}

// GetHeightStart returns when the view reached its height.
func (c *Context) GetHeightStart() time.Duration { return c.heightStart }

// GetHaltTime returns when the quiet period of the current height ends.
func (c *Context) GetHaltTime() time.Duration { return c.heightStart + c.GetQuietPeriod() }

// IsHalted reports whether the node has itself run for the quiet period without seeing a commit.
func (c *Context) IsHalted() bool { return c.Now >= c.GetHaltTime() && c.View.CaughtUp }

// IsLive reports whether the node has just seen a new block. A node that has only started, or has
// caught up with an old block, is neither live nor halted.
func (c *Context) IsLive() bool {
	blockAge := c.WallOrigin.Add(c.Now).Sub(c.View.State.LastBlockID.Timestamp())
	return c.HasAdvanced && blockAge < c.GetQuietPeriod() && !c.IsHalted()
}

// AwaitDeadline reports whether deadline has come, and otherwise schedules a tick for it.
func (c *Context) AwaitDeadline(deadline time.Duration) bool {
	if c.Now >= deadline {
		return true
	}
	if c.Output.Deadline == 0 || deadline < c.Output.Deadline {
		c.Output.Deadline = deadline
	}
	return false
}

// TryRepeat is a rate limiter: it reports whether *next has come, and if so moves it one interval ahead. It
// schedules a tick for *next either way.
func (c *Context) TryRepeat(next *time.Duration, interval time.Duration) bool {
	isDue := c.Now >= *next
	if isDue {
		*next = c.Now + interval
	}
	c.AwaitDeadline(*next)
	return isDue
}

// IsOverloaded reports whether the overload is severe enough that redundant work should be left out.
func (c *Context) IsOverloaded() bool { return c.OverloadDelay > HaltedPollInterval }

// TryPoll is TryRepeat for a message that would only lengthen the queues of an overloaded network.
func (c *Context) TryPoll(next *time.Duration, interval time.Duration) bool {
	return c.TryRepeat(next, interval+c.OverloadDelay)
}

// maxBackoffExponent makes eight times the first interval the longest.
const maxBackoffExponent = 3

// Backoff schedules the repetitions of a message. The zero value is due at once.
type Backoff struct {
	next      time.Duration
	sendCount int
}

// TryRetry is TryRepeat for a message that has had no answer. The interval doubles from the third copy on, because a
// replica that is only slow must handle every copy.
func (c *Context) TryRetry(backoff *Backoff, interval time.Duration) bool {
	isDue := c.TryPoll(&backoff.next, interval<<min(max(backoff.sendCount-1, 0), maxBackoffExponent))
	if isDue {
		backoff.sendCount++
	}
	return isDue
}

// NewBackoff returns the schedule of a message that has just been sent for the first time.
func (c *Context) NewBackoff(interval time.Duration) Backoff {
	return Backoff{c.Now + interval + c.OverloadDelay, 1}
}

// NewID returns a number above zero that the session has not used.
func (c *Context) NewID() uint64 {
	c.lastID++
	return c.lastID
}

// ReportError adds err to the output.
func (c *Context) ReportError(err error) { c.Output.Errors = append(c.Output.Errors, err) }
