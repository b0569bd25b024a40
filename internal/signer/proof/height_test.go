package proof_test

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/chain/chaintest"
	"github.com/haltsafe/haltsafe/internal/signer/proof"
	"github.com/haltsafe/haltsafe/internal/signer/proof/proofenc"
	"github.com/haltsafe/haltsafe/internal/signer/proof/proofpb"
	"github.com/haltsafe/haltsafe/internal/signer/proof/prooftest"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

func newChain(powers ...int64) *prooftest.Chain {
	return prooftest.NewChain(chaintest.NewChain(powers...))
}

// verifyFromGenesis verifies encoded at the genesis time, with the genesis state as the root.
func verifyFromGenesis(c *prooftest.Chain, encoded []byte, known ...*proof.Height) (*proof.Height, error) {
	return proof.VerifyHeight(chaintest.ChainID, proof.NewTrustRoot(c.Views[0].State), known, encoded, c.Genesis.Time)
}

func verifyLatest(t testing.TB, c *prooftest.Chain, known ...*proof.Height) *proof.Height {
	t.Helper()
	height, err := verifyFromGenesis(c, c.EncodeHeight(c.GetHeight()), known...)
	require.NoError(t, err)
	return height
}

// newClaim returns the next claim of the validator at index, for a cluster of replicaCount. It has no signature.
func newClaim(c *prooftest.Chain, index int, cluster string, replicaCount int) *chain.Claim {
	key := c.State.Validators.At(index).PublicKey
	claim := &chain.Claim{
		Validator: key, Sequence: c.State.Claims.Get(key).Latest.GetSequence() + 1, ClusterID: newHash(cluster),
	}
	for replica := range replicaCount {
		name := fmt.Sprint(cluster, replica)
		claim.Members = append(claim.Members, chain.ClaimMember{ReplicaKey: addKey(c, name), Identity: newHash(name)})
	}
	return claim
}

func newHash(name string) chain.Hash { return chaintest.NewBlockID(name).Hash }

func addKey(c *prooftest.Chain, name string) chain.PublicKey {
	publicKey, privateKey := chaintest.NewKey(name)
	c.Keys[publicKey] = privateKey
	return publicKey
}

// replaceValidators removes the first count validators, adds a new one, and commits until a block of the new set.
func replaceValidators(c *prooftest.Chain, count int, newPower int64) {
	updates := []chain.Validator{{PublicKey: addKey(c, fmt.Sprint("new", c.GetHeight())), Power: newPower}}
	for index := range count {
		updates = append(updates, chain.Validator{PublicKey: c.State.Validators.At(index).PublicKey})
	}
	c.CommitBlock(nil, updates...)
	c.CommitBlock(nil)
	c.CommitBlock(nil)
}

func TestFollowerNeedsOnlyShortProofs(t *testing.T) {
	c := newChain(1, 1, 1, 1)
	height, claim := verifyLatest(t, c), newClaim(c, 0, "cluster", 1)
	require.Nil(t, height.Commit())
	c.CommitBlock([]*chain.Claim{claim})
	replaceValidators(c, 4, 1)
	for _, view := range c.Views[1:] {
		encoded := proofenc.EncodeHeight(view, false)
		next, err := verifyFromGenesis(c, encoded, height)
		require.NoError(t, err)
		require.Equal(t, view.State.Height+1, next.Number())
		require.Equal(t, next.Number(), proofenc.PeekHeight(encoded))
		require.Equal(t, view.State.Validators.Hash(), next.Validators().Hash())
		require.Equal(t, view.State.Claims.Get(claim.Validator), next.Claims(claim.Validator))
		require.Equal(t, view.LastCommit.Message, next.Commit().Message)
		require.Equal(t, proof.NewTrustRoot(view.State), next.TrustRoot())
		height = next
	}
	require.Zero(t, proofenc.PeekHeight([]byte{0x12, 1}))
}

func TestVerifierWithoutClaimTableAsksForFullProof(t *testing.T) {
	c := newChain(1)
	c.CommitBlock([]*chain.Claim{newClaim(c, 0, "cluster", 1)})
	c.CommitBlock(nil)
	_, err := verifyFromGenesis(c, proofenc.EncodeHeight(c.GetView(), false))
	require.ErrorIs(t, err, proof.ErrNeedsFullProof)
	_, err = verifyFromGenesis(c, proofenc.EncodeHeight(c.GetView(), true))
	require.NoError(t, err)
}

