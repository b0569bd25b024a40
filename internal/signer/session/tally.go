package session

import (
	"fmt"
	"slices"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

// attested is an attestation with its author.
type attested struct {
	*protocol.Attestation
	// attesterIndex is the result of findAttester. indexes are the author's in the two sets, or -1.
	attesterIndex int
	indexes       [2]int
	isVerified    bool
}

func (session *Session) newAttested(attestation *protocol.Attestation, attesterIndex int) *attested {
	state, result := session.view.State, &attested{Attestation: attestation, attesterIndex: attesterIndex}
	author, _ := session.getAttester(attesterIndex)
	for offset, validators := range []*chain.ValidatorSet{state.Validators, state.NextValidators} {
		index, found := validators.IndexOf(author.Address)
		if result.indexes[offset] = index; !found {
			result.indexes[offset] = -1
		}
	}
	return result
}

func (session *Session) getSignatureCheck(attestation *attested) chain.SignatureCheck {
	author, _ := session.getAttester(attestation.attesterIndex)
	signBytes := attestation.SignBytes(session.config.ChainID, session.view.State.GenesisHash)
	return chain.SignatureCheck{Key: author.PublicKey, SignBytes: signBytes, Signature: attestation.Signature}
}

// powers is the voting power of the counted attestations in one validator set, by least state.
type powers struct {
	validators                *chain.ValidatorSet
	total, intact, continuous int64
}

// tally has the powers in the sets of the current and the next height. The first shows that the chain
// has not left the next round, and the second that it has not left round 0 of the next height.
type tally [2]powers

// countAttestations sums the attestations for which counts is true, each author once per set.
func countAttestations(state *chain.State, attestations []*attested, counts func(*protocol.Attestation) bool) tally {
	var result tally
	for offset, validators := range []*chain.ValidatorSet{state.Validators, state.NextValidators} {
		var signers [protocol.StateContinuous + 1]chain.Bitmap
		for _, attestation := range attestations {
			if index := attestation.indexes[offset]; index >= 0 && counts(attestation.Attestation) {
				for least := range attestation.States[offset] + 1 {
					signers[least].Set(index)
				}
			}
		}
		result[offset] = powers{
			validators: validators, total: validators.SumPower(signers[protocol.StateRestored]),
			intact: validators.SumPower(signers[protocol.StateIntact]), continuous: validators.SumPower(signers[protocol.StateContinuous]),
		}
	}
	return result
}

func (tally tally) holdsInBothSets(holds func(powers) bool) bool {
	return holds(tally[0]) && holds(tally[1])
}

func (tally tally) hasQuorum() bool {
	return tally.holdsInBothSets(func(set powers) bool { return set.validators.HasQuorum(set.total) })
}

// hasContinuousThird is the normal threshold: every quorum contains a signer that has forgotten nothing.
func (tally tally) hasContinuousThird() bool {
	return tally.hasQuorum() && tally.holdsInBothSets(func(set powers) bool { return set.validators.ExceedsOneThird(set.continuous) })
}

// hasIntactQuorum is the threshold for genesis and for a power loss everywhere. An intact signer may
// have been rolled back unnoticed, so a third would not do.
func (tally tally) hasIntactQuorum() bool {
	return tally.holdsInBothSets(func(set powers) bool { return set.validators.HasQuorum(set.intact) })
}

func (tally tally) meetsEitherThreshold() bool {
	return tally.hasContinuousThird() || tally.hasIntactQuorum()
}

// isUnanimous means that nobody is left who could report a higher mark.
func (tally tally) isUnanimous() bool {
	return tally.holdsInBothSets(func(set powers) bool { return set.total == set.validators.TotalPower() })
}

func (tally tally) String() string {
	current, next := tally[0].String(), tally[1].String()
	if current == next {
		return "attestations hold " + current
	}
	return fmt.Sprintf("attestations hold %s; at the next height %s", current, next)
}

func (set powers) String() string {
	percent := func(power int64) float64 { return 100 * float64(power) / float64(set.validators.TotalPower()) }
	return fmt.Sprintf("%.1f%% of the power, %.1f%% intact or continuous and %.1f%% continuous", percent(set.total), percent(set.intact), percent(set.continuous))
}

// findPending returns the attester's uncommitted claims with sequence for validator.
func findPending(attestation *protocol.Attestation, validator chain.Address, sequence uint64) []protocol.PendingClaim {
	return slices.DeleteFunc(slices.Clone(attestation.Pending), func(claim protocol.PendingClaim) bool {
		return claim.Validator != validator || claim.Sequence != sequence
	})
}
