package replication

import (
	"cmp"
	"encoding/json"
	"fmt"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/proof"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

const (
	// rootRefreshHeights is the age at which a trust root is renewed although its validator set has not changed.
	rootRefreshHeights = 1024
	// A root is also renewed once it has used up 1/rootRefreshDivisor of the evidence period.
	rootRefreshDivisor = 16
	// rootEventInterval separates the events for one chain's trust root, each of which rewrites the configuration.
	rootEventInterval = time.Minute
)

// trustState is a chain's trust root.
type trustState struct {
	root proof.TrustRoot
	// rootValidators is the hash of the root's validator set, or zero if this process has not derived the root.
	rootValidators   chain.Hash
	nextRootEvent    time.Duration
	isRootUnreported bool
	// refusedGenesisHash is that of the configured root if this process has refused it, or zero.
	refusedGenesisHash chain.Hash
	// isGenesisAmbiguous means that the keys of a log without a root name several genesis hashes, and no pin has chosen.
	isGenesisAmbiguous bool
}

// GetTrustRoots returns, by chain ID, the roots from which a replica without a log could continue.
func (r *Replica) GetTrustRoots() map[string]proof.TrustRoot {
	roots := map[string]proof.TrustRoot{}
	for id, state := range r.chains {
		if !state.root.GenesisHash.IsZero() {
			roots[id] = state.root
		}
	}
	return roots
}

// RaiseTrustRoot adopts an administrator's root if the chain has none, or a lower one with the same genesis hash.
func (r *Replica) RaiseTrustRoot(chainID string, root proof.TrustRoot) {
	r.raiseTrustRoot(r.getChain(chainID), root)
}

// IsTrustRootRefused reports whether Config.ProtectedKeys has excluded the configured root of chainID, or any root
// until the next start. This process then keeps the chain's state as the log has it, and verifies no height.
func (r *Replica) IsTrustRootRefused(chainID string) bool {
	state := r.chains[chainID]
	return state != nil && (state.isRootRefused() || state.isGenesisAmbiguous)
}

func (s *trustState) isRootRefused() bool { return !s.refusedGenesisHash.IsZero() }

// findProtectedGenesis returns the genesis hash whose protected keys a pin of pinnedHash would relaunch, or zero.
func (r *Replica) findProtectedGenesis(state *chainState, pinnedHash chain.Hash) (protectedHash chain.Hash) {
	for _, protected := range r.config.ProtectedKeys {
		if protected.ChainID != state.id {
			continue
		}
		if key := r.records[protected.ID()]; key != nil && state.mayHaveBlock(key) {
			// A log of format version 1 has no root, and its keys may name several genesis hashes.
			loggedHash := cmp.Or(state.root.GenesisHash, key.GetGenesisHash())
			if loggedHash == pinnedHash {
				return chain.Hash{}
			}
			protectedHash = cmp.Or(protectedHash, loggedHash)
		}
	}
	return protectedHash
}

// mayHaveBlock also counts a precommit of key for block 1, which may have completed its commit.
func (s *chainState) mayHaveBlock(key *keyState) bool {
	record := key.GetProtectionState()
	return record.HighWaterMark.Height > 1 || record.Lock.Height > 0 || s.certificates[protocol.KindCommit].Height > 0
}

// markAmbiguousChains keeps AddKey from binding a chain to the genesis of one key, which would relaunch the others.
func (r *Replica) markAmbiguousChains() {
	hashes := map[string]chain.Hash{}
	for _, protected := range r.config.ProtectedKeys {
		if key := r.records[protected.ID()]; key != nil && !key.getUsedGenesisHash().IsZero() {
			state, hash := r.getChain(protected.ChainID), key.getUsedGenesisHash()
			hashes[state.id] = cmp.Or(hashes[state.id], hash)
			state.isGenesisAmbiguous = state.isGenesisAmbiguous || state.root.GenesisHash.IsZero() && hashes[state.id] != hash
		}
	}
}

// getUsedGenesisHash returns zero for a key with an empty record.
func (k *keyState) getUsedGenesisHash() chain.Hash {
	if k.GetProtectionState() == (protocol.ProtectionState{}) {
		return chain.Hash{}
	}
	return k.GetGenesisHash()
}

// loadTrustRoots combines the roots of the log with the configured ones. A configured root with another genesis hash
// replaces the chain's state, unless it is refused.
func (r *Replica) loadTrustRoots() {
	r.markAmbiguousChains()
	for id, pinned := range r.config.TrustRoots {
		logged := r.getChain(id)
		if protectedHash := r.findProtectedGenesis(logged, pinned.GenesisHash); !protectedHash.IsZero() {
			logged.refusedGenesisHash = pinned.GenesisHash
			if !logged.isGenesisAmbiguous {
				logged.root.GenesisHash = protectedHash
			}
			continue
		}
		logged.isGenesisAmbiguous = false
		if hash := logged.root.GenesisHash; !hash.IsZero() && hash != pinned.GenesisHash {
			delete(r.chains, id)
		}
		if state := r.getChain(id); pinned.Height >= state.root.Height {
			state.root = pinned
		}
	}
	for _, state := range r.chains {
		state.BindGenesis(state.root.GenesisHash)
		if !state.isRootRefused() {
			state.verifier.setRoot(state.root)
		}
	}
}

func (r *Replica) advanceTrustRoot(state *chainState, height *proof.Height) {
	hash := height.Validators().Hash()
	if hash != state.rootValidators || isRootOld(&state.root, height) {
		state.rootValidators = hash
		r.raiseTrustRoot(state, height.TrustRoot())
	}
	r.reportTrustRoot(state)
}

// isRootOld reports whether root is due for renewal at height. After a halt, it is so after a single block.
func isRootOld(root *proof.TrustRoot, height *proof.Height) bool {
	commit, period := height.Commit(), height.Params().GetEvidencePeriod()
	return height.Number() >= root.Height+rootRefreshHeights ||
		commit != nil && time.Unix(0, root.Expiry).Sub(commit.Block.Timestamp()) < period-period/rootRefreshDivisor
}

// raiseTrustRoot adopts the chain's pinned root, or a later one that this replica or a peer has derived from it.
func (r *Replica) raiseTrustRoot(state *chainState, root proof.TrustRoot) {
	isFirst := state.root.GenesisHash.IsZero()
	if r.IsTrustRootRefused(state.id) || state.IsForeign(root.GenesisHash) ||
		!isFirst && root.Height <= state.root.Height {
		return
	}
	state.BindGenesis(root.GenesisHash)
	if state.root.Height == 0 && root.Height > 0 {
		for _, key := range r.activeKeys {
			if key.chain == state {
				r.setTrustError(key, nil)
				key.publishView()
			}
		}
	}
	state.root = root
	state.verifier.setRoot(root)
	r.pending.addTrustRoot(state)
	state.isRootUnreported = true
	r.reportTrustRoot(state)
}

// reportTrustRoot emits the event of the last raise, once rootEventInterval allows it.
func (r *Replica) reportTrustRoot(state *chainState) {
	switch root := &state.root; {
	case !state.isRootUnreported:
	case r.now < state.nextRootEvent:
		r.nextRootReport = getEarliest(r.nextRootReport, state.nextRootEvent)
	default:
		state.isRootUnreported = false
		if root.Height > 0 {
			state.nextRootEvent = r.now + rootEventInterval
		}
		detail := fmt.Sprintf("chain %s has genesis hash %v and trusted height %d", state.id, root.GenesisHash, root.Height)
		r.output.Events = append(r.output.Events, Event{Kind: EventTrustRoot, Detail: detail})
	}
}

// shareTrustRoots keeps the root of a peer recent, although a witness or an idle key holder sees few heights.
func (r *Replica) shareTrustRoots(peer *peer) {
	for _, id := range sortKeys(r.chains) {
		state := r.chains[id]
		if known := peer.getKnown(state); known.rootHeight < state.root.Height {
			known.rootHeight = state.root.Height
			control := r.getControl(peer)
			control.TrustRoots = append(
				control.TrustRoots,
				protocol.ChainTrustRoot{ChainID: id, Root: protocol.EncodeJSON(state.root)},
			)
			// After a power loss, the nodes may need the commit in order to reach the root's height again.
			if state.root.Height > 1 {
				r.sendCertificates(peer, state)
			}
		}
	}
}

func (r *Replica) handlePeerTrustRoot(shared protocol.ChainTrustRoot) {
	var root proof.TrustRoot
	if json.Unmarshal(shared.Root, &root) == nil {
		r.raiseTrustRoot(r.getChain(shared.ChainID), root)
	}
}
