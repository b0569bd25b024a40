package protocol

import (
	"fmt"

	"github.com/haltsafe/haltsafe/internal/chain"
)

// SignRequest asks for one signature, with the certificates that justify it.
type SignRequest struct {
	Message chain.Message
	// ProofOfLockRound is, for a prevote, the round of a polka for its block, or -1.
	ProofOfLockRound int32
	// LastCommit is the commit of the previous height.
	LastCommit *chain.VoteGroup
	// RoundCertificate opened the message's round. It is empty in round 0.
	RoundCertificate chain.Certificate
	// Polka is the polka of a non-nil precommit, the commit for a late one, or a prevote's proof of lock.
	Polka *chain.VoteGroup
}

// Outcome is the answer to a request.
type Outcome uint8

// A session reports the outcomes up to OutcomeExpired. It handles the others itself.
const (
	// OutcomeSigned carries the slot's signature. The message differs from the request if another node won the slot.
	OutcomeSigned Outcome = iota + 1
	// OutcomeLocked refuses a prevote under the lock rule, and carries the lock.
	OutcomeLocked
	// OutcomeNilOnly refuses a non-nil prevote of a key that may have lost its lock.
	OutcomeNilOnly
	// OutcomeFencedRound refuses everything but a skip in this round.
	OutcomeFencedRound
	// OutcomeClosed means that the slot is at or below the mark, or that replicas hold different messages for it.
	OutcomeClosed
	// OutcomeRefused means that the request is invalid.
	OutcomeRefused
	// OutcomeExpired means that no replica answered before the chain moved on.
	OutcomeExpired
	// OutcomeFenced means that the replica cannot accept under the named claim yet.
	OutcomeFenced
	// OutcomeContested means that a replica did not accept the message. A signature may still follow.
	OutcomeContested
	// OutcomeNeedsCertificates asks for the certificates that the request names.
	OutcomeNeedsCertificates
	// OutcomeExtended carries the signature of a vote extension, and none of a vote.
	OutcomeExtended
)

var outcomeNames = []string{
	"none", "signed", "locked", "nil_only", "burned", "closed", "refused", "expired",
	"fenced", "contested", "needs_certificates", "extended",
}

func (o Outcome) String() string {
	if int(o) >= len(outcomeNames) {
		return fmt.Sprintf("outcome %d", uint8(o))
	}
	return outcomeNames[o]
}

// SignResult answers a SignRequest. An OutcomeSigned can follow an earlier refusal of the same request.
type SignResult struct {
	Requested chain.Message
	Outcome   Outcome
	// Signed is set with OutcomeSigned.
	Signed chain.SignedMessage
	// Lock is set with OutcomeLocked.
	Lock Lock
	// Reason describes a refusal.
	Reason string
	// PrimarySilent is set with OutcomeSigned if no primary has asked for this or the previous height.
	PrimarySilent bool
}

// SignedExtension is the vote extension of Key for the precommit at Position.
type SignedExtension struct {
	Key chain.PublicKey
	chain.Position
	chain.Extension
}

// Record is what a node reads back from its signer. The certificates are the highest of the whole
// cluster, so they can belong to any height; each has been verified if its height is the view's
// (or the previous one, for a commit), and is left out otherwise.
type Record struct {
	ProtectionState
	// SkippedWindow, unless it is zero, has rounds in which the key signs only skips.
	SkippedWindow Window
	// Issued holds the key's latest signatures, in ascending position.
	Issued []chain.SignedMessage
	// Commit is the commit of the view's height or of the previous one.
	Commit *chain.VoteGroup
	// RoundCertificate opened the highest round that the cluster has signed in.
	RoundCertificate chain.Certificate
	// Polka is at or above the round of the lock.
	Polka *chain.VoteGroup
}
