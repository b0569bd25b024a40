package proof_test

import (
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/chain/chaintest"
	"github.com/haltsafe/haltsafe/internal/signer/proof"
	"github.com/haltsafe/haltsafe/internal/signer/proof/proofpb"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

// newGrant requests windows 1 and 2 of the height and of the next.
func (c *haltedChain) newGrant(process uint64) protocol.GrantRequest {
	first := protocol.Window{Height: c.GetHeight(), Index: 1}
	return protocol.GrantRequest{
		Validator:   c.requester.Validator.Address(),
		WindowRange: protocol.WindowRange{First: first, LaterCount: 1, CoversNextHeight: true},
		Target:      protocol.NewGrantTarget(c.requester.ClusterID, [protocol.MaxReplicas]uint64{process, process, process}),
	}
}

func (c *haltedChain) verifyGrants(entries ...[]proof.Entry) (grants []protocol.Grant, err error) {
	encoded := c.EncodeEvidence(slices.Concat(entries...), noCertificate)
	proven, err := proof.VerifyGrants(c.height, c.requester.Validator.Address(), encoded)
	for _, grant := range proven {
		grants = append(grants, grant.Get())
	}
	return grants, err
}

func TestGrantNeedsQuorumThatAnswersAndDoesNotRefuse(t *testing.T) {
	c := newChainOfFour(t)
	grant, rival, foreign := c.newGrant(1), c.newGrant(2), c.newGrant(1)
	foreign.Validator = c.State.Validators.At(1).Address
	c.challenge = c.NewGrantChallenge(c.requester.Validator, grant, rival, foreign)
	refusing := c.newAttestation(protocol.StateRestored, 0)
	refusing.Pending = []protocol.PendingClaim{
		rival.ListCovered()[1].ToRefusal(), grant.ListCovered()[2].ToRefusal(), foreign.ListCovered()[3].ToRefusal(),
	}

	grants, err := c.verifyGrants(c.attest(continuous, 0, 0, 1), c.Attest(c.challenge, refusing, 2))
	require.NoError(t, err)
	require.Equal(t, slices.Concat(grant.ListCovered()[:2], grant.ListCovered()[3:], rival.ListCovered()[2:]), grants)

	for name, third := range map[string][]proof.Entry{
		"absent":            nil,
		"without custody":   c.attest(protocol.StateNone, 0, 2),
		"for other process": c.Attest(c.NewGrantChallenge(c.requester.Validator, c.newGrant(3)), refusing, 2),
	} {
		_, err = c.verifyGrants(c.attest(continuous, 0, 0, 1), third)
		require.ErrorIs(t, err, proof.ErrInsufficient, "the third attester is %s", name)
	}
	_, err = c.verifyGrants()
	require.ErrorIs(t, err, proof.ErrInsufficient)
	_, err = proof.VerifyGrants(c.height, grant.Validator, []byte{0xff})
	require.ErrorContains(t, err, "decode evidence")
}

func TestNodeJudgesGrantByQuorumInAnyState(t *testing.T) {
	c := newChainOfFour(t)
	attesters := proof.NewAttesterSet(c.State)
	require.Equal(t, proof.Insufficient, attesters.JudgeGrant(c.attest(continuous, 0, 0, 1)))
	require.Equal(t, proof.Sufficient, attesters.JudgeGrant(c.attest(protocol.StateRestored, 0, 0, 1, 2)))
}

func TestGrantOfNextHeightNeedsQuorumOfItsValidators(t *testing.T) {
	newcomer, _ := chaintest.NewKey("newcomer")
	c := newHaltedChain(t, []int64{1, 1, 1, 1}, nil, chain.Validator{PublicKey: newcomer, Power: 2})
	c.challenge = c.NewGrantChallenge(c.requester.Validator, c.newGrant(1))
	grants, err := c.verifyGrants(c.attest(continuous, 0))
	require.NoError(t, err)
	require.Equal(t, c.newGrant(1).ListCovered()[:2], grants)
}

func TestChallengeRefusesGrantThatItsValidatorHasNotSigned(t *testing.T) {
	c := newChainOfFour(t)
	grant, forged, unknown := c.newGrant(1), c.newGrant(2), c.newGrant(1)
	forged.Validator, unknown.Validator = c.State.Validators.At(1).Address, chain.Address{1}
	wire := c.NewGrantChallenge(c.requester.Validator, grant, forged, unknown, c.newGrant(3), c.newGrant(4))
	// The neutral point with a zero scalar is a valid signature under the zero key.
	wire.Requests[2].Grants[0].Signature = new(chain.Signature{1})[:]
	wire.Requests[3].Grants[0].Target, wire.Requests[4].Grants[0].Signature = nil, nil

	challenge, err := proof.VerifyChallenge(c.height, chain.MustMarshal(wire))
	require.NoError(t, err)
	require.Equal(t, protocol.AttesterRecord{Grants: grant.ListCovered()}, challenge.Record())
	require.ElementsMatch(t, []protocol.PendingClaim{
		forged.ListCovered()[1].ToRefusal(), forged.ListCovered()[3].ToRefusal(),
		unknown.ListCovered()[1].ToRefusal(), unknown.ListCovered()[3].ToRefusal(),
	}, challenge.ListRejectedClaims())

	wire.Requests[0].Validator = nil
	require.Empty(t, proof.DecodeGrantRequests(c.GetHeight(), wire.Requests[0]))
}

func TestGrantNeedsQuorumWhoseChallengesCoverItsWindow(t *testing.T) {
	c := newChainOfFour(t)
	long, short := c.newGrant(1), c.newGrant(1)
	short.First.Index, short.LaterCount, short.CoversNextHeight = 2, 0, false
	c.challenge = c.NewGrantChallenge(c.requester.Validator, long)
	third := c.Attest(c.NewGrantChallenge(c.requester.Validator, short), c.newAttestation(continuous, 0), 2)
	grants, err := c.verifyGrants(c.attest(continuous, 0, 0, 1), third)
	require.NoError(t, err)
	require.Equal(t, short.ListCovered(), grants)
}

func TestCollectorCannotChangeRangeOfRequest(t *testing.T) {
	c := newChainOfFour(t)
	for name, test := range map[string]struct {
		edit         func(*proofpb.GrantRequest)
		refusalCount int
	}{
		"other first window": {func(wire *proofpb.GrantRequest) { wire.WindowIndex++ }, 2},
		"more windows":       {func(wire *proofpb.GrantRequest) { wire.LaterWindowCount++ }, 2},
		"one height":         {func(wire *proofpb.GrantRequest) { wire.CoversNextHeight = false }, 1},
		"too many windows":   {func(wire *proofpb.GrantRequest) { wire.LaterWindowCount = protocol.MaxRequestWindows }, 0},
		"negative count":     {func(wire *proofpb.GrantRequest) { wire.LaterWindowCount = -1 }, 0},
		"first window":       {func(wire *proofpb.GrantRequest) { wire.WindowIndex = 0 }, 0},
		"beyond all rounds":  {func(wire *proofpb.GrantRequest) { wire.WindowIndex = math.MaxInt32 }, 0},
	} {
		wire := c.NewGrantChallenge(c.requester.Validator, c.newGrant(1))
		test.edit(wire.Requests[0].Grants[0])
		challenge, err := proof.VerifyChallenge(c.height, chain.MustMarshal(wire))
		require.NoError(t, err)
		require.Empty(t, challenge.Record().Grants, name)
		require.Len(t, challenge.ListRejectedClaims(), test.refusalCount, name)
		require.Len(t, proof.DecodeGrantRequests(c.GetHeight(), wire.Requests[0]), min(test.refusalCount, 1), name)
	}
}
