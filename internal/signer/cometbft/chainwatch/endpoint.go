package chainwatch

import (
	"context"
	"time"

	"github.com/haltsafe/haltsafe/internal/signer/safety/lease"
)

const (
	pollInterval = 500 * time.Millisecond
	// referencePollInterval suits a public server.
	referencePollInterval = 2 * time.Second
	// maxPollAge is how long the height that a server has named counts as its latest. It exceeds the time between the
	// answers of the slowest usable server, and is below haltTimeout, so that a slow poll never looks like a halt.
	maxPollAge = rpcTimeout + 2*pollInterval
)

// Source is one RPC server of a chain.
type Source struct {
	Address string
	// IsReference means that the server is outside the operator's backups.
	IsReference bool
}

// endpoint polls one source.
type endpoint struct {
	Source
	// name is the address without its password.
	name    string
	rpc     *client
	refresh chan struct{}
	stop    context.CancelFunc
	// genesis is kept while the server responds without a block. A corrected one takes a restart of the node.
	genesis *genesis

	// These are guarded by the watcher's mutex.
	result        pollResult
	nextPollEnded chan struct{}
}

// pollResult is zero before the first poll has ended.
type pollResult struct {
	observation *lease.Observation
	// isBehind means that the node is syncing, or lacks a verified block.
	isBehind bool
	err      error
	// nodeHeight is the latest block that the server has named, at statusTime. Verifying it can take much longer.
	nodeHeight int64
	statusTime time.Time
}

func (r pollResult) isFresh(now time.Time) bool {
	return r.observation != nil && now.Sub(r.statusTime) <= maxPollAge
}

func newEndpoint(source Source, chainID string) (*endpoint, error) {
	address, err := ParseAddress(source.Address)
	if err != nil {
		return nil, err
	}
	rpc, err := newClient(address, chainID)
	return &endpoint{
		Source: source, name: address.Redacted(), rpc: rpc,
		refresh: make(chan struct{}, 1), nextPollEnded: make(chan struct{}),
	}, err
}

func (e *endpoint) run(ctx context.Context, watcher *Watcher) {
	interval := pollInterval
	if e.IsReference {
		interval = referencePollInterval
	}
	for ctx.Err() == nil {
		if trusted, ended := watcher.beginPoll(e); ended != nil {
			verified, result := e.pollChain(ctx, watcher, trusted)
			if result.err != nil {
				e.genesis = nil
			}
			if ctx.Err() == nil {
				watcher.recordPoll(e, verified, result)
			}
			close(ended)
		}
		select {
		case <-ctx.Done():
		case <-e.refresh:
		case <-time.After(interval):
		}
	}
}

// pollChain returns the highest verified tip also with an error. A server that is behind trusted does not lower the
// observation.
func (e *endpoint) pollChain(ctx context.Context, watcher *Watcher, trusted *tip) (*tip, pollResult) {
	status, err := e.rpc.getStatus(ctx)
	if err != nil {
		return trusted, pollResult{err: err}
	}
	statusTime := watcher.config.Now()
	verified, observation, err := e.observeChain(ctx, watcher, trusted, status)
	if observation != nil {
		observation.IsSyncing = status.IsCatchingUp
	}
	return verified, pollResult{
		observation: observation, isBehind: status.IsCatchingUp || status.LatestHeight < verified.getHeight(), err: err,
		nodeHeight: status.LatestHeight, statusTime: statusTime,
	}
}

func (e *endpoint) observeChain(
	ctx context.Context, watcher *Watcher, trusted *tip, status syncInfo,
) (*tip, *lease.Observation, error) {
	verifier, root := watcher.verifier, watcher.getTrustRoot()
	if status.LatestHeight <= 0 {
		observation, err := e.observeGenesis(ctx)
		if err == nil {
			err = root.checkInitialHeight(observation.Height + 1)
		}
		if err == nil && trusted.header == nil {
			err = root.checkHeight(observation.Height)
		}
		if err != nil {
			return trusted, nil, err
		}
		if observation.Height >= trusted.getHeight() {
			return trusted, observation, nil
		}
	}
	if trusted.header == nil {
		err := root.checkChain(ctx, e.rpc, status)
		if err == nil && root.Height > 0 && status.EarliestHeight > root.Height {
			err = watcher.checkPrunedRoot(ctx, root)
		}
		if err != nil {
			return trusted, nil, err
		}
	}
	verified, err := verifier.advanceTip(ctx, e.rpc, trusted, status)
	if err != nil {
		return verified, nil, err
	}
	validators, err := verifier.getValidators(ctx, e.rpc, verified.getHeight()+1, verified.header.NextValidatorsHash)
	if err != nil {
		// A node that is catching up does not serve the next set.
		validators = verified.validators
	}
	backlogLength := max(0, len(verified.commits)-lease.WindowSize)
	return verified, &lease.Observation{
		Height: verified.getHeight(), HasBlocks: true,
		Backlog: verified.commits[:backlogLength], Commits: verified.commits[backlogLength:],
		Powers: validators.mapPowers(), TotalPower: validators.sumPower(),
	}, nil
}

func (e *endpoint) observeGenesis(ctx context.Context) (observation *lease.Observation, err error) {
	if e.genesis == nil {
		if e.genesis, err = e.rpc.getGenesis(ctx); err != nil {
			return nil, err
		}
	}
	// Only this call shows a set that the application chose, and it works only for an initial height of 1.
	validators, err := e.rpc.getValidators(ctx, e.genesis.initialHeight)
	if err != nil {
		validators = e.genesis.validators
	}
	return &lease.Observation{
		Height: e.genesis.initialHeight - 1, Powers: validators.mapPowers(), TotalPower: validators.sumPower(),
	}, nil
}
