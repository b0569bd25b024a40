package session

import (
	"fmt"
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/session/base"
	"github.com/haltsafe/haltsafe/internal/signer/session/recovery"
)

const (
	// MaxPendingRequests bounds the unanswered requests. The oldest expires.
	MaxPendingRequests = 32
	// contestTimeout is how long a signature may still take after one replica has refused.
	contestTimeout = 300 * time.Millisecond
	// lateGrantTimeout is how long the next proposer waits for the precommit of a regular signer.
	lateGrantTimeout = 1500 * time.Millisecond
)

// signClient sends requests for signatures, and turns the replicas' replies into one result each.
type signClient struct {
	*base.Context
	reader   *recordReader
	requests []*pendingRequest
	hedge    HedgePolicy[*base.Endpoint]
	// precommits has the results of recent heights, by height modulo its length.
	precommits [4]protocol.SignResult
	// firstHeight is that of the session's first view.
	firstHeight int64
}

// pendingRequest lives until it has a signature or its height has passed.
type pendingRequest struct {
	protocol.VoteRequest
	certificates      []protocol.Certificate
	started, nextSend time.Duration
	// onlyAsked is the one key holder that has the request until hedgeTime, and nil once all have it.
	onlyAsked *base.Endpoint
	hedgeTime time.Duration
	// refusal is the most informative so far. It becomes the result at refusalDeadline.
	refusal         protocol.VoteReply
	refusalDeadline time.Duration
	refusedBy       []*base.Endpoint
	// resentTo lists the endpoints that have had a repeat since the last upload, which may have been lost.
	resentTo []*base.Endpoint
	// isConcluded means that a refusal has been reported. A signature that still arrives is reported too.
	isConcluded bool
	// isDeferred keeps the request from the replicas while awaitsLatePrecommit holds.
	isDeferred bool
}

func (c *signClient) requestSignature(request protocol.SignRequest) {
	message := request.Message
	if err := c.checkRequest(message); err != nil {
		c.reportResult(protocol.SignResult{Requested: message, Outcome: protocol.OutcomeRefused, Reason: err.Error()})
		return
	}
	if len(c.requests) == MaxPendingRequests {
		c.expireRequest(c.requests[0])
	}
	pending := &pendingRequest{
		started: c.Now, nextSend: c.Now + base.RetryInterval, certificates: c.encodeCertificates(request),
	}
	pending.ID = c.NewID()
	pending.Message = message
	pending.Sequence = c.GetSequence(message.Height)
	pending.ProofOfLockRound = request.ProofOfLockRound
	c.requests = base.AppendBounded(c.requests, pending, MaxPendingRequests)
	if pending.isDeferred = c.awaitsLatePrecommit(pending); !pending.isDeferred {
		c.sendNewRequest(pending)
	}
}

// awaitsLatePrecommit reports whether request would close the slot of a precommit for the last block that may be
// waiting for its grant.
func (c *signClient) awaitsLatePrecommit(request *pendingRequest) bool {
	commit := c.View.LastCommit
	if commit == nil || request.Height <= commit.Height || commit.Round < protocol.FirstWindowRoundCount ||
		!protocol.HasWindows(c.View.State.Rules) {
		return false
	}
	isLate := func(other *pendingRequest) bool { return other.Message == commit.Message && !other.isConcluded }
	return slices.ContainsFunc(c.requests, isLate) && !c.AwaitDeadline(c.GetHeightStart()+lateGrantTimeout)
}

// checkRequest refuses heights for which the view does not determine the claim in force.
func (c *signClient) checkRequest(message chain.Message) error {
	if c.View.State == nil {
		return fmt.Errorf("request %v precedes the first view", message.Position)
	}
	if height := c.GetHeight(); message.Height < height-1 || message.Height > height+1 {
		return fmt.Errorf("request %v is not within one height of the node's height %d", message.Position, height)
	}
	return message.Validate()
}

// encodeCertificates returns those that justify the request's vote. The last commit is part of the height's proof.
func (c *signClient) encodeCertificates(request protocol.SignRequest) (certificates []protocol.Certificate) {
	polka := request.Polka
	isLatePrecommit := polka != nil && polka.Step == chain.StepPrecommit
	if votes := request.RoundCertificate; len(votes) > 0 && !isLatePrecommit {
		certificates = append(certificates, c.Certificates.EncodeRoundOpening(request.Message.Round, votes))
	}
	if polka != nil && !polka.Block.IsNil() {
		certificates = append(certificates, c.Certificates.EncodeQuorum(polka))
	}
	return certificates
}

func (c *signClient) sendRequest(endpoint *base.Endpoint, request *pendingRequest, isUploadRequested bool) {
	if request.isDeferred {
		return
	}
	frame := protocol.NodeFrame{Requests: []protocol.VoteRequest{request.VoteRequest}}
	for _, certificate := range request.certificates {
		uploaded := &endpoint.Uploaded[certificate.Kind]
		if isUploadRequested || endpoint.Upload != protocol.UploadOnDemand && certificate.IsAbove(*uploaded) {
			*uploaded = certificate.Rank
			frame.Certificates = append(frame.Certificates, certificate)
		}
	}
	c.SendFrame(endpoint, frame)
}

