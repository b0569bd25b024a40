package recovery

import (
	"slices"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/proof/proofpb"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/session/base"
)

// maxOpenChallenges bounds the challenges that await the replicas' attestations. The oldest is dropped.
const maxOpenChallenges = 2 * maxSharedBroadcasts

// attester passes challenges to the key-holding replicas, and their attestations to the collector.
type attester struct {
	*roles
	challenges []*openChallenge
}

type openChallenge struct {
	digest     chain.Hash
	collector  chain.Address
	polkaRound int32
	// answers has the signatures that have been sent. The holders of one cluster mostly give the same one.
	answers []chain.Signature
}

func (a *attester) handleChallenge(challenge *proofpb.Challenge) {
	if _, isAttester := a.attesters.FindIndex(a.Address); !isAttester {
		return
	}
	encoded := a.encodeChallenge(challenge)
	a.challenges = base.AppendBounded(a.challenges, &openChallenge{
		digest:    encoded.digest,
		collector: chain.Address(challenge.Collector), polkaRound: challenge.PolkaRound,
	}, maxOpenChallenges)
	frame := protocol.NodeFrame{Control: &protocol.NodeControl{Challenge: &protocol.ChallengeRequest{
		Height: a.GetHeight(), Encoded: encoded.encoded, Halted: a.IsHalted(), Observed: a.HighestSeen,
		NextValidatorsHash: a.View.State.NextValidators.Hash(),
	}}}
	for _, endpoint := range slices.Concat(a.Clusters...) {
		isRedundant := a.Standby && a.IsOverloaded() && endpoint.Status.NodeCount > 1
		if endpoint.Status.HoldsKey && !isRedundant {
			a.SendAtHeight(endpoint, a.GetHeight(), frame)
		}
	}
}

func (a *attester) sendAnswer(attestation *protocol.Attestation) {
	index := slices.IndexFunc(a.challenges, func(open *openChallenge) bool {
		return open.digest == attestation.Challenge
	})
	if index < 0 || slices.Contains(a.challenges[index].answers, attestation.Signature) {
		return
	}
	challenge, answer := a.challenges[index], NewAnswer(attestation)
	challenge.answers = append(challenge.answers, attestation.Signature)
	if polka := a.Certificates.LoadHighestPolka(); polka != nil && attestation.LockRound > challenge.polkaRound {
		answer.Polka = a.View.State.Validators.TrimToQuorum(polka).ToProto()
	}
	a.send(challenge.collector, answer)
}
