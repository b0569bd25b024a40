package proof_test

import (
	"math"
	"slices"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/proof"
	"github.com/haltsafe/haltsafe/internal/signer/proof/proofenc"
	"github.com/haltsafe/haltsafe/internal/signer/proof/proofpb"
	"github.com/haltsafe/haltsafe/internal/signer/proof/prooftest"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

var noCertificate protocol.Certificate

// haltedChain is at height 3. Every validator has a claim for its own cluster, and the first one requests a proof.
type haltedChain struct {
	*prooftest.Chain
	height    *proof.Height
	requester proof.Requester
	challenge *proofpb.Challenge
}

// newHaltedChain lets editClaim, which may be nil, change each claim. updates apply to the set of height 4.
func newHaltedChain(
	t testing.TB, powers []int64, editClaim func(int, *chain.Claim), updates ...chain.Validator,
) *haltedChain {
	c := newChain(powers...)
	var claims []*chain.Claim
	for index := range powers {
		claims = append(claims, newClaim(c, index, string(rune('a'+index)), 3))
		if editClaim != nil {
			editClaim(index, claims[index])
		}
	}
	c.CommitBlock(claims)
	c.CommitBlock(nil, updates...)
	requester := proof.Requester{
		Validator: claims[0].Validator, ClusterID: claims[0].ClusterID, Identity: claims[0].Members[0].Identity,
		Nonce: 7,
	}
	return &haltedChain{c, verifyLatest(t, c), requester, prooftest.NewChallenge(requester)}
}

func newChainOfFour(t testing.TB) *haltedChain { return newHaltedChain(t, []int64{1, 1, 1, 1}, nil) }

func (c *haltedChain) newAttestation(state protocol.KeyState, round int32) protocol.Attestation {
	return prooftest.NewAttestation(state, chain.Position{
		Height: c.GetHeight(), Round: round, Step: chain.StepPrecommit,
	})
}

func (c *haltedChain) attest(state protocol.KeyState, round int32, indexes ...int) []proof.Entry {
	return c.Attest(c.challenge, c.newAttestation(state, round), indexes...)
}

func (c *haltedChain) verifyHalt(opening protocol.Certificate, entries ...[]proof.Entry) (*proof.Halt, error) {
	return proof.VerifyHalt(c.height, c.requester, c.EncodeEvidence(slices.Concat(entries...), opening))
}

func (c *haltedChain) sign(key chain.PublicKey, signBytes []byte) chain.Signature {
	return chain.Signature(ed25519.Sign(c.Keys[key], signBytes))
}

func TestHaltProofHasHighestProvenRound(t *testing.T) {
	c := newChainOfFour(t)
	below := c.Attest(c.challenge, prooftest.NewAttestation(continuous, chain.Position{Height: 2, Round: 4}), 2)
	entries := slices.Concat(c.attest(continuous, 2, 0), c.attest(continuous, 1, 1), below,
		c.attest(continuous, 900, 3))
	halt, err := c.verifyHalt(c.OpenRound(5), entries)
	require.NoError(t, err)
	opening := halt.Get().RoundOpening
	require.Equal(t, proof.HaltContent{Height: 3, Round: 2, Sequences: [2]uint64{1, 1}, RoundOpening: opening}, halt.Get())
	require.Equal(t, c.OpenRound(5), opening.Stored())

	_, err = c.verifyHalt(c.OpenRound(1), entries)
	require.ErrorIs(t, err, proof.ErrInsufficient)
	forged := c.OpenRound(1)
	forged.Round = 5
	_, err = c.verifyHalt(forged, entries)
	require.Error(t, err)
	_, err = c.verifyHalt(c.OpenRound(math.MaxInt32), c.attest(continuous, math.MaxInt32))
	require.Error(t, err, "the round after the proof's must not overflow")
}

func TestHaltProofWithoutContinuousHalfNeedsGrace(t *testing.T) {
	c := newChainOfFour(t)
	halt, err := c.verifyHalt(noCertificate, c.attest(intact, 0, 0, 1, 2))
	require.NoError(t, err)
	require.Equal(t, proof.SufficientAfterGrace, proof.NewAttesterSet(c.State).JudgeHalt(c.attest(intact, 0, 0, 1, 2)))
	require.Nil(t, halt.Get().RoundOpening)
}

func TestForgedHaltProofIsRefused(t *testing.T) {
	c := newChainOfFour(t)
	attestRequest := func(edit func(*proof.Requester)) []proof.Entry {
		other := c.requester
		edit(&other)
		return c.Attest(prooftest.NewChallenge(other), c.newAttestation(continuous, 0))
	}
	raised, blocked := c.attest(restored, 0), c.newAttestation(continuous, 0)
	for _, entry := range raised {
		entry.States = [2]protocol.KeyState{continuous, continuous}
	}
	blocked.Pending = []protocol.PendingClaim{
		{Validator: c.requester.Validator.Address(), Sequence: 2, Target: newHash("x")},
	}
	outside := c.attest(continuous, 0, 0, 1, 2)
	outside[2].AttesterIndex = 8
	for name, entries := range map[string][]proof.Entry{
		"other nonce":     attestRequest(func(r *proof.Requester) { r.Nonce++ }),
		"other identity":  attestRequest(func(r *proof.Requester) { r.Identity = newHash("x") }),
		"other validator": attestRequest(func(r *proof.Requester) { r.Validator[0]++ }),
		"as a migration's target": attestRequest(func(r *proof.Requester) {
			r.Handover = newClaim(c.Chain, 0, "x", 1)
		}),
		"raised states":            raised,
		"attesters in both sets":   c.attest(continuous, 0, 0, 1, 4, 5),
		"attester outside the set": outside,
		"too many":                 slices.Repeat(c.attest(continuous, 0), 5),
		"marks at the next height": c.Attest(c.challenge,
			prooftest.NewAttestation(continuous, chain.Position{Height: 4})),
		"pending claim": c.Attest(c.challenge, blocked),
	} {
		_, err := c.verifyHalt(noCertificate, entries)
		require.Error(t, err, name)
	}
	earlier := c.attest(continuous, 0)
	c.CommitBlock(nil)
	c.height = verifyLatest(t, c.Chain)
	_, err := c.verifyHalt(noCertificate, earlier)
	require.ErrorIs(t, err, proof.ErrInsufficient, "attestations of an earlier height")
}

func TestPendingClaimAdmitsOnlyItsTarget(t *testing.T) {
	c := newChainOfFour(t)
	target, attestation := newClaim(c.Chain, 0, "target", 1), c.newAttestation(continuous, 0)
	attestation.Pending = []protocol.PendingClaim{
		{Validator: c.requester.Validator.Address(), Sequence: 1, Target: newHash("earlier")},
		{Validator: c.requester.Validator.Address(), Sequence: 2, Target: protocol.HashTarget(target)},
		{Validator: c.State.Validators.At(1).Address, Sequence: 2, Target: newHash("other key")},
	}
	for _, handover := range []*chain.Claim{target, newClaim(c.Chain, 0, "rival", 1)} {
		c.requester.Handover = handover
		_, err := c.verifyHalt(noCertificate, c.Attest(prooftest.NewChallenge(c.requester), attestation))
		require.Equal(t, handover == target, err == nil)
	}
}

func TestHaltProofNeedsThresholdInNextValidatorSet(t *testing.T) {
	joiner := chain.Validator{PublicKey: addKey(newChain(1), "joiner"), Power: 10}
	c := newHaltedChain(t, []int64{1, 1, 1, 1}, nil, joiner)
	addKey(c.Chain, "joiner")
	current := c.attest(continuous, 0)
	_, err := c.verifyHalt(noCertificate, current)
	require.ErrorIs(t, err, proof.ErrInsufficient)
	_, err = c.verifyHalt(noCertificate, c.attest(continuous, 0, 4))
	require.ErrorIs(t, err, proof.ErrInsufficient)
	_, err = c.verifyHalt(noCertificate, current, c.attest(continuous, 0, 4))
	require.NoError(t, err)

	hidden := *c.State
	hidden.NextValidators = hidden.Validators
	_, err = proof.VerifyHalt(c.height, c.requester,
		proofenc.EncodeEvidence(proof.NewAttesterSet(&hidden), current, noCertificate))
	require.ErrorIs(t, err, proof.ErrInsufficient, "the node hides the change of the set")
}

func TestLargeNextValidatorSetIsProvenFirst(t *testing.T) {
	var joiners []chain.Validator
	for _, name := range []string{"x", "y"} {
		joiners = append(joiners, chain.Validator{PublicKey: addKey(newChain(1), name), Power: 10})
	}
	c := newHaltedChain(t, []int64{1}, nil, joiners...)
	addKey(c.Chain, "x")
	addKey(c.Chain, "y")
	current, next := c.attest(continuous, 0, 0), c.attest(continuous, 0, 1, 2)
	_, err := c.verifyHalt(noCertificate, current, next)
	require.NoError(t, err)
	_, err = c.verifyHalt(noCertificate, next, current)
	require.ErrorContains(t, err, "do not prove the next validator set")
}

func TestClustersOfOneOperatorCannotVouchForEachOther(t *testing.T) {
	for _, isShared := range []bool{false, true} {
		c := newHaltedChain(t, []int64{30, 30, 20, 20}, func(index int, claim *chain.Claim) {
			if index == 3 && isShared {
				claim.OperatorID = newHash("c")
			}
		})
		// What an attester says about its operator does not override its claim.
		lying := c.newAttestation(intact, 0)
		lying.Operator = 1
		_, err := c.verifyHalt(noCertificate, c.attest(intact, 0, 0, 2), c.Attest(c.challenge, lying, 3))
		require.Equal(t, isShared, err != nil)
	}
}

func TestKeysWithoutClaimsAreGroupedByAttestedOperator(t *testing.T) {
	c := newChain(30, 30, 20, 20)
	for operator, expected := range map[uint64]proof.Verdict{2: proof.Insufficient, 3: proof.SufficientAfterGrace} {
		var entries []proof.Entry
		for index, operator := range map[int]uint64{0: 1, 2: 2, 3: operator} {
			attestation := prooftest.NewAttestation(intact, chain.Position{})
			attestation.Operator = operator
			entries = append(entries, c.Attest(prooftest.NewChallenge(), attestation, index)...)
		}
		require.Equal(t, expected, proof.NewAttesterSet(c.State).JudgeHalt(entries))
	}
}

func TestOnlyStoredFirstClaimCounts(t *testing.T) {
	c := &haltedChain{Chain: newChain(1, 1, 1, 1)}
	c.height = verifyLatest(t, c.Chain)
	original := proof.Requester{
		Validator: c.State.Validators.At(0).PublicKey, ClusterID: newHash("cluster"), Index: 1,
		Identity: newHash("original"),
	}
	copied, forged, unlisted := original, original, original
	copied.Identity = newHash("copy")
	unlisted.Index = 2
	forged.Validator = c.State.Validators.At(1).PublicKey
	requesters := []proof.Requester{original, copied, forged}
	c.challenge = prooftest.NewChallenge(requesters...)
	for index, requester := range requesters {
		claim := protocol.FirstClaim{
			Target: protocol.NewFirstTarget(requester.ClusterID, protocol.Machines{1: requester.Identity}),
		}
		claim.Signature = c.sign(original.Validator, claim.SignBytes(c.State.ChainID, c.State.GenesisHash, 0))
		c.challenge.Requests[index].FirstClaims = []*proofpb.FirstClaim{proofenc.EncodeFirstClaim(claim), {}}
	}
	challenge, err := proof.VerifyChallenge(c.height, chain.MustMarshal(c.challenge))
	require.NoError(t, err)
	require.Len(t, challenge.Record().Pending, 2, "the third is signed by another validator's key")

	attestation := c.newAttestation(intact, 0)
	attestation.Pending = append(challenge.ListRejectedClaims(), challenge.Record().Pending[1])
	require.Len(t, attestation.Pending, 2)
	for _, c.requester = range append(requesters, unlisted) {
		halt, err := c.verifyHalt(noCertificate, c.Attest(c.challenge, attestation))
		require.NoError(t, err)
		require.Equal(t, c.requester == original, halt.Get().HasFirstClaim)
	}

	c.CommitBlock(prooftest.NewFormerClaims(chain.MaxClaimEntries + 1))
	challenge, err = proof.VerifyChallenge(verifyLatest(t, c.Chain), chain.MustMarshal(c.challenge))
	require.NoError(t, err)
	require.Empty(t, challenge.Record().Pending, "a pending first claim expires when the claim table is pruned")
}

func TestLockProof(t *testing.T) {
	c := newChainOfFour(t)
	verify := func(polka protocol.Certificate, edit func(*protocol.Attestation)) (*proof.Lock, error) {
		third := c.newAttestation(continuous, 2)
		edit(&third)
		entries := append(c.attest(continuous, 2, 0, 1), c.Attest(c.challenge, third, 2)...)
		return proof.VerifyLock(c.height, 2, c.EncodeEvidence(entries, polka))
	}
	setLock := func(attestation *protocol.Attestation) { attestation.LockRound = 0 }
	lock, err := verify(c.NewPolka(0, blockX), setLock)
	require.NoError(t, err)
	expected := protocol.Lock{Height: 3, Block: blockX}
	require.Equal(t, proof.LockContent{Height: 3, Round: 2, Lock: expected, Polka: lock.Get().Polka}, lock.Get())
	require.Equal(t, c.NewPolka(0, blockX), lock.Get().Polka.Stored())

	lock, err = verify(c.NewPolka(1, blockX), func(*protocol.Attestation) {})
	require.NoError(t, err)
	require.Zero(t, lock.Get().Lock, "nobody has locked on the polka")

	for name, edit := range map[string]func(*protocol.Attestation){
		"withheld polka": setLock,
		"precommit still open": func(attestation *protocol.Attestation) {
			attestation.LowMark.Step = chain.StepPrevote
		},
		"lock of the next height": func(attestation *protocol.Attestation) { attestation.HighMark.Height++ },
	} {
		_, err = verify(noCertificate, edit)
		require.ErrorIs(t, err, proof.ErrInsufficient, name)
	}
	_, err = verify(proofenc.EncodeQuorum(c.SignVotes(1, chain.StepPrevote, blockX, 0)), setLock)
	require.ErrorIs(t, err, chain.ErrNoQuorum)
}

func FuzzVerifyEvidence(f *testing.F) {
	c := newChainOfFour(f)
	f.Add(c.EncodeEvidence(c.attest(continuous, 1, 0, 1), c.OpenRound(1)))
	f.Add(c.EncodeEvidence(c.attest(restored, 1), c.NewPolka(1, blockX)))
	f.Add(chain.MustMarshal(c.challenge))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		_, _ = proof.VerifyChallenge(c.height, encoded)
		_, err := proof.VerifyLock(c.height, 2, encoded)
		require.Error(t, err)
		requester := c.requester
		requester.Nonce++
		_, err = proof.VerifyHalt(c.height, requester, encoded)
		require.Error(t, err)
	})
}

// BenchmarkHaltProofsOfAllKeys verifies on one replica the evidence of 2,000 keys that are all the chain's validators.
func BenchmarkHaltProofsOfAllKeys(b *testing.B) {
	const keyCount = 2000
	c := newChain(slices.Repeat([]int64{1}, keyCount)...)
	c.CommitBlock(nil)
	requesters := make([]proof.Requester, keyCount)
	for index := range requesters {
		requesters[index] = proof.Requester{Validator: c.State.Validators.At(index).PublicKey, Nonce: 7}
	}
	attestation := prooftest.NewAttestation(continuous, chain.Position{Height: 1})
	encoded := c.EncodeEvidence(c.Attest(prooftest.NewChallenge(requesters...), attestation), noCertificate)
	for b.Loop() {
		height := verifyLatest(b, c)
		for _, requester := range requesters {
			_, err := proof.VerifyHalt(height, requester, encoded)
			require.NoError(b, err)
		}
	}
}
