package replication

import "github.com/haltsafe/haltsafe/internal/signer/protocol"

// sendPendingClaims gives peer the chain's pending migration claims. A replica that a claim admits, after a replacement
// or a growth, gets no peer proof, and a majority of such replicas would otherwise attest for a retired source.
func (r *Replica) sendPendingClaims(peer *peer, state *chainState) {
	claims := state.GetCarriedClaims().Claims
	if len(claims) == 0 {
		return
	}
	control := r.getControl(peer)
	if control.PendingClaims == nil {
		control.PendingClaims = map[string]protocol.ChainPendingClaims{}
	}
	control.PendingClaims[state.id] = protocol.ChainPendingClaims{GenesisHash: state.GetGenesisHash(), Claims: claims}
}

// storePendingClaims treats a peer's claims as a delayed challenge, so a request that came first here contests them.
func (r *Replica) storePendingClaims(state *chainState, pending protocol.ChainPendingClaims) {
	if !state.IsForeign(pending.GenesisHash) {
		state.StoreChallenge(protocol.AttesterRecord{Pending: pending.Claims})
		r.saveAttesterState(state)
	}
}
