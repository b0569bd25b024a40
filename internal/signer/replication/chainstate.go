package replication

import (
	"errors"
	"fmt"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

// A mark only rises, so one request far above it would disable a key. These bound the jump that needs
// no proof.
const (
	MaxHeightJump = 64
	MaxRoundJump  = 64
)

// chainState is what the keys of one chain share.
type chainState struct {
	id string
	// certificates holds the highest of each kind, which makes all lower ones unnecessary.
	certificates [protocol.CertificateKindCount]protocol.Certificate
	// top is the highest round that a key has accepted or a proof has shown.
	top    protocol.Rank
	memory memory

	lastSignBytes signBytesCache

	// nodes are in the order of attachment. The first few upload certificates.
	nodes []*attachment
	// parked holds the requests that wait for a certificate. uploadRequestCount counts those told so since the last upload,
	// and returns to zero at nextUploadRequest.
	parked             []*request
	uploadRequestCount int
	nextUploadRequest  time.Duration
}

func (replica *Replica) getChain(id string) *chainState {
	state := replica.chains[id]
	if state == nil {
		state = &chainState{id: id, memory: newMemory()}
		replica.chains[id] = state
	}
	return state
}

func (state *chainState) raiseTop(height int64, round int32) {
	if rank := (protocol.Rank{Height: height, Round: round}); rank.IsAbove(state.top) {
		state.top = rank
	}
}

// isFarFuture reports whether a round needs a progress proof.
func (state *chainState) isFarFuture(height int64, round int32) bool {
	switch {
	case height < state.top.Height:
		return false
	case height == state.top.Height:
		return round-MaxRoundJump > state.top.Round
	default:
		return height-MaxHeightJump > state.top.Height || round > MaxRoundJump
	}
}

// applyProgressProof raises top to the lowest round of the proof's votes.
func (state *chainState) applyProgressProof(proof protocol.ProgressProof) error {
	if len(proof.Votes) == 0 {
		return errors.New("progress proof has no votes")
	}
	var signers chain.Bitmap
	lowest := protocol.Rank{Height: proof.Votes[0].Height, Round: proof.Votes[0].Round}
	for _, group := range proof.Votes {
		signers.Merge(group.Signers)
		if rank := (protocol.Rank{Height: group.Height, Round: group.Round}); lowest.IsAbove(rank) {
			lowest = rank
		}
	}
	if !lowest.IsAbove(state.top) {
		return nil
	}
	if power := proof.Validators.SumPower(signers); !proof.Validators.ExceedsOneThird(power) {
		return fmt.Errorf("progress proof holds power %d of %d, expected more than a third", power, proof.Validators.TotalPower())
	}
	if err := proof.Validators.VerifyGroups(state.id, proof.Votes...); err != nil {
		return fmt.Errorf("progress proof: %w", err)
	}
	state.top = lowest
	return nil
}

// hasCertificates reports whether the stored certificates are at or above needs. The commit of a
// height replaces its other certificates.
func (state *chainState) hasCertificates(needs *protocol.Ranks) bool {
	for kind, need := range needs {
		if need.IsAbove(state.certificates[kind].Rank) && need.Height > state.certificates[protocol.KindCommit].Height {
			return false
		}
	}
	return true
}

func (state *chainState) listCertificates() []protocol.Certificate {
	var certificates []protocol.Certificate
	for _, certificate := range state.certificates {
		if certificate.Height > 0 {
			certificates = append(certificates, certificate)
		}
	}
	return certificates
}

// storeCertificate keeps a certificate that is higher than the stored one. It forces no write: it
// becomes durable at the latest with the first vote that needs it.
func (replica *Replica) storeCertificate(state *chainState, certificate protocol.Certificate) {
	if !certificate.IsAbove(state.certificates[certificate.Kind].Rank) {
		return
	}
	state.certificates[certificate.Kind] = certificate
	replica.pending.addCertificate(protocol.ChainCertificate{ChainID: state.id, Certificate: certificate})
	parked := state.parked
	state.parked, state.uploadRequestCount = nil, 0
	for _, request := range parked {
		replica.processRequest(request)
	}
}
