// Package chainwatch follows an unmodified CometBFT chain through its nodes' RPC servers. It verifies headers and
// commits, and reports them to the lease.
package chainwatch

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/platform"
	"github.com/haltsafe/haltsafe/internal/signer/safety/lease"
)

// haltTimeout is how long a chain must stay at one block to count as halted.
const haltTimeout = 10 * time.Second

// Observer is the local replica.
type Observer interface {
	// ObserveChain takes nil if no RPC responds.
	ObserveChain(chainID string, observation *lease.Observation)
	// SaveProgress is called regularly, with root if a new one is to be stored. It may wait for the disk.
	SaveProgress(chainID string, root *TrustRoot)
	// IsClusterUpgraded reports whether every peer is connected, and can store TrustRoot.BlockHash.
	IsClusterUpgraded() bool
}

// Config configures a Watcher.
type Config struct {
	ChainID  string
	Observer Observer
	Now      func() time.Time
	Logger   *slog.Logger
}

// Watcher follows one chain. It is safe for concurrent use.
type Watcher struct {
	config   Config
	verifier *verifier

	mutex        sync.Mutex
	keys         []chain.PublicKey
	attachedKeys map[Source][]chain.PublicKey
	endpoints    map[Source]*endpoint
	root         TrustRoot
	rootSaveTime time.Time
	trusted      *tip
	// published is the last observation. Its height was first seen at advanceTime.
	published   *lease.Observation
	advanceTime time.Time
	// reports are those of the last inspection at that height, which began at inspectionTime.
	reports        []Report
	inspectionTime time.Time
	// dueVote and shown are the highest of any report, so they outlast a restart of the node.
	dueVote           chain.Position
	shown             Positions
	locks             Locks
	polka             lease.Polka
	earlierPrecommits earlierPrecommits
}

// NewWatcher returns a watcher without sources.
func NewWatcher(config Config) *Watcher {
	return &Watcher{
		config: config, verifier: newVerifier(), endpoints: map[Source]*endpoint{}, shown: Positions{},
		earlierPrecommits: earlierPrecommits{}, locks: Locks{},
	}
}

// SetSources replaces the RPC servers, which tasks poll until ctx ends, and the keys whose votes InspectSources
// reports.
func (w *Watcher) SetSources(ctx context.Context, tasks *sync.WaitGroup, sources []Source, keys []chain.PublicKey) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.keys = keys
	for source, running := range w.endpoints {
		if !slices.Contains(sources, source) {
			running.stop()
			delete(w.endpoints, source)
		}
	}
	for _, source := range sources {
		if w.endpoints[source] != nil {
			continue
		}
		added, err := newEndpoint(source, w.config.ChainID)
		if err != nil {
			w.config.Logger.Warn("cannot use an RPC address", "chain", w.config.ChainID, "error", err)
			continue
		}
		endpointCtx, stop := context.WithCancel(ctx)
		added.stop = stop
		w.endpoints[source] = added
		tasks.Go(func() { added.run(endpointCtx, w) })
		if !source.IsReference {
			tasks.Go(func() { added.searchSkippedHeights(endpointCtx, w) })
		}
	}
}

// Run repeats the observation, for keys and epochs that are new, and looks for a halt, until ctx ends.
func (w *Watcher) Run(ctx context.Context) {
	defer w.config.Observer.ObserveChain(w.config.ChainID, nil)
	for platform.Sleep(ctx, pollInterval) {
		w.config.Observer.SaveProgress(w.config.ChainID, w.takeNewTrustRoot(w.config.Observer.IsClusterUpgraded()))
		w.mutex.Lock()
		w.publishObservation(w.findBestObservation())
		isDue := w.published != nil && time.Since(w.advanceTime) >= haltTimeout &&
			time.Since(w.inspectionTime) >= referencePollInterval
		w.mutex.Unlock()
		if isDue {
			w.InspectSources(ctx)
		}
	}
}

// Refresh starts a poll of the source at address. The result, which is nil without such a source, is closed when
// the observer has seen the outcome.
func (w *Watcher) Refresh(address string) <-chan struct{} {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	polled := w.findEndpoint(address)
	if polled == nil {
		return nil
	}
	select {
	case polled.refresh <- struct{}{}:
	default:
	}
	return polled.nextPollEnded
}

// GetProblem returns the error of the last poll of address, or an empty string.
func (w *Watcher) GetProblem(address string) string {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if polled := w.findEndpoint(address); polled != nil && polled.result.err != nil {
		return RedactURLs(fmt.Sprintf("RPC %s: %.300v", polled.name, polled.result.err))
	}
	return ""
}

// NodeProgress is what a node's RPC server has recently said about the node.
type NodeProgress struct {
	// Height is that of its latest block, or zero.
	Height    int64
	IsSyncing bool
}

