package proof_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/chain/chaintest"
	"github.com/haltsafe/haltsafe/internal/signer/proof"
	"github.com/haltsafe/haltsafe/internal/signer/proof/prooftest"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

func (c *haltedChain) getCustody() proof.Custody { return c.height.Custody(c.requester.Validator) }

// signClaim returns claim with the signatures of the replicas at indexes of the requester's cluster.
func (c *haltedChain) signClaim(claim *chain.Claim, indexes ...int) *chain.Claim {
	for _, index := range indexes {
		signer := c.getCustody().Claims.GetInForce(c.GetHeight()).Members[index].ReplicaKey
		signature := c.sign(signer, claim.SignBytes(c.State.ChainID, c.State.GenesisHash))
		claim.Signatures = append(claim.Signatures, chain.ClaimSignature{Signer: signer, Signature: signature})
	}
	return claim
}

func (c *haltedChain) newMigrationClaim() *chain.Claim {
	return c.signClaim(newClaim(c.Chain, 0, "target", 1), 0, 1)
}

func (c *haltedChain) retire(claim *chain.Claim, index int, seen ...uint64) protocol.Retirement {
	retirement := protocol.Retirement{Index: index, Process: uint64(index), Seen: seen}
	retirement.HighWaterMark = chain.Position{Height: 3}
	signer := c.getCustody().Claims.GetInForce(c.GetHeight()).Members[index].ReplicaKey
	retirement.Signature = c.sign(signer, proof.GetRetirementSignBytes(c.getCustody(), claim, retirement))
	return retirement
}

func TestVerifyClaim(t *testing.T) {
	c := newChainOfFour(t)
	altered, skipping := c.newMigrationClaim(), newClaim(c.Chain, 0, "target", 1)
	altered.OperatorID = newHash("other")
	skipping.Sequence++
	for name, claim := range map[string]*chain.Claim{
		"missing":         nil,
		"no members":      c.signClaim(newClaim(c.Chain, 0, "target", 0), 0, 1),
		"minority":        c.signClaim(newClaim(c.Chain, 0, "target", 1), 0, 0),
		"altered":         altered,
		"later sequence":  c.signClaim(skipping, 0, 1),
		"other validator": c.signClaim(newClaim(c.Chain, 1, "target", 1), 0, 1),
	} {
		_, err := proof.VerifyClaim(c.getCustody(), claim)
		require.Error(t, err, name)
	}
	custody := proof.Custody{ChainID: c.State.ChainID, GenesisHash: c.State.GenesisHash}
	_, err := proof.VerifyClaim(custody, c.newMigrationClaim())
	require.Error(t, err, "no predecessor")
	custody.Claims = c.getCustody().Claims
	_, err = proof.VerifyClaim(custody, c.newMigrationClaim())
	require.NoError(t, err)
}

func TestVerifyHandover(t *testing.T) {
	c := newChainOfFour(t)
	claim := c.newMigrationClaim()
	first, second, lowered := c.retire(claim, 0, 1), c.retire(claim, 1, 0), c.retire(claim, 2, 0)
	lowered.HighWaterMark.Height--
	majority := []protocol.Retirement{first, second}
	own := c.signClaim(newClaim(c.Chain, 0, "a", 3), 0, 1)
	for name, handover := range map[string]protocol.Handover{
		"unsigned claim": {Claim: newClaim(c.Chain, 0, "target", 1), Retirements: majority},
		"other target":   {Claim: c.signClaim(newClaim(c.Chain, 0, "rival", 1), 0, 1), Retirements: majority},
		"same cluster": {
			Claim: own, Retirements: []protocol.Retirement{c.retire(own, 0, 1), c.retire(own, 1, 0)},
		},
		"minority":           {Claim: claim, Retirements: majority[:1], Supplement: &second},
		"one replica twice":  {Claim: claim, Retirements: []protocol.Retirement{first, first}},
		"not simultaneous":   {Claim: claim, Retirements: []protocol.Retirement{first, c.retire(claim, 1)}},
		"altered supplement": {Claim: claim, Retirements: majority, Supplement: &lowered},
		// The zero signature is valid for the zero key, which stands at an index without a replica.
		"unlisted replica": {Claim: claim, Retirements: majority, Supplement: &protocol.Retirement{Index: 3}},
	} {
		_, err := proof.VerifyHandover(c.getCustody(), &handover)
		require.Error(t, err, name)
	}
	expected := &protocol.Handover{Claims: c.getCustody().Claims, Claim: claim, Retirements: majority}
	verified, err := proof.VerifyHandover(c.getCustody(),
		&protocol.Handover{Claim: claim, Retirements: majority, Stored: true, Uncontested: true})
	require.NoError(t, err)
	require.Equal(t, expected, verified.Get())

	_, err = proof.VerifyHandover(c.getCustody(),
		&protocol.Handover{Claim: claim, Retirements: majority, Supplement: &first})
	require.NoError(t, err, "a supplement may repeat a replica")

	// Once committed, the claim needs no signatures, and the last height of its predecessor can still be handed over.
	c.CommitBlock([]*chain.Claim{claim})
	c.height = verifyLatest(t, c.Chain)
	expected.Claim = c.getCustody().Claims.Latest
	verified, err = proof.VerifyHandover(c.getCustody(), expected)
	require.NoError(t, err)
	require.Equal(t, expected, verified.Get())
}