func TestAlteredHeightProofIsRefused(t *testing.T) {
	c := newChain(1, 1, 1, 1)
	c.CommitBlock([]*chain.Claim{newClaim(c, 0, "first", 1)})
	c.CommitBlock([]*chain.Claim{newClaim(c, 1, "second", 1)})
	view := c.GetView()
	signCommit := func(edit func(*chain.Message), indexes ...int) func(*proofpb.HeightProof) {
		message := view.LastCommit.Message
		edit(&message)
		return func(wire *proofpb.HeightProof) {
			wire.Commit = c.SignGroup(c.State.Validators, message, indexes...).ToProto()
		}
	}
	for name, edit := range map[string]func(*proofpb.HeightProof){
		"later height": func(wire *proofpb.HeightProof) { wire.Height++ },
		"as genesis":   func(wire *proofpb.HeightProof) { wire.Height = 1 },
		"withheld claim": func(w *proofpb.HeightProof) {
			w.ConsensusFields = chain.EncodeConsensusFields(view.RecordedCommit, nil)
		},
		"older claim table":  func(wire *proofpb.HeightProof) { wire.Claims = c.Views[0].State.Claims.ToProto() },
		"other state":        func(wire *proofpb.HeightProof) { wire.State = c.State.EncodeWithoutClaims() },
		"invalid signature":  func(wire *proofpb.HeightProof) { wire.Commit.Signatures[0] ^= 1 },
		"no commit":          func(wire *proofpb.HeightProof) { wire.Commit = nil },
		"no header":          func(wire *proofpb.HeightProof) { wire.Header = nil },
		"short claims hash":  func(wire *proofpb.HeightProof) { wire.ClaimsHash = wire.ClaimsHash[1:] },
		"half of the power":  signCommit(func(*chain.Message) {}, 0, 1),
		"polka for a commit": signCommit(func(message *chain.Message) { message.Step = chain.StepPrevote }),
		"other block": signCommit(func(message *chain.Message) {
			message.Block = chaintest.NewBlockID("other")
		}),
	} {
		var wire proofpb.HeightProof
		require.NoError(t, wire.UnmarshalVT(c.EncodeHeight(3)))
		edit(&wire)
		// The root names this very block, so only the proof's own consistency can refuse it.
		_, err := proof.VerifyHeight(chaintest.ChainID, proof.NewTrustRoot(c.State), nil, chain.MustMarshal(&wire),
			c.Genesis.Time)
		require.Error(t, err, name)
		_, err = verifyFromGenesis(c, chain.MustMarshal(&wire))
		require.Error(t, err, name)
	}
}

func TestInventedValidatorSetIsUntrusted(t *testing.T) {
	c, forged := newChain(1, 1, 1, 1), newChain(1, 1, 1, 1)
	replaceValidators(forged, 4, 1)
	_, err := verifyFromGenesis(c, forged.EncodeHeight(4))
	require.ErrorIs(t, err, proof.ErrUntrusted)

	forgedGenesis := *c.State
	forgedGenesis.Validators = forged.State.Validators
	_, err = verifyFromGenesis(c, proofenc.EncodeHeight(protocol.View{State: &forgedGenesis}, true))
	require.ErrorIs(t, err, proof.ErrUntrusted)
}

func TestSkippingAheadNeedsOneThirdThenTwoThirds(t *testing.T) {
	for _, testCase := range []struct {
		removedCount         int
		isExpired, isTrusted bool
	}{{3, false, true}, {4, false, false}, {1, true, true}, {2, true, false}} {
		c := newChain(1, 1, 1, 1, 1, 1)
		root, now := proof.NewTrustRoot(c.State), c.Genesis.Time.Add(c.State.Params.GetEvidencePeriod())
		if !testCase.isExpired {
			now = now.Add(-time.Nanosecond)
		}
		replaceValidators(c, testCase.removedCount, 100)
		_, err := proof.VerifyHeight(chaintest.ChainID, root, nil, proofenc.EncodeHeight(c.GetView(), false), now)
		require.ErrorIs(t, err, proof.ErrNeedsFullProof, "the new validator alone is a quorum")
		_, err = proof.VerifyHeight(chaintest.ChainID, root, nil, c.EncodeHeight(4), now)
		require.Equal(t, testCase.isTrusted, err == nil, "%+v: %v", testCase, err)
	}
}

