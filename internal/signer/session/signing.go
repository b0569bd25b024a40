package session

import (
	"fmt"
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

const (
	// MaxPendingRequests bounds the unanswered requests. The oldest expires.
	MaxPendingRequests = 32
	// contestTimeout is how long a signature may still take after one replica has refused.
	contestTimeout = 300 * time.Millisecond
)

type signing struct {
	requests []*pendingRequest
	// certificates caches the last encoding of each kind.
	certificates [protocol.CertificateKindCount]protocol.Certificate
	// roundCertificate is the last one that a request has carried.
	roundCertificate chain.Certificate
	hedge            HedgePolicy[*endpoint]
}

// pendingRequest lives until it has a signature or its height has passed.
type pendingRequest struct {
	protocol.VoteRequest
	certificates      []protocol.Certificate
	started, nextSend time.Duration
	// onlyAsked is the one key holder that has the request until hedgeTime, and nil once all have it.
	onlyAsked *endpoint
	hedgeTime time.Duration
	// refusal is the most informative so far. It becomes the result at refusalDeadline.
	refusal         protocol.VoteReply
	refusalDeadline time.Duration
	// refusedBy lists endpoints that have refused, and provenTo those that have had a progress proof.
	refusedBy, provenTo []*endpoint
	// resentTo lists the endpoints that have had a repeat since the last upload, which may have been lost.
	resentTo []*endpoint
	// isConcluded means that a refusal has been reported. A signature that still arrives is reported too.
	isConcluded bool
}

// Sign asks for a signature. The session repeats the request across reconnections and fences.
func (session *Session) Sign(now time.Duration, request protocol.SignRequest) {
	session.now = now
	message := request.Message
	if err := session.checkRequest(message); err != nil {
		session.reportResult(protocol.SignResult{Requested: message, Outcome: protocol.OutcomeRefused, Reason: err.Error()})
		return
	}
	if len(session.signing.requests) == MaxPendingRequests {
		session.expireRequest(session.signing.requests[0])
		session.signing.requests = slices.Delete(session.signing.requests, 0, 1)
	}
	pending := &pendingRequest{started: now, nextSend: now + retryInterval, certificates: session.encodeCertificates(request)}
	pending.ID = session.nextID()
	pending.Proposition = protocol.Proposition{
		Vote: protocol.Vote{Message: message}, Sequence: session.getSequence(message.Height), ProofOfLockRound: request.ProofOfLockRound,
	}
	for _, certificate := range pending.certificates {
		pending.Needs[certificate.Kind] = certificate.Rank
	}
	if message.Height == session.getHeight() && len(request.RoundCertificate) > 0 {
		session.signing.roundCertificate = request.RoundCertificate
	}
	session.signing.requests = append(session.signing.requests, pending)
	session.sendNewRequest(pending)
}

// checkRequest refuses heights for which the view does not determine the claim in force.
func (session *Session) checkRequest(message chain.Message) error {
	if session.view.State == nil {
		return fmt.Errorf("request %v precedes the first view", message.Position)
	}
	if height := session.getHeight(); message.Height < height-1 || message.Height > height+1 {
		return fmt.Errorf("request %v is not within one height of the node's height %d", message.Position, height)
	}
	return message.Validate()
}

func (session *Session) sendRequest(endpoint *endpoint, request *pendingRequest, isRepeat bool) {
	frame := &protocol.NodeFrame{Requests: []protocol.VoteRequest{request.VoteRequest}}
	for _, certificate := range request.certificates {
		if uploaded := &endpoint.uploaded[certificate.Kind]; isRepeat || endpoint.upload != protocol.UploadOnDemand && certificate.IsAbove(*uploaded) {
			*uploaded = certificate.Rank
			frame.Certificates = append(frame.Certificates, certificate)
		}
	}
	if slices.Contains(request.provenTo, endpoint) {
		frame.Progress = session.buildProgressProofs()
	}
	session.sendFrame(endpoint, frame)
}

// resendRequest repeats an upload only if the replica then asks for it. Repeated certificates would make a slow
// replica slower still.
func (session *Session) resendRequest(endpoint *endpoint, request *pendingRequest) {
	if !slices.Contains(request.resentTo, endpoint) {
		request.resentTo = append(request.resentTo, endpoint)
	}
	session.sendRequest(endpoint, request, false)
}

// resendUnblocked repeats the requests that a replica's new status may let through.
func (session *Session) resendUnblocked(endpoint *endpoint, previous *protocol.KeyStatus) {
	for _, request := range session.signing.requests {
		wasBlocked := previous == nil || !canSign(previous, request) || previous.Burn != endpoint.status.Burn
		if wasBlocked && !request.isConcluded && canSign(endpoint.status, request) {
			session.resendRequest(endpoint, request)
		}
	}
}

func canSign(status *protocol.KeyStatus, request *pendingRequest) bool {
	return status != nil && status.HoldsKey && status.GetGroup(request.Sequence).Member
}

func (session *Session) handleVoteReply(endpoint *endpoint, reply *protocol.VoteReply) {
	if reply.ID == 0 && reply.Outcome == protocol.OutcomeSigned {
		session.readBack.addIssued(reply.Signed)
		return
	}
	index := slices.IndexFunc(session.signing.requests, func(request *pendingRequest) bool { return request.ID == reply.ID })
	if index < 0 {
		return
	}
	request := session.signing.requests[index]
	if reply.Outcome != protocol.OutcomeNeedsCertificates {
		request.hedgeTime = session.now
	}
	switch reply.Outcome {
	case protocol.OutcomeSigned:
		session.signing.hedge.RecordSignature(endpoint, endpoint.roundTrip, session.now-request.started)
		session.signing.requests = slices.Delete(session.signing.requests, index, index+1)
		session.readBack.noteSigned(request.Position)
		session.ObserveSignature(session.now, reply.Signed)
		session.reportResult(protocol.SignResult{Requested: request.Message, Outcome: reply.Outcome, Signed: reply.Signed, PrimarySilent: reply.PrimarySilent})
	case protocol.OutcomeFenced:
	case protocol.OutcomeNeedsCertificates:
		index := slices.Index(request.resentTo, endpoint)
		if index >= 0 {
			request.resentTo = slices.Delete(request.resentTo, index, index+1)
		}
		if index >= 0 || lacksUpload(endpoint, request) {
			session.sendRequest(endpoint, request, true)
		}
	case protocol.OutcomeNeedsProgressProof:
		if !slices.Contains(request.provenTo, endpoint) {
			request.provenTo = append(request.provenTo, endpoint)
			session.sendRequest(endpoint, request, true)
			return
		}
		// The reply may also answer a copy that was sent before the proof, so it is not final.
		session.noteRefusal(request, protocol.VoteReply{Outcome: protocol.OutcomeRefused, Reason: reply.Reason})
	case protocol.OutcomeContested:
		session.noteRefusal(request, protocol.VoteReply{Outcome: reply.Cause, Lock: reply.Lock, Reason: "replicas have accepted different messages"})
	default:
		if !slices.Contains(request.refusedBy, endpoint) {
			request.refusedBy = append(request.refusedBy, endpoint)
		}
		session.noteRefusal(request, *reply)
	}
}

func lacksUpload(endpoint *endpoint, request *pendingRequest) bool {
	return slices.ContainsFunc(request.certificates, func(certificate protocol.Certificate) bool {
		return certificate.IsAbove(endpoint.uploaded[certificate.Kind])
	})
}

// refusalPriority lists the refusals from the least to the most informative.
var refusalPriority = []protocol.Outcome{
	protocol.OutcomeRefused, protocol.OutcomeNilOnly, protocol.OutcomeClosed, protocol.OutcomeBurned, protocol.OutcomeLocked,
}

func (session *Session) noteRefusal(request *pendingRequest, reply protocol.VoteReply) {
	if slices.Index(refusalPriority, reply.Outcome) <= slices.Index(refusalPriority, request.refusal.Outcome) {
		return
	}
	request.refusal, request.refusalDeadline = reply, session.now+contestTimeout
	// The attestations that lift the restriction are on their way, and a nil prevote would waste the round.
	if reply.Outcome == protocol.OutcomeNilOnly {
		request.refusalDeadline = session.now + 3*session.getWavePeriod()
	}
}

func (session *Session) isRefusedByAll(request *pendingRequest) bool {
	return len(request.refusedBy) > 0 && request.refusal.Outcome != protocol.OutcomeNilOnly &&
		!slices.ContainsFunc(session.endpoints, func(endpoint *endpoint) bool {
			return canSign(endpoint.status, request) && !slices.Contains(request.refusedBy, endpoint)
		})
}

func (session *Session) advanceRequests() {
	session.signing.requests = slices.DeleteFunc(session.signing.requests, func(request *pendingRequest) bool {
		isPast := request.Height < session.view.State.Height
		if isPast {
			session.expireRequest(request)
		}
		return isPast
	})
	for _, request := range session.signing.requests {
		session.hedgeRequest(request)
		switch {
		case request.isConcluded:
		case request.refusal.Outcome != 0 && (session.isRefusedByAll(request) || session.hasReached(request.refusalDeadline)):
			session.reportRefusal(request)
		default:
			session.repeatRequest(request)
		}
	}
	session.uploadCommitAhead()
}

func (session *Session) repeatRequest(request *pendingRequest) {
	canAnswer := func(endpoint *endpoint) bool { return canSign(endpoint.status, request) }
	if !slices.ContainsFunc(session.endpoints, canAnswer) || !session.isDue(&request.nextSend, retryInterval) {
		return
	}
	for _, endpoint := range session.endpoints {
		if canAnswer(endpoint) {
			session.resendRequest(endpoint, request)
		}
	}
}

func (session *Session) reportRefusal(request *pendingRequest) {
	request.isConcluded = true
	result := protocol.SignResult{Requested: request.Message, Outcome: request.refusal.Outcome, Reason: request.refusal.Reason}
	if result.Outcome == protocol.OutcomeLocked {
		result.Lock = request.refusal.Lock
	}
	session.reportResult(result)
	// Another node of the key is ahead, and has left its votes and certificates with the signer.
	if result.Outcome == protocol.OutcomeClosed || result.Outcome == protocol.OutcomeLocked {
		session.requestReadBack()
	}
}

func (session *Session) expireRequest(request *pendingRequest) {
	if !request.isConcluded {
		session.reportResult(protocol.SignResult{Requested: request.Message, Outcome: protocol.OutcomeExpired, Reason: session.describeSilence(request)})
	}
}

func (session *Session) describeSilence(request *pendingRequest) string {
	if !slices.ContainsFunc(session.clusters, cluster.isReachable) {
		return "the node reached no majority of replicas"
	}
	if !slices.ContainsFunc(session.clusters, func(cluster cluster) bool { return cluster.hasMajority(isMemberOf(request.Sequence)) }) {
		return "the key was fenced"
	}
	return "no majority of replicas made the vote durable in time"
}

func (session *Session) reportResult(result protocol.SignResult) {
	session.output.Results = append(session.output.Results, result)
	session.presence.noteResult(result)
}