func TestRetirementRequestKeepsOnlyValidReceiptAndRetirements(t *testing.T) {
	c := newChainOfFour(t)
	claim := c.newMigrationClaim()
	retirement := c.retire(claim, 0)
	verifyReceipt := func(signer, signingKey chain.PublicKey) *chain.ClaimSignature {
		signature := c.sign(signingKey, proof.GetReceiptSignBytes(c.getCustody(), claim, 0))
		verified, err := proof.VerifyRetirementRequest(c.getCustody(), &protocol.Retire{
			Claim: claim, Earlier: []protocol.Retirement{{Index: 1}, retirement},
			Receipt: &chain.ClaimSignature{Signer: signer, Signature: signature},
		})
		require.NoError(t, err)
		require.Equal(t, []protocol.Retirement{retirement}, verified.Get().Earlier)
		return verified.Get().Receipt
	}
	target, stranger := claim.Members[0].ReplicaKey, addKey(c.Chain, "stranger")
	require.NotNil(t, verifyReceipt(target, target))
	require.Nil(t, verifyReceipt(target, stranger))
	require.Nil(t, verifyReceipt(stranger, stranger))
}

func TestReceiptAuthenticatesItsHeight(t *testing.T) {
	c := newChainOfFour(t)
	claim, custody := c.newMigrationClaim(), c.getCustody()
	signer := claim.Members[0].ReplicaKey
	for signedHeight, signBytes := range map[int64][]byte{
		0: slices.Concat(chain.NewSigningDomain("receipt/1", custody.ChainID),
			claim.SignBytes(custody.ChainID, custody.GenesisHash)),
		3: proof.GetReceiptSignBytes(custody, claim, 3),
	} {
		receipt := &chain.ClaimSignature{Signer: signer, Signature: c.sign(signer, signBytes)}
		for statedHeight := range int64(5) {
			verified, err := proof.VerifyRetirementRequest(custody,
				&protocol.Retire{Claim: claim, Receipt: receipt, StorageHeight: statedHeight})
			require.NoError(t, err)
			require.Equal(t, statedHeight == signedHeight, verified.Get().Receipt != nil)
		}
	}
}

func TestVerifyStorage(t *testing.T) {
	c := newChainOfFour(t)
	claim, err := proof.VerifyClaim(c.getCustody(), c.newMigrationClaim())
	require.NoError(t, err)
	newPending := func(target chain.Hash, askedHeight int64) protocol.PendingClaim {
		address := c.requester.Validator.Address()
		return protocol.PendingClaim{Validator: address, Sequence: 2, Target: target, AskedHeight: askedHeight}
	}
	target := protocol.HashTarget(c.newMigrationClaim())
	verify := func(pendingOfThird ...protocol.PendingClaim) (*proof.Storage, error) {
		stored, third := c.newAttestation(restored, 0), c.newAttestation(restored, 0)
		stored.Pending = []protocol.PendingClaim{newPending(target, 0)}
		third.Pending = pendingOfThird
		entries := append(c.Attest(c.challenge, stored, 0, 1), c.Attest(c.challenge, third, 2)...)
		return proof.VerifyStorage(c.height, claim, c.EncodeEvidence(entries, noCertificate))
	}
	storage, err := verify(newPending(target, 2))
	require.NoError(t, err)
	require.False(t, storage.IsUncontested(3))
	require.True(t, storage.IsUncontested(4))
	for name, pending := range map[string][]protocol.PendingClaim{
		"nothing":         nil,
		"on one replica":  {newPending(target, protocol.NotStored)},
		"a rival":         {newPending(newHash("rival"), 0)},
		"with that rival": {newPending(target, 0), newPending(newHash("rival"), 0)},
	} {
		_, err = verify(pending...)
		require.ErrorIs(t, err, proof.ErrInsufficient, name)
	}
}

