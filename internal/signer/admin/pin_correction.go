package admin

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/registry"
)

// A vote names its chain ID and not its genesis, so two chains with one ID share their slots. A pinned genesis hash is
// therefore permanent. The exception is a correction before the first block. It needs records that would show a block,
// and also the operator's statement, because no record shows what a copy of a key has signed in another cluster.

// chainRecords is what a cluster knows about the use of one chain ID.
type chainRecords struct {
	contents *registry.Registry
	chainID  string
	// keys are the native keys of the chain. statuses is nil if the replicas are stopped.
	keys                []registry.Key
	statuses            map[protocol.KeyID][]*protocol.KeyStatus
	hasRecordedRecovery bool
}

// mayShowBlock also counts a precommit for block 1, which may have completed its commit.
func mayShowBlock(status *protocol.KeyStatus) bool { return mayShowBlockFrom(1, status) }

// mayShowBlockFrom is for a chain that may start at firstHeight. A replica takes any mark above 1 for a block.
func mayShowBlockFrom(firstHeight int64, status *protocol.KeyStatus) bool {
	return status.ShownHeight > firstHeight || status.HighWaterMark.Height > 1 || status.Lock.Height > 0
}

func (r chainRecords) matchesMajority(key registry.Key, matches func(*protocol.KeyStatus) bool) bool {
	matchCount := 0
	for _, status := range r.statuses[key.ID()] {
		if matches(status) {
			matchCount++
		}
	}
	return protocol.IsMajority(matchCount, len(r.contents.Cluster.Members))
}

// checkNoBlock returns nil only if the records prove that the pinned genesis has had no block with these keys. A trust
// root does not say whether it is at its chain's first height, so the new genesis's initialHeight must reach it.
func (r chainRecords) checkNoBlock(initialHeight int64) error {
	height := max(1, r.contents.TrustRoots[r.chainID].Height)
	if height > max(1, initialHeight) {
		return fmt.Errorf("the trust root is at height %d, above the file's initial height, and may show a block", height)
	}
	showsBlock := func(status *protocol.KeyStatus) bool { return mayShowBlockFrom(height, status) }
	for id, key := range r.contents.Keys {
		switch {
		case key.ChainID != r.chainID || key.Stock:
		case r.contents.Marks[id].IsAboveFirstHeight() || slices.ContainsFunc(r.statuses[id], showsBlock):
			return fmt.Errorf("the record of key %q shows a block, or a precommit for one", key.Name)
		case r.contents.Marks[id].LastReset != registry.Reset{} && r.contents.Marks[id].HighWaterMark.Height > 0:
			return fmt.Errorf("release 0.3.0 changed the genesis of key %q, which may have lost a lock", key.Name)
		case key.Removed:
			return fmt.Errorf("key %q was removed, and may have signed", key.Name)
		}
	}
	for _, key := range r.keys {
		// The other replicas may have missed a recovery to this cluster.
		wasRecovered := func(status *protocol.KeyStatus) bool { return status.HasUnknownForeignHeight }
		if r.hasRecordedRecovery || slices.ContainsFunc(r.statuses[key.ID()], wasRecovered) {
			return fmt.Errorf("after `signer recover`, another cluster may have signed with key %q", key.Name)
		}
		if !r.matchesMajority(key, func(status *protocol.KeyStatus) bool { return status.HasFinalMark }) {
			return fmt.Errorf("no majority of the replicas has a complete, unrestored record of key %q", key.Name)
		}
	}
	return nil
}

// checkNoLaterRound fails if a key has left round 0. Its slots stay closed, and the corrected chain could not reach the
// next one: it starts in round 0, and a halt proof counts no attester whose mark is above the proven round.
func (r chainRecords) checkNoLaterRound() error {
	for _, key := range r.keys {
		for _, status := range r.statuses[key.ID()] {
			if status.HighWaterMark.Round > 0 {
				return fmt.Errorf("key %q has reached %v, and a corrected chain would never leave round 0",
					key.Name, status.HighWaterMark)
			}
		}
	}
	return nil
}

// checkCorrection returns nil if genesisHash may replace the one in the registry.
func (r chainRecords) checkCorrection(genesisHash chain.Hash, options PinOptions) error {
	var err error
	switch blockErr := cmp.Or(r.checkNoBlock(options.InitialHeight), r.checkNoLaterRound()); {
	case r.statuses == nil:
		err = errors.New("only running replicas can show that the pinned genesis has had no block: start them, and " +
			"repeat the command")
	case blockErr != nil:
		err = fmt.Errorf("the pin is permanent, because %w: relaunch under a new chain ID with `haltsafe key reuse`",
			blockErr)
	case !options.WasNeverLaunched:
		err = errors.New("if the pinned genesis has never had a block on any node, repeat with --never-launched; " +
			"a false statement allows double signatures")
	default:
		return nil
	}
	return fmt.Errorf("the file has genesis hash %v, but chain %q is pinned to %v, so nothing was changed\n%w",
		genesisHash, r.chainID, r.contents.TrustRoots[r.chainID].GenesisHash, err)
}

// isRetainedGenesis reports whether a majority has refused the registry's pin, and retains genesisHash. A log can be
// older than the first pin, and a key can precommit while a correction is in transit.
func (r chainRecords) isRetainedGenesis(genesisHash chain.Hash) bool {
	isRetained := false
	for _, key := range r.keys {
		if slices.ContainsFunc(r.statuses[key.ID()], func(status *protocol.KeyStatus) bool {
			return status.GenesisHash != genesisHash && status.ProvenHeight > 1
		}) {
			return false
		}
		isRetained = isRetained || r.matchesMajority(key, func(status *protocol.KeyStatus) bool {
			// A replica whose keys name several genesis hashes reports none, and accepts only one of those.
			return (status.GenesisHash == genesisHash || status.GenesisHash.IsZero()) && mayShowBlock(status)
		})
	}
	return isRetained && !r.contents.TrustRoots[r.chainID].AllowsReset
}

// checkReplicasAccept returns an error if a running replica would refuse a pin of genesisHash.
func (r chainRecords) checkReplicasAccept(genesisHash chain.Hash) error {
	for _, key := range r.keys {
		for _, status := range r.statuses[key.ID()] {
			if mayShowBlock(status) && !status.GenesisHash.IsZero() && status.GenesisHash != genesisHash {
				return fmt.Errorf("the file has genesis hash %v, but key %q has been used for %v, so nothing was changed\n"+
					"pin that genesis file, or relaunch under a new chain ID with `haltsafe key reuse`",
					genesisHash, key.Name, status.GenesisHash)
			}
		}
	}
	return nil
}

// checkResetIsComplete returns nil if a majority has followed an unconfirmed pin, so that its marks are final.
func (r chainRecords) checkResetIsComplete(genesisHash chain.Hash) error {
	hasFollowed := func(status *protocol.KeyStatus) bool { return status.GenesisHash == genesisHash }
	for _, key := range r.keys {
		if !r.matchesMajority(key, hasFollowed) {
			return fmt.Errorf("an earlier release may have changed the genesis of key %q, and no running majority shows "+
				"that it has followed, so nothing was changed: start the replicas, and repeat the command", key.Name)
		}
	}
	return nil
}
