package proof_test

import (
	"errors"
	"io"
	"slices"
	"testing"
	"time"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/chain/chainpb"
	"github.com/haltsafe/haltsafe/internal/chain/chaintest"
	"github.com/haltsafe/haltsafe/internal/signer/proof"
	"github.com/haltsafe/haltsafe/internal/signer/proof/proofenc"
	"github.com/haltsafe/haltsafe/internal/signer/proof/proofpb"
	"github.com/haltsafe/haltsafe/internal/signer/proof/prooftest"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

var truncatedMessage = []byte{0x0a}

// encodeRehashed returns the proof of height 2 after change, under a header that covers the changed state and fields.
func encodeRehashed(t *testing.T, change func(*proofpb.HeightProof, *chainpb.State)) []byte {
	c := newChain(1, 1)
	c.CommitBlock(nil)
	var wire proofpb.HeightProof
	var state chainpb.State
	require.NoError(t, errors.Join(wire.UnmarshalVT(c.EncodeHeight(2)), state.UnmarshalVT(wire.State)))
	wire.Header = nil
	change(&wire, &state)
	wire.State = chain.MustMarshal(&state)
	header := c.GetView().LastBlock.Header
	consensusHash := chain.HashConsensusEncodings(c.State.Claims.Hash(), wire.ConsensusFields, wire.State)
	header.ConsensusHash = consensusHash[:]
	if wire.Commit.Signatures != nil {
		precommit := c.GetView().LastCommit.Message
		precommit.Block.Hash = chain.Hash(header.Hash())
		wire.Commit = c.SignGroup(c.State.LastValidators, precommit).ToProto()
	}
	if wire.Header == nil {
		wire.Header, _ = header.ToProto().Marshal()
	}
	return chain.MustMarshal(&wire)
}

func TestMalformedHeightProofIsRefusedWithItsCause(t *testing.T) {
	proofs := map[string][]byte{
		"decode height proof":  truncatedMessage,
		"decode state":         chain.MustMarshal(&proofpb.HeightProof{Height: 1, State: truncatedMessage}),
		"has format version 0": chain.MustMarshal(&proofpb.HeightProof{Height: 1}),
	}
	type (
		wire  = *proofpb.HeightProof
		state = *chainpb.State
	)
	emptyClaim := chain.MustMarshal(&chainpb.Block{Claims: []*chainpb.Claim{{}}})
	for expected, change := range map[string]func(wire, state){
		"claims hash":               func(w wire, _ state) { w.ClaimsHash = nil },
		"invalid header":            func(w wire, _ state) { w.Header, _ = (&cmtproto.Header{}).Marshal() },
		"signature bytes":           func(w wire, _ state) { w.Commit.Signatures = nil },
		"decode the block's claims": func(w wire, _ state) { w.ConsensusFields = truncatedMessage },
		"claim has sequence 0":      func(w wire, _ state) { w.ConsensusFields = emptyClaim },
		"0 members":                 func(w wire, _ state) { w.Claims.Entries = []*chainpb.ClaimEntry{{}} },
		"proposer index":            func(_ wire, s state) { s.NextValidators = nil },
		"validator set has hash":    func(_ wire, s state) { s.NextValidators.Validators[0].Power++ },
	} {
		proofs[expected] = encodeRehashed(t, change)
	}
	for expected, encoded := range proofs {
		_, err := verifyFromGenesis(newChain(1, 1), encoded)
		require.ErrorContains(t, err, expected)
	}
	damagedRoot := proof.TrustRoot{Validators: []proof.RootValidator{{Power: -1}}}
	_, err := proof.VerifyHeight(chaintest.ChainID, damagedRoot, nil, newChain(1).EncodeHeight(1), time.Time{})
	require.ErrorContains(t, err, "no valid trust root")
	_, err = proof.NewHeaderTrustRoot(chain.Hash{}, chain.DefaultParams(), nil, nil)
	require.ErrorContains(t, err, "empty")
}

func TestTrustedValidatorsCountOnlyIfTheyHaveSigned(t *testing.T) {
	trusted, forged := newChain(1, 1), newChain(1, 1, 100)
	forged.State.GenesisHash = trusted.State.GenesisHash
	forged.CommitBlock(nil)
	view := forged.GetView()
	view.LastCommit = view.LastCommit.Select(chain.Bitmap{1})
	_, err := verifyFromGenesis(trusted, proofenc.EncodeHeight(view, true))
	require.ErrorIs(t, err, proof.ErrUntrusted)

	genesis := verifyLatest(t, trusted)
	trusted.CommitBlock(nil)
	height := verifyLatest(t, trusted, genesis)
	require.Same(t, genesis.Validators(), height.Validators(), "an unchanged set is decoded once")
	_, err = verifyFromGenesis(trusted, forged.EncodeHeight(1), height)
	require.ErrorIs(t, err, proof.ErrUntrusted)
}

func TestMalformedEvidenceIsRefusedWithItsCause(t *testing.T) {
	c := newChainOfFour(t)
	claim, err := proof.VerifyClaim(c.getCustody(), c.newMigrationClaim())
	require.NoError(t, err)
	encoded := append(
		chain.MustMarshal(&proofpb.Evidence{NextValidators: c.State.Validators.ToProto()}),
		truncatedMessage...)
	_, haltErr := proof.VerifyHalt(c.height, c.requester, encoded)
	_, lockErr := proof.VerifyLock(c.height, 0, encoded)
	_, storageErr := proof.VerifyStorage(c.height, claim, encoded)
	_, challengeErr := proof.VerifyChallenge(c.height, truncatedMessage)
	_, certificateErr := proof.VerifyCertificate(
		c.height,
		protocol.Certificate{Rank: protocol.Rank{Height: 3}, Encoded: truncatedMessage},
	)
	for _, err := range []error{haltErr, lockErr, storageErr, challengeErr, certificateErr} {
		require.ErrorIs(t, err, io.ErrUnexpectedEOF)
	}

	_, err = c.verifyHalt(
		protocol.Certificate{Kind: protocol.KindRound, Encoded: truncatedMessage},
		c.attest(continuous, 0),
	)
	require.ErrorIs(t, err, io.ErrUnexpectedEOF)
	emptyGroup := chain.MustMarshal(&chainpb.Certificate{Groups: []*chainpb.VoteGroup{{}}})
	_, err = proof.VerifyCertificate(c.height, protocol.Certificate{Rank: protocol.Rank{Height: 3}, Encoded: emptyGroup})
	require.ErrorContains(t, err, "certificate group 0")
	_, err = proof.VerifyChallenge(
		c.height,
		chain.MustMarshal(&proofpb.Challenge{Requests: []*proofpb.AttestationRequest{{}}}),
	)
	require.ErrorContains(t, err, "requester address")
	require.Empty(t, proof.DecodeFirstClaims(&proofpb.AttestationRequest{
		FirstClaims: []*proofpb.FirstClaim{{Target: make([]byte, 32)}, {Signature: make([]byte, 64)}},
	}))
}

func TestMalformedEntriesOfBundleAreLeftOut(t *testing.T) {
	c := newChainOfFour(t)
	oversized := c.newAttestation(continuous, 0)
	oversized.Pending = make([]protocol.PendingClaim, proof.MaxPendingClaims+1)
	bundle := proofenc.BuildBundle(
		c.challenge,
		append(c.attest(continuous, 0, 0, 1, 2), c.Attest(c.challenge, oversized, 3)...),
	)
	require.Len(t, bundle.Pending, 2, "equal lists are shared")
	bundle.Entries[0].PendingIndex = 2
	bundle.Entries[1].Attestation.Signature = nil
	attesters := proof.NewAttesterSet(c.State)
	entries := attesters.DecodeBundle(bundle)
	require.Len(t, entries, 2)
	for range 2 { // the second time from the cache
		require.Equal(t, entries[:1], attesters.SelectValid(entries))
	}
}

func TestAttestersCountInTheirOwnSetWithTheirBestState(t *testing.T) {
	newcomer, _ := chaintest.NewKey("newcomer")
	c := newHaltedChain(t, []int64{1, 1}, nil, chain.Validator{PublicKey: newcomer, Power: 5})
	addKey(c.Chain, "newcomer")
	attesters := proof.NewAttesterSet(c.State)
	for _, expected := range []int{1, 2} {
		index, _ := attesters.FindIndex(attesters.At(expected).Address)
		require.Equal(t, expected, index)
	}
	tally := attesters.CountEntries(append(c.attest(continuous, 0, 1, 2), c.attest(protocol.StateRestored, 0, 1)...), 0)
	require.Equal(
		t,
		[]protocol.KeyState{protocol.StateNone, continuous},
		[]protocol.KeyState{tally[0].State, tally[1].State},
	)
}

func TestEvidenceCombinesAnswersToSeveralChallenges(t *testing.T) {
	c := newChainOfFour(t)
	second := prooftest.NewChallenge(c.requester)
	second.Salt++
	encoded := c.EncodeEvidence(
		append(c.attest(continuous, 0, 0, 1), c.Attest(second, c.newAttestation(continuous, 0), 2)...),
		noCertificate,
	)
	_, err := proof.VerifyHalt(c.height, c.requester, encoded)
	require.NoError(t, err)
	var wire proofpb.Evidence
	require.NoError(t, wire.UnmarshalVT(encoded))
	require.Len(t, wire.Bundles[1].Entries, 1)
	require.Nil(t, wire.NextValidators, "an unchanged set does not travel")
}

func TestChallengeYieldsNoClaimThatCannotTakeEffect(t *testing.T) {
	verifyRequest := func(c *haltedChain, request *proofpb.AttestationRequest) protocol.AttesterRecord {
		encoded := chain.MustMarshal(&proofpb.Challenge{Requests: []*proofpb.AttestationRequest{request}})
		challenge, err := proof.VerifyChallenge(verifyLatest(t, c.Chain), encoded)
		require.NoError(t, err)
		return challenge.Record()
	}
	c, first := newChainOfFour(t), protocol.FirstClaim{}
	address := c.requester.Validator.Address()
	// The zero signature is valid for the zero key, which is what an unknown address maps to.
	require.Zero(t, verifyRequest(c, &proofpb.AttestationRequest{
		Validator: make([]byte, len(address)), FirstClaims: []*proofpb.FirstClaim{proofenc.EncodeFirstClaim(first)},
	}))
	first.Signature = c.sign(c.requester.Validator, first.SignBytes(c.State.ChainID, c.State.GenesisHash, 0))
	require.Zero(t, verifyRequest(c, &proofpb.AttestationRequest{
		Validator:      address[:],
		FirstClaims:    []*proofpb.FirstClaim{proofenc.EncodeFirstClaim(first)},
		MigrationClaim: &chainpb.Claim{},
	}))

	unbound := newHaltedChain(t, []int64{1}, func(_ int, claim *chain.Claim) {
		for index := range claim.Members {
			claim.Members[index].Identity = chain.Hash{}
		}
	})
	// The predecessor of the next migration is committed, but not in force.
	c.CommitBlock([]*chain.Claim{newClaim(c.Chain, 0, "a", 3)})
	for _, halted := range []*haltedChain{unbound, c} {
		request := &proofpb.AttestationRequest{Validator: address[:], MigrationClaim: halted.newMigrationClaim().ToProto()}
		require.Zero(t, verifyRequest(halted, request))
	}
}

func TestIncompleteViewHasNoHeightProof(t *testing.T) {
	c := newChain(1)
	c.CommitBlock(nil)
	views := slices.Repeat([]protocol.View{c.GetView()}, 3)
	views[0].LastBlock = nil
	views[1].PreviousState = nil
	views[2].LastCommit = nil
	for _, view := range views {
		require.Nil(t, proofenc.EncodeHeight(view, true))
	}
}
