package safety

import (
	"crypto/sha256"
	"slices"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

// A handover relies on attesters that remember its pending claim, also after a live migration of their own. So:
//
//  1. A replica signs the claim of its key's migration only once the target holds its pending claims.
//  2. From then on it counts as storing no claim, until the target attests beside it.
//
// A claim admits a replica with a new or restored log, whose predecessor may have stored a claim with either peer. So:
//
//  3. Until it has the pending claims of both, it attests at best as restored, and signs no migration.

// CarriedClaims are the pending claims of migrations, which the target of a live migration must take over.
type CarriedClaims struct {
	Claims []protocol.PendingClaim
	// Digest is zero if there are none.
	Digest chain.Hash
}

// GetCarriedClaims returns a value that the caller must not change.
func (s *AttesterState) GetCarriedClaims() *CarriedClaims {
	if s.carried == nil {
		s.carried = &CarriedClaims{Claims: slices.DeleteFunc(s.Export().Pending, isFirstClaim)}
		if len(s.carried.Claims) > 0 {
			s.carried.Digest = sha256.Sum256(protocol.EncodeJSON(s.carried.Claims))
		}
	}
	return s.carried
}

func isFirstClaim(claim protocol.PendingClaim) bool { return claim.Sequence == 0 }

// isLeaving reports whether the replica has signed away the key with a claim above attestedSequence.
func (k *KeyState) isLeaving(attestedSequence uint64) bool {
	claim := k.migration.Claim
	return claim.GetSequence() > attestedSequence && !k.mayReceive(claim) && k.migration.Handover == nil
}

// hasStayingMajority reports whether a claim is on a majority that must carry it to any later custodian of the key.
func (k *KeyState) hasStayingMajority(replies []protocol.RecordReply, hasClaim func(protocol.RecordReply) bool) bool {
	count := 0
	for _, reply := range replies {
		// A replica that the claims do not admit has no part in signing the key away.
		isCustodian := max(reply.Groups[0].State, reply.Groups[1].State) > protocol.StateNone
		if isCustodian && !reply.IsLeaving && hasClaim(reply) {
			count++
		}
	}
	return protocol.IsMajority(count, k.process.Count)
}

// AwaitsPendingClaims reports whether a peer may hold pending claims that this replica's log has lost.
func (k *KeyState) AwaitsPendingClaims() bool { return k.awaitedPeers != 0 }

// PendingClaimsReceived says that the chain's AttesterState has stored all pending claims of the peer at Index.
type PendingClaimsReceived struct{ Index int }

func (e PendingClaimsReceived) apply(k *KeyState) error {
	if remaining := k.awaitedPeers &^ (1 << e.Index); remaining != k.awaitedPeers {
		k.awaitedPeers = remaining
		k.save()
	}
	return nil
}
