package replication

import (
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/signer/proof"
	"github.com/haltsafe/haltsafe/internal/signer/proof/proofenc"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/safety"
)

const (
	// maxUploadRequests keys with a parked request are asked to upload, per uploadRequestInterval.
	maxUploadRequests     = 3
	uploadRequestInterval = 100 * time.Millisecond
)

// chainState is what the keys of one chain share.
type chainState struct {
	id string
	safety.Chain
	trustState
	verifier *chainVerifier
	// highest is the highest verified height, or nil. It replaced a lower one at advanceTime, unless that is zero.
	highest     *proof.Height
	advanceTime time.Duration
	// reportedHeight is the highest that a node has reported. It is not verified.
	reportedHeight int64
	// certificates holds the highest of each kind, which makes all lower ones unnecessary.
	certificates [protocol.CertificateKindCount]protocol.Certificate
	// challenges has the latest that peers have relayed.
	challenges []storedChallenge

	signBytes protocol.MessageCache[func() []byte]

	// nodes are in the order of subscription. uploaders are those that send certificates unasked.
	nodes, uploaders []*chainNode
	// parkedKeys lists the keys with a request that waits for a certificate. uploadKeys are those that have been asked
	// for one since the last upload, until nextUploadRequest.
	parkedKeys, uploadKeys []*keyState
	nextUploadRequest      time.Duration
}

func (s *logState) getChain(id string) *chainState {
	state := s.chains[id]
	if state == nil {
		state = &chainState{id: id, verifier: newChainVerifier(id)}
		s.chains[id] = state
	}
	return state
}

func (s *chainState) getRanks() (ranks protocol.Ranks) {
	for kind := range s.certificates {
		ranks[kind] = s.certificates[kind].Rank
	}
	return ranks
}

// hasCertificates reports whether the stored certificates are at or above needs. The commit of a height replaces its
// other certificates.
func (s *chainState) hasCertificates(needs *protocol.Ranks) bool {
	for kind, need := range needs {
		if need.IsAbove(s.certificates[kind].Rank) && need.Height > s.certificates[protocol.KindCommit].Height {
			return false
		}
	}
	return true
}

func (s *chainState) listCertificates() (certificates []protocol.Certificate) {
	for _, certificate := range s.certificates {
		if certificate.Height > 0 {
			certificates = append(certificates, certificate)
		}
	}
	return certificates
}

// storeCertificate keeps a certificate that this or another replica has verified, if it is above the stored one. It
// forces no write: it becomes durable at the latest with the first vote that needs it.
func (r *Replica) storeCertificate(state *chainState, certificate protocol.Certificate) {
	if certificate.IsAbove(state.certificates[certificate.Kind].Rank) {
		state.certificates[certificate.Kind] = certificate
		r.pending.addCertificate(protocol.ChainCertificate{ChainID: state.id, Certificate: certificate})
	}
}

// applyProgress shows every key of the chain what a frame of one has proven.
func (r *Replica) applyProgress(state *chainState, frame *VerifiedFrame) {
	isNew := false
	for _, height := range frame.heights {
		if state.AddHeight(height) {
			isNew = true
			r.handleNewHeight(state, height)
		}
	}
	for _, certificate := range frame.certificates {
		isNew = state.AddCertificate(certificate) || isNew
		r.storeCertificate(state, certificate.Stored())
	}
	if isNew {
		r.retryParked(state)
	}
}

func (r *Replica) handleNewHeight(state *chainState, height *proof.Height) {
	var previousNumber int64
	if state.highest != nil {
		previousNumber = state.highest.Number()
		state.advanceTime = r.now
	}
	state.highest = height
	if commit := height.Commit(); commit != nil {
		r.storeCertificate(state, proofenc.EncodeQuorum(commit))
	}
	r.advanceTrustRoot(state, height)
	for _, key := range r.activeKeys {
		if key.chain == state && !key.Stock {
			r.mustApply(key, safety.HeightProven{Height: height})
			if report, _ := key.getReport(); report != nil && report.Height > previousNumber {
				r.announceStatus(key)
			}
		}
	}
}

func (r *Replica) parkRequest(request *request) {
	key, state := request.key, request.key.chain
	isRepeat := slices.ContainsFunc(key.parked, request.isSameAs)
	if !key.isParked {
		key.isParked = true
		state.parkedKeys = append(state.parkedKeys, key)
	}
	key.parked = addWaiter(key.parked, request)
	if r.now >= state.nextUploadRequest {
		state.uploadKeys = state.uploadKeys[:0]
		state.nextUploadRequest = r.now + uploadRequestInterval
	}
	isAsked := len(state.uploadKeys) < maxUploadRequests && !slices.Contains(state.uploadKeys, key)
	if isAsked {
		state.uploadKeys = append(state.uploadKeys, key)
	}
	// The nodes that were asked may have died, or may withhold the certificate from the other keys.
	switch {
	case !isAsked && !isRepeat:
	case request.Height > state.GetProvenHeight():
		r.sendControl(request.connection, key.id, protocol.ReplicaControl{NeedsHeight: request.Height})
	default:
		r.refuseRequest(request, protocol.VoteReply{Outcome: protocol.OutcomeNeedsCertificates})
	}
}

func (r *Replica) retryParked(state *chainState) {
	keys := state.parkedKeys
	state.parkedKeys = nil
	state.uploadKeys = state.uploadKeys[:0]
	for _, key := range keys {
		parked := key.parked
		key.parked = nil
		key.isParked = false
		for _, request := range parked {
			r.processRequest(request)
		}
	}
}

// adoptParked lets the requests for the slot of entry, which a peer has justified, wait for its signature.
func (r *Replica) adoptParked(key *keyState, entry *safety.Entry) {
	key.parked = slices.DeleteFunc(key.parked, func(request *request) bool {
		if request.Position == entry.Position {
			r.awaitRelease(entry, request)
		}
		return request.Position == entry.Position
	})
}
