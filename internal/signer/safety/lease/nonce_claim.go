package lease

import (
	"crypto/subtle"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
)

// A nonce claim shortens the election. It is a precommit with the same sign bytes for every copy, which each epoch
// signs with its own ed25519 nonce. A commit holds one signature for each key, and so selects one epoch.
//
// A forgotten copy on an earlier release must sign nothing in that slot. Releases 0.3.0 and 0.4.0 sign no odd height
// after Length commits without any precommit of the key. Release 0.2.0 signs one only after its claim at the height
// before, which needs one more such commit. So a nonce claim is at an odd height, exactly nonceClaimDistance above the
// key's last precommit. A copy that has missed that height casts election votes until a commit has one at an odd
// height, and then waits for the next. spec/nonceclaim.pml models the rules.
const (
	nonceClaimDistance = Length + 2
	// nonceClaimNanosecond is the fraction of a second that marks a nonce claim's timestamp. It differs from that of an
	// election vote, which releases 0.3.0 and 0.4.0 count as an absence.
	nonceClaimNanosecond = electionNanosecond + 1
	// NonceClaimLength is about the most blocks after which a key that has lost its tag has a lease by a nonce claim.
	NonceClaimLength = 42
)

// ClaimSigner signs signBytes with a nonce that depends on salt.
type ClaimSigner func(salt uint64, signBytes []byte) chain.Signature

// IsNonceClaimTimestamp reports whether timestamp has the marker of a nonce claim.
func IsNonceClaimTimestamp(timestamp int64) bool {
	return timestamp%int64(time.Second) == nonceClaimNanosecond
}

// GetClaimSalt returns the epoch's salt for the ClaimSigner. Like the tag, it is never stored.
func (h *Holder) GetClaimSalt() uint64 { return uint64(h.getTagEpoch()) }

// canShortenElection requires that every peer, even a stopped one, has been heard on release 0.5.0. One on 0.4.0 would
// stop the key for a nonce claim, and take its winner for the incumbent.
func (h *Holder) canShortenElection() bool {
	for index, message := range h.peers[:h.replica.Count] {
		if index != h.replica.Index && !message.KnowsNonceClaims {
			return false
		}
	}
	return true
}

// isNonceClaimHeight needs the Length commits before height-1 in Absent. A peer on 0.4.0 supplies votes without
// LastPrecommit.
func (t Terms) isNonceClaimHeight(votes []ElectionCommit, height int64) bool {
	return height%2 == 1 && t.LastPrecommit.Height == height-nonceClaimDistance && !hasRecentVote(votes, height)
}

// preparesNonceClaim reports whether an election vote at height is the first, or the one at an odd height after it.
func preparesNonceClaim(votes []ElectionCommit, height int64) bool {
	return !hasRecentVote(votes, height) || height%2 == 1 && votes[0].Height%2 == 0
}

// lacksOddVotes reports whether the last two election votes are at even heights. A rotation of proposers may omit the
// key from every commit of an odd height, and only a whole election can then end.
func lacksOddVotes(votes []ElectionCommit) bool {
	return votes[1].Height > 0 && votes[0].Height%2 == 0 && votes[1].Height%2 == 0
}

// readNonceClaim returns the lease that the epoch's nonce claim in the second of three consecutive commits gives. The
// other two must have at most an election vote: a copy that did not know the claim may have a lease from either.
func (h *Holder) readNonceClaim(key chain.PublicKey, commits [3]Commit) Terms {
	terms, height := Terms{Stop: h.terms.Stop}, commits[1].Height
	if commits[0].Precommits[key].isAbsence() && commits[2].Precommits[key].isAbsence() && height > terms.Stop.Height &&
		h.isOwnNonceClaim(commits[1].Precommits[key]) {
		terms.TaggedHeight, terms.Held = height, Range{height + 3, height + Length}
	}
	return terms
}

// isOwnNonceClaim computes the signature again. One from the log would also match in every restored copy.
func (h *Holder) isOwnNonceClaim(precommit Precommit) bool {
	if precommit.Claim == nil || h.replica.SignClaim == nil {
		return false
	}
	signature := h.replica.SignClaim(h.GetClaimSalt(), precommit.Claim.SignBytes)
	return subtle.ConstantTimeCompare(signature[:], precommit.Claim.Signature[:]) == 1
}
