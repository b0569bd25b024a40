package recovery

import (
	"bytes"
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/proof"
	"github.com/haltsafe/haltsafe/internal/signer/proof/proofpb"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/session/base"
	"github.com/haltsafe/haltsafe/internal/signer/session/recovery/recoverypb"
)

const (
	// vetoSendCount is how often a veto is sent. A fenced author answers no announcement, so nothing else would replace
	// a lost one.
	vetoSendCount = 4
	maxOpenVetoes = 4 * protocol.MaxReplicas
)

// vetoRelay shows the replicas the requests of their possible clones, and carries their vetoes to the key's other
// nodes. It does so at any height, and on a live chain too.
type vetoRelay struct {
	*base.Context
	vetoes []*openVeto
}

type openVeto struct {
	protocol.Veto
	sendCount int
	nextSend  time.Duration
}

// handleChallenge also shows a clone the requests of the fenced replicas here. Their own challenge may have passed
// before the clone started, and the clone vetoes them if it has the higher nonce.
func (r *vetoRelay) handleChallenge(challenge *proofpb.Challenge) {
	own := &proofpb.AttestationRequest{Validator: r.Address[:]}
	for _, status := range r.inspectRequests(challenge.Requests...) {
		// A replica that is vetoed already would get a veto for each new nonce.
		mayProve := func(group protocol.GroupStatus) bool { return group.Listed || group.Member }
		if status.Fence != nil && slices.ContainsFunc(status.Groups, mayProve) {
			addNonce(own, status)
		}
	}
	if len(own.Nonces) > 0 {
		queuePayload(r.Context, r.Address, NewPayload(r.GetHeight(), own))
	}
}

// inspectRequests shows requests to the replicas whose identity they bear, and returns the statuses of those.
func (r *vetoRelay) inspectRequests(requests ...*proofpb.AttestationRequest) (cloned []*protocol.KeyStatus) {
	own := &proofpb.Challenge{}
	for _, request := range requests {
		if bytes.Equal(request.GetValidator(), r.Address[:]) {
			own.Requests = append(own.Requests, request)
		}
	}
	for _, endpoint := range r.Endpoints {
		isOfClone := func(request *proofpb.AttestationRequest) bool { return bearsIdentity(request, endpoint.Status) }
		if endpoint.Status != nil && slices.ContainsFunc(own.Requests, isOfClone) {
			request := &protocol.ChallengeRequest{
				Height: r.GetHeight(), Encoded: chain.MustMarshal(own), VetoOnly: true,
			}
			r.SendAtHeight(endpoint, r.GetHeight(), protocol.NodeFrame{
				Control: &protocol.NodeControl{Challenge: request},
			})
			cloned = append(cloned, endpoint.Status)
		}
	}
	return cloned
}

// bearsIdentity reports whether request has the identity of the replica, or of the machine that it replaces, with
// another nonce than the replica's.
func bearsIdentity(request *proofpb.AttestationRequest, status *protocol.KeyStatus) bool {
	nonces := proof.ListNonces(request, status.Replica.Member.Identity, status.ProofIdentity)
	return slices.ContainsFunc(nonces, func(nonce uint64) bool { return nonce != status.Nonce })
}

func (r *vetoRelay) addVeto(veto protocol.Veto) {
	if !slices.ContainsFunc(r.vetoes, func(open *openVeto) bool { return open.Veto == veto }) {
		r.vetoes = base.AppendBounded(r.vetoes, &openVeto{Veto: veto}, maxOpenVetoes)
	}
}

func (r *vetoRelay) repeatVetoes() {
	for _, veto := range r.vetoes {
		if r.TryRepeat(&veto.nextSend, base.RetryInterval) {
			veto.sendCount++
			wire := &recoverypb.Veto{
				Nonce: veto.Nonce, Process: veto.Process, MinSequence: veto.MinSequence, Signature: veto.Signature[:],
			}
			queuePayload(r.Context, r.Address, NewPayload(r.GetHeight(), wire))
			r.deliverVeto(wire)
		}
	}
	r.vetoes = slices.DeleteFunc(r.vetoes, func(veto *openVeto) bool { return veto.sendCount == vetoSendCount })
}

func (r *vetoRelay) deliverVeto(wire *recoverypb.Veto) {
	veto := &protocol.Veto{Nonce: wire.Nonce, Process: wire.Process, MinSequence: wire.MinSequence}
	if chain.CopyExact("veto signature", veto.Signature[:], wire.Signature) != nil {
		return
	}
	for _, endpoint := range r.Endpoints {
		if endpoint.Status != nil && endpoint.Status.Nonce == veto.Nonce {
			r.SendControl(endpoint, protocol.NodeControl{Veto: veto})
		}
	}
}