// resendRequest repeats an upload only if the replica then asks for it. Repeated certificates would make a slow
// replica slower still.
func (c *signClient) resendRequest(endpoint *base.Endpoint, request *pendingRequest) {
	if !slices.Contains(request.resentTo, endpoint) {
		request.resentTo = append(request.resentTo, endpoint)
	}
	c.sendRequest(endpoint, request, false)
}

// resendUnblocked repeats the requests that a replica's new status may let through.
func (c *signClient) resendUnblocked(endpoint *base.Endpoint, previous *protocol.KeyStatus) {
	for _, request := range c.requests {
		wasBlocked := !canSign(previous, request) || previous.FencedRounds != endpoint.Status.FencedRounds ||
			!slices.Equal(previous.GrantedWindows, endpoint.Status.GrantedWindows)
		if wasBlocked && !request.isConcluded && canSign(endpoint.Status, request) {
			c.resendRequest(endpoint, request)
		}
	}
}

// resendAtHeight repeats the requests whose certificates a replica could not verify without the proof of height.
func (c *signClient) resendAtHeight(endpoint *base.Endpoint, height int64) {
	for _, request := range c.requests {
		if request.Height == height && !request.isConcluded && canSign(endpoint.Status, request) {
			c.sendRequest(endpoint, request, true)
		}
	}
}

func canSign(status *protocol.KeyStatus, request *pendingRequest) bool {
	return status != nil && status.HoldsKey && status.GetGroup(request.Sequence).Member
}

func (c *signClient) handleReply(endpoint *base.Endpoint, reply *protocol.VoteReply) {
	if reply.ID == 0 && reply.Outcome == protocol.OutcomeSigned {
		c.reader.addIssued(reply.Signed)
		return
	}
	index := slices.IndexFunc(c.requests, func(request *pendingRequest) bool { return request.ID == reply.ID })
	if index < 0 {
		return
	}
	request := c.requests[index]
	if reply.Outcome != protocol.OutcomeNeedsCertificates {
		request.hedgeTime = c.Now
	}
	switch reply.Outcome {
	case protocol.OutcomeSigned:
		c.hedge.RecordSignature(endpoint, endpoint.RoundTrip, c.Now-request.started)
		c.requests = slices.Delete(c.requests, index, index+1)
		c.reader.noteSigned(request.Position)
		c.ResumeUploads()
		recordSignature(c.Context, reply.Signed)
		c.reportResult(protocol.SignResult{
			Requested: request.Message, Outcome: reply.Outcome, Signed: reply.Signed,
			PrimarySilent: reply.PrimarySilent,
		})
	case protocol.OutcomeFenced:
	case protocol.OutcomeNeedsCertificates:
		index := slices.Index(request.resentTo, endpoint)
		if index >= 0 {
			request.resentTo = slices.Delete(request.resentTo, index, index+1)
		}
		if index >= 0 || lacksUpload(endpoint, request) {
			c.sendRequest(endpoint, request, true)
		}
	case protocol.OutcomeContested:
		const reason = "replicas have accepted different messages"
		c.noteRefusal(request, protocol.VoteReply{Outcome: reply.Cause, Lock: reply.Lock, Reason: reason})
	default:
		if !slices.Contains(request.refusedBy, endpoint) {
			request.refusedBy = append(request.refusedBy, endpoint)
		}
		c.noteRefusal(request, *reply)
	}
}

func lacksUpload(endpoint *base.Endpoint, request *pendingRequest) bool {
	return slices.ContainsFunc(request.certificates, func(certificate protocol.Certificate) bool {
		return certificate.IsAbove(endpoint.Uploaded[certificate.Kind])
	})
}

// refusalPriority lists the refusals from the least to the most informative.
var refusalPriority = []protocol.Outcome{
	protocol.OutcomeRefused, protocol.OutcomeNilOnly, protocol.OutcomeClosed, protocol.OutcomeFencedRound,
	protocol.OutcomeLocked,
}

func (c *signClient) noteRefusal(request *pendingRequest, reply protocol.VoteReply) {
	if slices.Index(refusalPriority, reply.Outcome) <= slices.Index(refusalPriority, request.refusal.Outcome) {
		return
	}
	request.refusal = reply
	request.refusalDeadline = c.Now + contestTimeout
	// The attestations that lift the restriction are on their way, and a nil prevote would waste the round.
	if reply.Outcome == protocol.OutcomeNilOnly {
		request.refusalDeadline = c.Now + 3*recovery.GetCollectionPeriod(c.View.State)
	}
}

