package base

import (
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

// Shared lets the sessions of one node encode, upload and verify each proof once. They must all get the same views.
type Shared struct {
	// KeyCount is the number of sessions, or zero for one outside a group.
	KeyCount int
	// NodeRandom is the same for all keys, unlike Config.Random.
	NodeRandom uint64
	// NodeCloneTime is when another process has last proven that it has the node's key, or zero if none runs any more.
	NodeCloneTime time.Duration
	heights       []*heightProof
	// aheadHeights has, by endpoint ID, the last height that was uploaded unasked.
	aheadHeights map[int]int64
	// encoded has the last encoded certificate of each kind, and valid the last that was read back and verified.
	encoded [protocol.CertificateKindCount]protocol.Certificate
	valid   [protocol.CertificateKindCount]validCertificate
}

// NewShared returns an empty cache.
func NewShared() *Shared { return &Shared{aheadHeights: map[int]int64{}} }

// CountNodeKeys returns Shared.KeyCount.
func (c *Context) CountNodeKeys() int { return c.shared.KeyCount }

// GetNodeRandom returns Shared.NodeRandom.
func (c *Context) GetNodeRandom() uint64 { return c.shared.NodeRandom }

// GetNodeCloneTime returns Shared.NodeCloneTime.
func (c *Context) GetNodeCloneTime() time.Duration { return c.shared.NodeCloneTime }

type validCertificate struct {
	protocol.Certificate
	votes chain.Certificate
}
