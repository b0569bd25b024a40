package privval

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	cmttypes "github.com/cometbft/cometbft/types"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/platform"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/replication"
)

const (
	observeInterval = 500 * time.Millisecond
	// minHeightAdvance excludes a commit that was complete, but not yet shown, when the observation began.
	minHeightAdvance = 2
	// A chain without a new block for blockedHaltTimeout counts as halted if
	// fenced keys of this cluster hold a third of the power. Any chain does
	// after haltTimeout.
	blockedHaltTimeout = 3 * time.Second
	haltTimeout        = 30 * time.Second
)

// observer watches a node's RPC while its key is fenced after a cold start,
// and gives the replica the proof that the chain offers.
type observer struct {
	config Config
	key    protocol.Key
	logger *slog.Logger
	node   *nodeRPC
	// isAwaitingCommit is set while the key is fenced and the chain can commit without it.
	isAwaitingCommit atomic.Bool
	problem          atomic.Value
}

// observation is the state of the chain when a set of nonces was read.
type observation struct {
	nonces      []uint64
	startTime   time.Time
	startHeight int64
	// height is the latest height, first seen at changedAt on the monotonic clock.
	height    int64
	changedAt time.Time
}

func newObserver(config Config, attachment Attachment, logger *slog.Logger) *observer {
	return &observer{config: config, key: attachment.Key, logger: logger, node: newNodeRPC(attachment.RPCAddress, attachment.Key.ChainID)}
}

func (observer *observer) getProblem() string {
	problem, _ := observer.problem.Load().(string)
	return problem
}

func (observer *observer) run(ctx context.Context) {
	var current observation
	for isRunning := true; isRunning; isRunning = platform.Sleep(ctx, observeInterval) {
		var problem string
		status := observer.config.Backend.GetKeyStatus(observer.key.ID())
		if !needsProof(status) {
			current = observation{}
			observer.isAwaitingCommit.Store(false)
		} else if err := observer.observeChain(ctx, &current, append([]uint64{status.Nonce}, status.PeerNonces...)); err != nil {
			problem = "the key is fenced and the chain cannot be observed: " + err.Error()
		}
		if previous := observer.problem.Swap(problem); problem != "" && problem != previous && ctx.Err() == nil {
			observer.logger.Warn(problem)
		}
	}
}

func needsProof(status *protocol.KeyStatus) bool {
	return status != nil && status.Fence != nil && !status.Retired && (!status.GetGroup(0).Member || len(status.PeerNonces) > 0)
}

func (observer *observer) observeChain(ctx context.Context, current *observation, nonces []uint64) error {
	height, err := observer.node.getHeight(ctx)
	if err != nil {
		*current = observation{}
		return err
	}
	if slices.ContainsFunc(nonces, func(nonce uint64) bool { return !slices.Contains(current.nonces, nonce) }) {
		*current = observation{nonces: nonces, startTime: observer.config.Now(), startHeight: height, height: -1}
	}
	if height != current.height {
		current.height, current.changedAt = height, time.Now()
	}
	validators, err := observer.node.getValidators(ctx, nil)
	if err != nil {
		return err
	}
	timeout, isBlocked := haltTimeout, observer.isChainBlocked(validators)
	if isBlocked {
		timeout = blockedHaltTimeout
	}
	observer.isAwaitingCommit.Store(!isBlocked)
	proof := protocol.StockProof{Nonces: current.nonces}
	switch {
	case time.Since(current.changedAt) >= timeout:
		if proof.Observed, err = observer.node.findHighestSignature(ctx, height, observer.key.PublicKey.Address()); err != nil {
			return err
		}
	case height >= current.startHeight+minHeightAdvance:
		// The block's time excludes a stale node that is replaying old commits.
		header, err := observer.node.getVerifiedCommit(ctx, height)
		if err != nil || !header.Time.After(current.startTime) {
			return err
		}
		proof.CommitHeight = height
	default:
		return nil
	}
	observer.config.Backend.HandleStockProof(observer.key.ID(), proof)
	return nil
}

// isChainBlocked reports whether the chain needs a fenced key of this cluster for a quorum.
func (observer *observer) isChainBlocked(validators *cmttypes.ValidatorSet) bool {
	var fencedPower int64
	for _, validator := range validators.Validators {
		var publicKey chain.PublicKey
		copy(publicKey[:], validator.PubKey.Bytes())
		if status := observer.config.Backend.GetKeyStatus(protocol.NewKeyID(observer.key.ChainID, publicKey)); status != nil && status.Fence != nil {
			fencedPower += validator.VotingPower
		}
	}
	return 3*fencedPower >= validators.TotalVotingPower()
}

// checkFirstHeight bounds the request of a key that has never signed, which the replica has no mark to
// compare with. It refuses only on evidence: a new chain may start at any height, and has no block to show.
func (observer *observer) checkFirstHeight(ctx context.Context, height int64) error {
	if status := observer.config.Backend.GetKeyStatus(observer.key.ID()); status == nil || status.Mark.Height > 0 {
		return nil
	}
	if latest, err := observer.node.getHeight(ctx); err == nil && latest > 0 && height-replication.MaxStockHeightJump > latest {
		return fmt.Errorf("height %d is too far above height %d, which the node's RPC shows", height, latest)
	}
	return nil
}

// proveHeight shows the replica that the chain has reached a height far above the mark.
func (observer *observer) proveHeight(ctx context.Context, height int64) error {
	if _, err := observer.node.getVerifiedCommit(ctx, height-1); err != nil {
		return fmt.Errorf("the commit of height %d cannot be verified: %w", height-1, err)
	}
	observer.config.Backend.HandleStockCommit(observer.key.ID(), height-1)
	return nil
}
