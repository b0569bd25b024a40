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

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/platform"
	"github.com/haltsafe/haltsafe/internal/signer/cometbft/chainwatch"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

// Backend is the local replica. Its methods are called from many goroutines.
type Backend interface {
	// Connect opens an in-process connection for the node at address. deliver never blocks.
	Connect(address string, deliver func(*protocol.ReplicaFrame)) (send func(*protocol.NodeFrame), disconnect func())
	// GetKeyStatus returns nil for an unknown key.
	GetKeyStatus(key protocol.KeyID) *protocol.KeyStatus
	GetTrustRoot(chainID string) chainwatch.TrustRoot
	// ListRPCAddresses returns those of the key's nodes, on every replica.
	ListRPCAddresses(key protocol.KeyID) []string
	chainwatch.Observer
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
	// RPCAddress is the node's JSON-RPC URL, and ReferenceRPCAddress that of a node outside the operator's backups.
	RPCAddress          string `json:"rpc_address,omitempty"`
	ReferenceRPCAddress string `json:"-"`
}

// AttachmentStatus is the state of one attachment.
type AttachmentStatus struct {
	Attachment
	// Connected reports that the node is sending requests to this replica.
	Connected bool `json:"connected"`
	// NodeState compares the node's height with the chain's. It is unknown without a recent answer of its RPC server.
	NodeState protocol.NodeState `json:"node_state,omitempty"`
	// IsRPCUp and IsReferenceRPCUp mean that the server has recently answered.
	IsRPCUp, IsReferenceRPCUp bool `json:"-"`
	// Problem is the current fault of the connection, the RPC server or the node, if any.
	Problem string `json:"problem,omitempty"`
	Remedy  string `json:"remedy,omitempty"`
	// NeedsRestart means that the key could now sign a vote that the chain may be waiting for, but that the node
	// was refused or has given up. A node asks again only after a restart.
	NeedsRestart bool `json:"needs_restart,omitempty"`
	// IsRedeliveryPending replaces NeedsRestart until the replica has tried to send the vote as a peer.
	IsRedeliveryPending bool `json:"redelivery_pending,omitempty"`
	// IsVoteOverdue means that the halted chain lacks a vote of the key, which this node has not asked for yet.
	IsVoteOverdue bool `json:"vote_overdue,omitempty"`
	// DeliveredPrevote is the highest one after round 0 that this replica has given to the node.
	DeliveredPrevote chain.Position `json:"delivered_prevote,omitzero"`
}

// Frontend keeps a connection to each attached node, and follows each node's chain.
type Frontend struct {
	config  Config
	changed chan struct{}

	mutex    sync.Mutex
	expected []Attachment
	keys     []protocol.Key
	links    map[Attachment]*link
	chains   map[string]watchedChain
}

type watchedChain struct {
	*chainwatch.Watcher
	stop context.CancelFunc
}

// New returns a front end without attachments.
func New(config Config) *Frontend {
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	return &Frontend{config: config, changed: make(chan struct{}, 1), chains: map[string]watchedChain{}}
}

// SetAttachments replaces this replica's attachments, and the cluster's stock keys. Unchanged attachments keep
// their connection.
func (f *Frontend) SetAttachments(attachments []Attachment, keys []protocol.Key) {
	f.mutex.Lock()
	f.expected = slices.Clone(attachments)
	f.keys = keys
	f.mutex.Unlock()
	select {
	case f.changed <- struct{}{}:
	default:
	}
}

// Run serves the attachments until ctx ends.
func (f *Frontend) Run(ctx context.Context) error {
	var tasks sync.WaitGroup
	for {
		select {
		case <-ctx.Done():
			tasks.Wait() // If this were deferred, a panic would wait for tasks that never end.
			return nil
		case <-f.changed:
			f.mutex.Lock()
			f.reconcileChains(ctx, &tasks)
			f.reconcileLinks(ctx, &tasks)
			f.mutex.Unlock()
		}
	}
}

func (f *Frontend) reconcileChains(ctx context.Context, tasks *sync.WaitGroup) {
	sources, keys := map[string][]chainwatch.Source{}, map[string][]chain.PublicKey{}
	attachedKeys := map[chainwatch.Source][]chain.PublicKey{}
	for _, attachment := range f.expected {
		chainID, own := attachment.Key.ChainID, chainwatch.Source{Address: attachment.RPCAddress}
		attachedKeys[own] = append(attachedKeys[own], attachment.Key.PublicKey)
		sources[chainID] = append(sources[chainID], own,
			chainwatch.Source{Address: attachment.ReferenceRPCAddress, IsReference: true})
		if _, found := f.chains[chainID]; !found {
			watcher := chainwatch.NewWatcher(chainwatch.Config{
				ChainID: chainID, Observer: f.config.Backend, Now: f.config.Now, Logger: f.config.Logger,
			})
			watcherCtx, stop := context.WithCancel(ctx)
			f.chains[chainID] = watchedChain{watcher, stop}
			tasks.Go(func() { watcher.Run(watcherCtx) })
		}
	}
	for _, key := range f.keys {
		keys[key.ChainID] = append(keys[key.ChainID], key.PublicKey)
	}
	isUnset := func(source chainwatch.Source) bool { return source.Address == "" }
	for chainID, watched := range f.chains {
		watched.SetTrustRoot(f.config.Backend.GetTrustRoot(chainID))
		watched.SetAttachedKeys(attachedKeys)
		watched.SetSources(ctx, tasks, slices.DeleteFunc(sources[chainID], isUnset), keys[chainID])
		if sources[chainID] == nil {
			watched.stop()
			delete(f.chains, chainID)
		}
	}
}

func (f *Frontend) reconcileLinks(ctx context.Context, tasks *sync.WaitGroup) {
	obsolete := f.links
	f.links = make(map[Attachment]*link, len(f.expected))
	for _, attachment := range f.expected {
		existing := cmp.Or(obsolete[attachment], f.links[attachment])
		if existing == nil {
			existing = startLink(ctx, tasks, f.config, attachment, f.chains[attachment.Key.ChainID].Watcher)
		}
		f.links[attachment] = existing
		delete(obsolete, attachment)
	}
	for _, removed := range obsolete {
		removed.stop()
	}
}

// InspectChain asks each RPC of a chain that this replica has for its end or, unless root is nil, for that block.
func (f *Frontend) InspectChain(ctx context.Context, chainID string, root *chainwatch.TrustRoot) []chainwatch.Report {
	f.mutex.Lock()
	watched, found := f.chains[chainID]
	f.mutex.Unlock()
	switch {
	case !found:
		return nil
	case root != nil:
		return watched.CheckTrustRoot(ctx, *root)
	}
	return watched.InspectSources(ctx)
}

// GetStatus returns the state of each attachment, in the order given to SetAttachments.
func (f *Frontend) GetStatus() []AttachmentStatus {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	statuses := make([]AttachmentStatus, len(f.expected))
	for index, attachment := range f.expected {
		statuses[index].Attachment = attachment
		if running := f.links[attachment]; running != nil {
			statuses[index] = running.getStatus()
		}
	}
	return statuses
}