func TestFormerValidatorsCannotForgeAfterVerifierHasMovedOn(t *testing.T) {
	c, forged := newChain(1, 1), newChain(1, 1)
	known := []*proof.Height{verifyLatest(t, c)}
	replaceValidators(c, 2, 1)
	next, err := verifyFromGenesis(c, c.EncodeHeight(3))
	require.NoError(t, err)
	for range 5 {
		forged.CommitBlock(nil)
	}
	for _, known := range [][]*proof.Height{{known[0], next}, {next, known[0]}} {
		_, err = verifyFromGenesis(c, forged.EncodeHeight(6), known...)
		require.ErrorIs(t, err, proof.ErrUntrusted)
	}
	// A trusted header and its parent need no signer in the trusted set.
	_, err = proof.VerifyHeight(chaintest.ChainID, next.TrustRoot(), nil, c.EncodeHeight(3), c.Genesis.Time)
	require.NoError(t, err)
	_, err = verifyFromGenesis(c, c.EncodeHeight(2), next)
	require.NoError(t, err)
}

func TestSecondHeaderOfTrustedHeightIsUntrusted(t *testing.T) {
	c, forked := newChain(1), newChain(1)
	c.CommitBlock(nil)
	forked.CommitBlock([]*chain.Claim{newClaim(forked, 0, "cluster", 1)})
	_, err := verifyFromGenesis(c, forked.EncodeHeight(2), verifyLatest(t, c))
	require.ErrorIs(t, err, proof.ErrUntrusted)
}

func TestProofNeedsRootOfItsChain(t *testing.T) {
	c := newChain(1)
	c.CommitBlock(nil)
	verify := func(chainID string, root proof.TrustRoot, height int64) error {
		_, err := proof.VerifyHeight(chainID, root, nil, c.EncodeHeight(height), c.Genesis.Time)
		return err
	}
	for _, height := range []int64{1, 2} {
		root := proof.NewTrustRoot(c.Views[0].State)
		require.NoError(t, verify(chaintest.ChainID, root, height))
		for _, unpinned := range []proof.TrustRoot{{}, {GenesisHash: root.GenesisHash}} {
			require.ErrorContains(t, verify(chaintest.ChainID, unpinned, height), "signer pin")
		}
		relaunched := *c.Views[0].State
		relaunched.GenesisHash = newHash("x")
		require.ErrorIs(t, verify(chaintest.ChainID, proof.NewTrustRoot(&relaunched), height), proof.ErrUntrusted)
		renamed := *c.Views[0].State
		renamed.ChainID = "other-chain"
		require.Error(t, verify(renamed.ChainID, proof.NewTrustRoot(&renamed), height))
	}
}

func TestHeaderTrustRootNeedsHeadersValidators(t *testing.T) {
	c := newChain(1, 2)
	c.CommitBlock(nil)
	validators, header := []chain.Validator{c.State.Validators.At(1), c.State.Validators.At(0)},
		&c.GetView().LastBlock.Header
	root, err := proof.NewHeaderTrustRoot(c.State.GenesisHash, c.State.Params, header, validators)
	require.NoError(t, err)
	require.Equal(t, proof.NewTrustRoot(c.State), root)
	_, err = proof.NewHeaderTrustRoot(c.State.GenesisHash, c.State.Params, header, validators[1:])
	require.Error(t, err)
}

func FuzzVerifyHeight(f *testing.F) {
	c := newChain(1, 1)
	c.CommitBlock([]*chain.Claim{newClaim(c, 0, "cluster", 1)})
	f.Add(c.EncodeHeight(1))
	f.Add(c.EncodeHeight(2))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if height, err := verifyFromGenesis(c, encoded); err == nil {
			require.Equal(t, proof.NewTrustRoot(c.Views[height.Number()-1].State), height.TrustRoot())
		}
	})
}

func BenchmarkVerifyHeight(b *testing.B) {
	for _, validatorCount := range []int{200, 1000} {
		b.Run(fmt.Sprint(validatorCount), func(b *testing.B) {
			c := newChain(slices.Repeat([]int64{1}, validatorCount)...)
			c.CommitBlock(nil)
			known := []*proof.Height{verifyLatest(b, c)}
			c.CommitBlock(nil)
			root, encoded := known[0].TrustRoot(), proofenc.EncodeHeight(c.GetView(), false)
			for b.Loop() {
				_, err := proof.VerifyHeight(chaintest.ChainID, root, known, encoded, c.Genesis.Time)
				require.NoError(b, err)
			}
			b.ReportMetric(float64(len(encoded)), "bytes")
		})
	}
}

func TestClaimsOfFormerKeysArePruned(t *testing.T) {
	c := newChain(1)
	own, former := newClaim(c, 0, "cluster", 1), prooftest.NewFormerClaims(chain.MaxClaimEntries)
	c.CommitBlock(former)
	height := verifyLatest(t, c)
	require.NotZero(t, height.Claims(former[0].Validator))
	for _, claims := range [][]*chain.Claim{{own}, nil} {
		c.CommitBlock(claims)
		var err error
		height, err = verifyFromGenesis(c, proofenc.EncodeHeight(c.GetView(), false), height)
		require.NoError(t, err)
		require.Nil(t, height.Claims(former[0].Validator).Latest)
		require.NotZero(t, height.Claims(own.Validator))
	}
}