func TestStorageAboveRetirementNeedsQuorumOfPreviousValidators(t *testing.T) {
	c := newChainOfFour(t)
	claim := c.newMigrationClaim()
	c.CommitBlock(nil, chain.Validator{PublicKey: c.State.Validators.At(3).PublicKey, Power: 100})
	c.CommitBlock(nil)
	height, err := proof.VerifyHeight(
		c.State.ChainID, proof.NewTrustRoot(c.State), nil, c.EncodeHeight(c.GetHeight()), time.Time{})
	require.NoError(t, err)
	verified, err := proof.VerifyClaim(height.Custody(claim.Validator), claim)
	require.NoError(t, err)
	for _, minorState := range []protocol.KeyState{protocol.StateNone, restored} {
		var entries []proof.Entry
		for index := range 4 {
			attestation := c.newAttestation(minorState, 0)
			if c.State.Validators.At(index).Power > 1 {
				attestation = c.newAttestation(restored, 0)
			}
			attestation.Pending = []protocol.PendingClaim{
				{Validator: claim.Validator.Address(), Sequence: claim.Sequence, Target: protocol.HashTarget(claim)},
			}
			entries = append(entries, c.Attest(c.challenge, attestation, index)...)
		}
		storage, err := proof.VerifyStorage(height, verified, c.EncodeEvidence(entries, noCertificate))
		require.NoError(t, err)
		require.True(t, storage.IsUncontested(height.Number()))
		require.Equal(t, minorState == restored, storage.IsUncontested(height.Number()-1))
		strangerKey, _ := chaintest.NewKey("stranger")
		strangers, err := chain.NewValidatorSet([]chain.Validator{{PublicKey: strangerKey, Power: 1}})
		require.NoError(t, err)
		require.False(t, storage.CoversValidators(strangers, height.Number()))
	}
}

func TestChallengeYieldsOnlyKnownKeysAndAuthorizedClaims(t *testing.T) {
	c := newChainOfFour(t)
	target, unsigned, renewal, stranger := c.requester, c.requester, c.requester, c.requester
	target.Handover = c.newMigrationClaim()
	unsigned.Handover = newClaim(c.Chain, 1, "rival", 1)
	renewal.Handover = c.signClaim(newClaim(c.Chain, 0, "a", 3), 0, 1)
	stranger.Validator = addKey(c.Chain, "stranger")
	wire := prooftest.NewChallenge(target, unsigned, renewal, stranger, c.requester)
	challenge, err := proof.VerifyChallenge(c.height, chain.MustMarshal(wire))
	require.NoError(t, err)
	address := c.requester.Validator.Address()
	require.Equal(t, protocol.AttesterRecord{
		Asked: []protocol.Asked{{Height: 3, Validators: address[:]}},
		Pending: []protocol.PendingClaim{
			{Validator: address, Sequence: 2, Target: protocol.HashTarget(target.Handover)},
		},
	}, challenge.Record())
	require.Equal(t, proof.HashChallenge(3, wire), challenge.Digest())
	require.Len(t, challenge.ListNonces(address, c.requester.Identity), 4)
	require.Empty(t, challenge.ListNonces(address, newHash("other")))

	wire.Requests = slices.Repeat(wire.Requests, 200)
	_, err = proof.VerifyChallenge(c.height, chain.MustMarshal(wire))
	require.ErrorContains(t, err, "limit is")
}

func TestOnlyValidSignaturesOfOtherMembersCount(t *testing.T) {
	c := newChainOfFour(t)
	claim := c.signClaim(newClaim(c.Chain, 0, "a", 3), 0, 1, 2)
	require.Equal(t, 2, proof.CountCosigners(c.getCustody(), claim, 0))
	claim.Signatures[2].Signature[0]++
	require.Equal(t, 1, proof.CountCosigners(c.getCustody(), claim, 0))
}