func (c *signClient) isRefusedByAll(request *pendingRequest) bool {
	return len(request.refusedBy) > 0 && request.refusal.Outcome != protocol.OutcomeNilOnly &&
		!slices.ContainsFunc(c.Endpoints, func(endpoint *base.Endpoint) bool {
			return canSign(endpoint.Status, request) && !slices.Contains(request.refusedBy, endpoint)
		})
}

func (c *signClient) advanceRequests() {
	c.requests = slices.DeleteFunc(c.requests, func(request *pendingRequest) bool {
		isPast := request.Height < c.View.State.Height
		if isPast {
			c.expireRequest(request)
		}
		return isPast
	})
	for _, request := range c.requests {
		if request.isDeferred && !c.awaitsLatePrecommit(request) {
			request.isDeferred, request.started, request.nextSend = false, c.Now, c.Now+base.RetryInterval
			c.sendNewRequest(request)
		}
		c.hedgeRequest(request)
		switch {
		case request.isConcluded || request.isDeferred:
		case request.refusal.Outcome != 0 && (c.isRefusedByAll(request) || c.AwaitDeadline(request.refusalDeadline)):
			c.reportRefusal(request)
		default:
			c.repeatRequest(request)
		}
	}
}

func (c *signClient) repeatRequest(request *pendingRequest) {
	canAnswer := func(endpoint *base.Endpoint) bool { return canSign(endpoint.Status, request) }
	// A replica that is only slow must handle every copy, so the interval grows with the age of the request.
	interval := min(max((c.Now-request.started)/2, base.RetryInterval), 4*base.RetryInterval)
	if !slices.ContainsFunc(c.Endpoints, canAnswer) || !c.TryRepeat(&request.nextSend, interval+c.OverloadDelay/2) {
		return
	}
	for _, endpoint := range c.Endpoints {
		if canAnswer(endpoint) {
			c.resendRequest(endpoint, request)
		}
	}
}

func (c *signClient) reportRefusal(request *pendingRequest) {
	request.isConcluded = true
	refusal := request.refusal
	result := protocol.SignResult{Requested: request.Message, Outcome: refusal.Outcome, Reason: refusal.Reason}
	if result.Outcome == protocol.OutcomeLocked {
		result.Lock = refusal.Lock
	}
	c.reportResult(result)
	// Another node of the key is ahead, and has left its votes and certificates with the signer.
	if result.Outcome == protocol.OutcomeClosed || result.Outcome == protocol.OutcomeLocked {
		c.reader.requestRecord()
	}
}

func (c *signClient) expireRequest(request *pendingRequest) {
	if !request.isConcluded {
		c.reportResult(protocol.SignResult{
			Requested: request.Message, Outcome: protocol.OutcomeExpired, Reason: c.describeSilence(request),
		})
	}
}

func (c *signClient) describeSilence(request *pendingRequest) string {
	isUnfenced := func(cluster base.Cluster) bool { return cluster.HasMajority(base.IsMemberOf(request.Sequence)) }
	switch {
	case !slices.ContainsFunc(c.Clusters, base.Cluster.IsReachable):
		return "the node reached no majority of replicas"
	case !slices.ContainsFunc(c.Clusters, isUnfenced):
		return "the key was fenced"
	}
	return "no majority of replicas made the vote durable in time"
}

func (c *signClient) reportResult(result protocol.SignResult) {
	c.Output.Results = append(c.Output.Results, result)
	if requested := result.Requested; requested.Step == chain.StepPrecommit && requested.Height > 0 {
		c.precommits[requested.Height%int64(len(c.precommits))] = result
	}
}

// describeMiss says why commit lacks the key's precommit.
func (c *signClient) describeMiss(commit *chain.VoteGroup) string {
	for _, request := range c.requests {
		if request.Position == commit.Position && !request.isConcluded {
			return c.describeSilence(request)
		}
	}
	result := c.precommits[commit.Height%int64(len(c.precommits))]
	// The signer's record has the precommits of an earlier process, and those of the key's other node.
	for _, signed := range slices.Backward(c.reader.issued) {
		isPrecommit := signed.Height == commit.Height && signed.Step == chain.StepPrecommit
		if signed.Message == commit.Message || isPrecommit && result.Requested.Height != commit.Height {
			result = protocol.SignResult{Requested: signed.Message, Outcome: protocol.OutcomeSigned, Signed: signed}
		}
	}
	switch {
	case result.Requested.Height != commit.Height && commit.Height <= c.firstHeight:
		return "the node restarted, and the next proposer had no precommit of the key"
	case result.Requested.Height != commit.Height:
		return "the node asked for no precommit: it was behind, or lacked the block"
	case result.Outcome == protocol.OutcomeExpired:
		return result.Reason
	case result.Outcome != protocol.OutcomeSigned:
		return fmt.Sprintf("the signer refused the precommit: %v", result.Outcome)
	case result.Signed.Message != commit.Message:
		return "the key precommitted nil, or in another round"
	}
	return "the precommit was signed, but reached the next proposer too late"
}
