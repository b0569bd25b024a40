package replication

import (
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/safety"
)

// sendPendingClaims gives peer all pending migration claims. A replica that a claim admits, after a replacement or a
// growth, gets no peer proof, and a majority of such replicas would otherwise attest for a retired source.
func (r *Replica) sendPendingClaims(peer *peer) {
	byChain := map[string]protocol.ChainPendingClaims{}
	for id, state := range r.chains {
		if claims := state.GetCarriedClaims().Claims; len(claims) > 0 {
			byChain[id] = protocol.ChainPendingClaims{GenesisHash: state.GetGenesisHash(), Claims: claims}
		}
	}
	r.getControl(peer).PendingClaims = byChain
}

// storePendingClaims treats a peer's claims as a delayed challenge, so a request that came first here contests them.
func (r *Replica) storePendingClaims(peer *peer, byChain map[string]protocol.ChainPendingClaims) {
	for _, id := range sortKeys(byChain) {
		if state := r.getChain(id); !state.IsForeign(byChain[id].GenesisHash) {
			state.StoreChallenge(protocol.AttesterRecord{Pending: byChain[id].Claims})
			r.saveAttesterState(state)
		}
	}
	peer.hasSentPendingClaims = true
	for _, key := range r.activeKeys {
		r.noteReceivedPendingClaims(key)
	}
}

func (r *Replica) noteReceivedPendingClaims(key *keyState) {
	for _, peer := range r.peers {
		if peer.hasSentPendingClaims && key.AwaitsPendingClaims() {
			r.mustApply(key, safety.PendingClaimsReceived{Index: peer.index})
		}
	}
}
