// Package privval serves keys to unmodified CometBFT nodes. The node listens
// and the signer dials. Each request becomes an ordinary request to the local
// replica, which alone decides whether a signature is released.
package privval

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/haltsafe/haltsafe/internal/platform"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

// Backend is the local replica. Its methods are called from many goroutines.
type Backend interface {
	// Connect opens an in-process node connection. deliver never blocks.
	Connect(deliver func(*protocol.ReplicaFrame)) (send func(*protocol.NodeFrame), disconnect func())
	// GetKeyStatus returns nil for an unknown key.
	GetKeyStatus(key protocol.KeyID) *protocol.KeyStatus
	HandleStockProof(key protocol.KeyID, proof protocol.StockProof)
	// HandleStockCommit reports the height of a verified commit.
	HandleStockCommit(key protocol.KeyID, height int64)
}

// Config configures a Frontend.
type Config struct {
	// Replica is the name of the local replica.
	Replica string
	Backend Backend
	Network platform.Network
	Now     func() time.Time
	Logger  *slog.Logger
}

// Attachment serves one key to one node.
type Attachment struct {
	Key protocol.Key `json:"key"`
	// Address is the node's priv_validator_laddr.
	Address string `json:"address"`
	// RPCAddress is the node's JSON-RPC URL. Without one, the key stays fenced
	// after a cold start of the whole cluster.
	RPCAddress string `json:"rpc_address,omitempty"`
}

// AttachmentStatus is the state of one attachment.
type AttachmentStatus struct {
	Attachment
	// Connected reports that the node is sending requests to this replica.
	Connected bool `json:"connected"`
	// Problem is the current connection or RPC error, if any.
	Problem string `json:"problem,omitempty"`
}

// Frontend keeps a connection to each attached node.
type Frontend struct {
	config  Config
	changed chan struct{}

	mutex    sync.Mutex
	expected []Attachment
	links    map[Attachment]*link
}

// New returns a front end without attachments.
func New(config Config) *Frontend {
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	return &Frontend{config: config, changed: make(chan struct{}, 1), links: map[Attachment]*link{}}
}

// SetAttachments replaces the list of attachments. Unchanged ones keep their connection.
func (frontend *Frontend) SetAttachments(attachments []Attachment) {
	frontend.mutex.Lock()
	frontend.expected = slices.Clone(attachments)
	frontend.mutex.Unlock()
	select {
	case frontend.changed <- struct{}{}:
	default:
	}
}

// Run serves the attachments until ctx ends.
func (frontend *Frontend) Run(ctx context.Context) error {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-frontend.changed:
			frontend.reconcileLinks(ctx, &tasks)
		}
	}
}

func (frontend *Frontend) reconcileLinks(ctx context.Context, tasks *sync.WaitGroup) {
	frontend.mutex.Lock()
	defer frontend.mutex.Unlock()
	obsolete := frontend.links
	frontend.links = make(map[Attachment]*link, len(frontend.expected))
	for _, attachment := range frontend.expected {
		existing := cmp.Or(obsolete[attachment], frontend.links[attachment])
		if existing == nil {
			existing = startLink(ctx, tasks, frontend.config, attachment)
		}
		frontend.links[attachment] = existing
		delete(obsolete, attachment)
	}
	for _, removed := range obsolete {
		removed.stop()
	}
}

// GetStatus returns the state of each attachment, in the order given to SetAttachments.
func (frontend *Frontend) GetStatus() []AttachmentStatus {
	frontend.mutex.Lock()
	defer frontend.mutex.Unlock()
	statuses := make([]AttachmentStatus, len(frontend.expected))
	for index, attachment := range frontend.expected {
		statuses[index].Attachment = attachment
		if running := frontend.links[attachment]; running != nil {
			statuses[index].Connected, statuses[index].Problem = running.getStatus()
		}
	}
	return statuses
}
