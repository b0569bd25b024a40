package recovery

import (
	"encoding/binary"
	"slices"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/proof/proofpb"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/session/base"
)

const (
	// maxOpenChallenges bounds the challenges that await the replicas' attestations. The oldest is dropped.
	maxOpenChallenges = 2 * maxSharedBroadcasts
	// polkaSampleSize is the expected number of attesters that send a collector the polka which its challenge lacks. The
	// copies of 1,000 attesters would take 43 MB.
	polkaSampleSize = 16
)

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
	// isPolkaOmitted is set if an answer has left the polka to other attesters.
	isPolkaOmitted bool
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
	for _, cluster := range a.Clusters {
		for _, endpoint := range cluster {
			isRedundant := a.Standby && a.IsOverloaded() && endpoint.Status.NodeCount > 1
			// A replica without a majority answers nothing, and must get the first challenge after its peers return.
			if endpoint.Status.HoldsKey && !isRedundant &&
				(!cluster.IsReachable() || a.uploads.admitChallenge(a.Now, endpoint.ID, encoded.digest)) {
				a.SendAtHeight(endpoint, a.GetHeight(), frame)
			}
		}
	}
}

func (a *attester) sendAnswer(endpoint *base.Endpoint, attestation *protocol.Attestation) {
	a.uploads.noteAnswer(endpoint.ID, attestation.Challenge)
	index := slices.IndexFunc(a.challenges, func(open *openChallenge) bool {
		return open.digest == attestation.Challenge
	})
	if index < 0 || slices.Contains(a.challenges[index].answers, attestation.Signature) {
		return
	}
	challenge, answer := a.challenges[index], NewAnswer(attestation)
	challenge.answers = append(challenge.answers, attestation.Signature)
	if polka := a.Certificates.LoadHighestPolka(); polka != nil && attestation.LockRound > challenge.polkaRound {
		if a.shouldAttachPolka(index, attestation.Signature) {
			answer.Polka = a.View.State.Validators.TrimToQuorum(polka).ToProto()
		} else {
			challenge.isPolkaOmitted = true
		}
	}
	a.send(challenge.collector, answer)
}

// shouldAttachPolka draws the sample for the challenge at index. If an earlier sample has not brought that collector
// the polka, this attester may be its only holder.
func (a *attester) shouldAttachPolka(index int, signature chain.Signature) bool {
	return int(binary.BigEndian.Uint16(signature[:]))%a.attesters.Len() < polkaSampleSize ||
		slices.ContainsFunc(a.challenges[:index], func(earlier *openChallenge) bool {
			return earlier.isPolkaOmitted && earlier.collector == a.challenges[index].collector
		})
}