func TestClaimsFromBeforePruningCannotBeReplayed(t *testing.T) {
	c := newChain(1, 1)
	oldClaim := newClaim(c, 0, "old", 1)
	key := oldClaim.Validator
	signClaim := func(claim *chain.Claim) *chain.Claim {
		signature := ed25519.Sign(c.Keys[key], claim.SignBytes(chaintest.ChainID, c.State.GenesisHash))
		return claim.WithSignatures([]chain.ClaimSignature{{Signer: key, Signature: chain.Signature(signature)}}, nil)
	}
	require.NoError(t, c.State.CheckClaim(signClaim(oldClaim)))
	c.CommitBlock([]*chain.Claim{oldClaim}, chain.Validator{PublicKey: key})
	uncommitted := newClaim(c, 0, "old", 1)
	c.CommitBlock(nil)
	c.CommitBlock(prooftest.NewFormerClaims(chain.MaxClaimEntries), chain.Validator{PublicKey: key, Power: 1})
	c.CommitBlock(prooftest.NewFormerClaims(1))

	state, err := chain.StateFromProto(c.State.ToProto())
	require.NoError(t, err)
	require.ErrorIs(t, state.CheckClaim(signClaim(oldClaim)), chain.ErrStaleClaim)
	require.ErrorIs(t, state.CheckClaim(signClaim(uncommitted)), chain.ErrStaleClaim)
	uncommitted.Sequence++
	require.NoError(t, state.CheckClaim(signClaim(uncommitted)))
}

func TestLargestClaimTableFitsIntoFrame(t *testing.T) {
	claim := newClaim(newChain(1), 0, "cluster", chain.MaxClaimMembers)
	claim.OperatorID = newHash("operator")
	claim.Sequence = math.MaxUint64
	for index := range claim.Members {
		claim.Members[index].Incarnation = chain.Incarnation{Counter: math.MaxUint64, Random: math.MaxUint64}
	}
	const framingBytes, bytesPerValidator = 32, 400
	entryBytes := 2*claim.ToProto().SizeVT() + framingBytes
	require.Less(t, chain.MaxClaimEntries*entryBytes+chain.MaxActiveValidators*bytesPerValidator,
		protocol.MaxNodeFrameBytes)
}

func TestLinksLeadFromOutdatedRoot(t *testing.T) {
	c := newChain(1, 1, 1, 1)
	replaceValidators(c, 4, 1)
	replaceValidators(c, 1, 1)
	c.CommitBlock(nil)
	encodeLinks := func(height int64, edit func(*proofenc.Link)) []byte {
		return proofenc.EncodeLinks(1, height, proofenc.LinkSource{LoadAfter: func(below int64) *proofenc.Link {
			if below >= c.State.Height {
				return nil
			}
			link := c.GetLink(below + 1)
			edit(link)
			return link
		}})
	}
	latest, keepLink := c.EncodeHeight(c.GetHeight()), func(*proofenc.Link) {}
	links := encodeLinks(c.GetHeight(), keepLink)
	height, err := verifyFromGenesis(c, slices.Concat(latest, links))
	require.NoError(t, err)
	var wire proofpb.HeightProof
	require.NoError(t, wire.UnmarshalVT(links))
	require.Len(t, wire.Links, 4, "the first, the last and one for each change")
	require.Empty(t, encodeLinks(1, keepLink))
	_, err = verifyFromGenesis(c, slices.Concat(c.EncodeHeight(3), encodeLinks(2, keepLink)), height)
	require.ErrorIs(t, err, proof.ErrUntrusted, "a link never leads back to former validators")
	wire.Links = wire.Links[2:]
	_, err = verifyFromGenesis(c, slices.Concat(latest, chain.MustMarshal(&wire)))
	require.ErrorIs(t, err, proof.ErrUntrusted)

	for expected, edit := range map[string]func(*proofenc.Link){
		"validator set has hash": func(link *proofenc.Link) { link.NextValidators = c.State.Validators },
		"commit is for block":    func(link *proofenc.Link) { link.Header.AppHash = []byte{1} },
		"signature":              func(link *proofenc.Link) { link.Commit.Round++ },
	} {
		_, err = verifyFromGenesis(c, slices.Concat(latest, encodeLinks(c.GetHeight(), edit)))
		require.ErrorContains(t, err, expected)
	}
}