// GetNodeProgress returns nil unless the last poll of address has succeeded, and is recent.
func (w *Watcher) GetNodeProgress(address string) *NodeProgress {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	polled := w.findEndpoint(address)
	if polled == nil || !polled.result.isFresh(w.config.Now()) {
		return nil
	}
	return &NodeProgress{Height: polled.result.nodeHeight, IsSyncing: polled.result.observation.IsSyncing}
}

// FindMissingVote returns a step of the halted height that the node at address has passed without the key's vote, or
// the zero position. Only an inspection that began after since counts.
func (w *Watcher) FindMissingVote(address string, key chain.PublicKey, since time.Time) chain.Position {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	asked := w.findEndpoint(address)
	if asked == nil || w.published == nil || w.published.Powers[key] == 0 || !w.inspectionTime.After(since) {
		return chain.Position{}
	}
	for _, report := range w.reports {
		if report.Address == asked.name && report.DueVote.Height == w.published.Height+1 &&
			report.DueVote.Compare(report.Shown[key]) > 0 {
			return report.DueVote
		}
	}
	return chain.Position{}
}

// IsVoteOverdue reports whether a node has passed a step of the halted height for which none has shown the key's vote.
func (w *Watcher) IsVoteOverdue(key chain.PublicKey) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.published != nil && w.published.Powers[key] > 0 && w.dueVote.Height == w.published.Height+1 &&
		w.dueVote.Compare(w.shown[key]) > 0
}

func (w *Watcher) findEndpoint(address string) *endpoint {
	if own := w.endpoints[Source{Address: address}]; own != nil {
		return own
	}
	return w.endpoints[Source{Address: address, IsReference: true}]
}

// beginPoll returns the channel to close after the poll, or nil if a reference RPC is to supply the root of trust
// first.
func (w *Watcher) beginPoll(polled *endpoint) (trusted *tip, ended chan struct{}) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	hasNoRoot := w.trusted == nil && len(w.root.Validators) == 0
	for _, other := range w.endpoints {
		if hasNoRoot && !polled.IsReference && other.IsReference && other.result == (pollResult{}) {
			return nil, nil
		}
	}
	ended = polled.nextPollEnded
	polled.nextPollEnded = make(chan struct{})
	return cmp.Or(w.trusted, &tip{height: w.root.Height, validators: w.root.Validators, revision: w.root.Revision}), ended
}

func (w *Watcher) recordPoll(polled *endpoint, verified *tip, result pollResult) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if verified.revision != w.root.Revision {
		return
	}
	if result.err != nil && polled.result.err == nil {
		w.config.Logger.Warn("cannot follow the chain", "chain", w.config.ChainID, "rpc", RedactURLs(polled.name),
			"error", RedactURLs(result.err.Error()))
	}
	polled.result = result
	if verified.getHeight() > w.trusted.getHeight() {
		w.trusted = verified
	}
	best := w.findBestObservation()
	if !isAtSameHeight(best, w.published) || best != nil && best.IsSyncing != w.published.IsSyncing {
		w.publishObservation(best)
	}
}

func isAtSameHeight(first, second *lease.Observation) bool {
	return first == second || first != nil && second != nil && first.Height == second.Height
}

// findBestObservation prefers any verified block to a genesis document, which nothing authenticates.
func (w *Watcher) findBestObservation() (best *lease.Observation) {
	for _, polled := range w.endpoints {
		next := polled.result.observation
		if next != nil && (best == nil || next.HasBlocks && !best.HasBlocks ||
			next.HasBlocks == best.HasBlocks && (next.Height > best.Height || next.Height == best.Height && best.IsSyncing)) {
			best = next
		}
	}
	return best
}

// publishObservation runs under the mutex, which keeps the observations in order.
func (w *Watcher) publishObservation(observation *lease.Observation) {
	if !isAtSameHeight(observation, w.published) {
		w.advanceTime = time.Now()
		w.reports = nil
	}
	if observation != nil {
		observation.Time = w.config.Now().UnixNano()
		observation.Polka, observation.EarlierPrecommits = w.polka, maps.Clone(w.earlierPrecommits)
		observation.IsHalted = time.Since(w.advanceTime) >= haltTimeout
		observation.AreNodesBehind = observation.IsHalted && w.areNodesBehind()
		observation.IsStale = !w.isConfirmed(observation.Height)
	}
	w.published = observation
	w.config.Observer.ObserveChain(w.config.ChainID, observation)
}

// isConfirmed reports whether a caught-up node has recently named height as its latest block.
func (w *Watcher) isConfirmed(height int64) bool {
	for _, polled := range w.endpoints {
		result := polled.result
		if result.isFresh(w.config.Now()) && !result.isBehind && result.observation.Height == height {
			return true
		}
	}
	return false
}

// areNodesBehind considers the attached nodes whose RPCs respond, and is false without any.
func (w *Watcher) areNodesBehind() (isAnyBehind bool) {
	for _, polled := range w.endpoints {
		if polled.IsReference || polled.result.observation == nil {
			continue
		}
		if !polled.result.isBehind {
			return false
		}
		isAnyBehind = true
	}
	return isAnyBehind
}
