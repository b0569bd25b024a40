package replication

import (
	"cmp"
	"errors"
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/proof"
	"github.com/haltsafe/haltsafe/internal/signer/proof/proofenc"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/safety"
)

var errObsoleteProof = errors.New("a later height is already verified")

// keyVerifier is what VerifyNodeFrame knows about one key of a Haltsafe chain.
type keyVerifier struct {
	key   protocol.Key
	chain *chainVerifier
	// mutex gives the key's credentials one core between them.
	mutex sync.Mutex
	view  atomic.Pointer[keyView]
}

// keyView is a recent copy of the safety state that proofs depend on. Their events check it again.
type keyView struct {
	requester proof.Requester
	custody   proof.Custody
}

// findVerifier returns nil for an unknown or stock key.
func (r *Replica) findVerifier(id protocol.KeyID) *keyVerifier {
	loaded, _ := r.verifiers.Load(id)
	verifier, _ := loaded.(*keyVerifier)
	return verifier
}

// VerifiedFrame is a node's frame with the proofs in it that hold.
type VerifiedFrame struct {
	frame        *protocol.NodeFrame
	heights      []*proof.Height
	certificates []*proof.Certificate
	// evidence is the event that follows from frame.Evidence, or nil.
	evidence safety.Event
	// read has the verified parts of frame.Control.Challenge, or is nil.
	read *safety.MajorityRead
	// command is that of frame.Control, or nil. cosignerCount is that of frame.Control.SignClaim.
	command       *VerifiedCommand
	cosignerCount int
	// neededHeight is one whose proof is missing, or zero.
	neededHeight   int64
	needsFullProof bool
	// trustedHeight is set if a proof does not follow from it.
	trustedHeight int64
	// reachedRoot is where the links of that proof have led, or nil.
	reachedRoot *proof.TrustRoot
	err         error
}

// VerifyNodeFrame verifies the proofs in frame. Unlike all other methods it is safe for concurrent use, so that no vote
// waits for another key's proofs.
func (r *Replica) VerifyNodeFrame(now time.Duration, frame *protocol.NodeFrame) VerifiedFrame {
	verified := VerifiedFrame{frame: frame}
	control := cmp.Or(frame.Control, &protocol.NodeControl{})
	hasProofs := len(frame.HeightProofs)+len(frame.Certificates) > 0 || frame.Evidence != nil ||
		control.Challenge != nil || control.Command != nil || control.SignClaim != nil
	if !hasProofs {
		return verified
	}
	verifier := r.findVerifier(frame.Key)
	if verifier == nil {
		return verified
	}
	verifier.mutex.Lock()
	defer verifier.mutex.Unlock()
	verified.verifyHeights(verifier, r.config.WallOrigin.Add(now))
	verified.verifyCertificates(verifier)
	if frame.Evidence != nil {
		verifier.chain.evidenceSlots <- struct{}{}
		// A goroutine that is handed a slot runs before all others, which would starve heartbeats and votes.
		runtime.Gosched()
		verified.addError(verified.verifyEvidence(verifier, frame.Evidence))
		<-verifier.chain.evidenceSlots
	}
	if control.Challenge != nil {
		verified.addError(verified.verifyChallenge(verifier, control.Challenge))
	}
	if control.Command != nil {
		var claims chain.ClaimEntry
		if height := verified.requireHeight(verifier, verifier.chain.getHighestHeight()); height != nil {
			claims = height.Claims(verifier.key.PublicKey)
		}
		verified.command = new(verifier.verifyCommand(*control.Command, claims))
	}
	if control.SignClaim != nil {
		verified.cosignerCount = proof.CountCosigners(verifier.view.Load().custody, control.SignClaim, r.config.Index)
	}
	return verified
}

func (f *VerifiedFrame) addError(err error) { f.err = errors.Join(f.err, err) }

func (f *VerifiedFrame) addCertificate(certificate *proof.Certificate) {
	if certificate != nil {
		f.certificates = append(f.certificates, certificate)
	}
}

func (f *VerifiedFrame) verifyHeights(verifier *keyVerifier, now time.Time) {
	for _, encoded := range f.frame.HeightProofs {
		switch height, err := verifier.chain.verifyHeight(encoded, now); {
		case errors.Is(err, proof.ErrNeedsFullProof):
			f.neededHeight = proofenc.PeekHeight(encoded)
			f.needsFullProof = true
		case errors.Is(err, proof.ErrUntrusted):
			f.trustedHeight = verifier.chain.getRootHeight()
			if partial, isPartial := errors.AsType[*proof.PartialProofError](err); isPartial {
				f.reachedRoot, f.trustedHeight = &partial.Root, partial.Root.Height
			}
			if proofenc.PeekHeight(encoded) < verifier.chain.getHighestHeight() {
				err = fmt.Errorf("%w; %w", err, errObsoleteProof)
			}
			f.addError(err)
		case err != nil:
			f.addError(err)
		default:
			f.heights = append(f.heights, height)
		}
	}
}

// requireHeight returns a verified height, or asks the node for it and returns nil.
func (f *VerifiedFrame) requireHeight(verifier *keyVerifier, number int64) *proof.Height {
	for _, height := range f.heights {
		if height.Number() == number {
			return height
		}
	}
	height := verifier.chain.findHeight(number)
	if height == nil {
		f.neededHeight = cmp.Or(f.neededHeight, number)
		return nil
	}
	// The frame that proved it may be handled after this one.
	f.heights = append(f.heights, height)
	return height
}

func (f *VerifiedFrame) verifyCertificates(verifier *keyVerifier) {
	var requestedRound int32
	for index := range f.frame.Requests {
		requestedRound = f.frame.Requests[index].Round
	}
	for _, certificate := range f.frame.Certificates {
		// The proof of the next height has a commit, which nearly always makes this height's certificates unnecessary.
		if verifier.chain.findHeight(certificate.Height) == nil && verifier.chain.findHeight(certificate.Height+1) != nil {
			continue
		}
		height := f.requireHeight(verifier, certificate.Height)
		if height == nil {
			continue
		}
		verified, err := verifier.chain.verifyCertificate(height, certificate, requestedRound)
		f.addError(err)
		f.addCertificate(verified)
	}
}

func (f *VerifiedFrame) verifyEvidence(verifier *keyVerifier, evidence *protocol.Evidence) error {
	height, requester := f.requireHeight(verifier, evidence.Height), verifier.view.Load().requester
	switch {
	case height == nil:
	case evidence.Kind == protocol.EvidenceHalt && evidence.Nonce == requester.Nonce:
		halt, err := proof.VerifyHalt(height, requester, evidence.Encoded)
		if err != nil {
			return err
		}
		f.addCertificate(halt.Get().RoundOpening)
		f.evidence = safety.HaltProven{Requester: requester, Halt: halt}
	case evidence.Kind == protocol.EvidenceGrant:
		grants, err := proof.VerifyGrants(height, requester.Validator.Address(), evidence.Encoded)
		if err != nil {
			return err
		}
		f.evidence = safety.GrantsProven{Grants: grants}
	case evidence.Kind == protocol.EvidenceLock:
		lock, err := proof.VerifyLock(height, evidence.Round, evidence.Encoded)
		if err != nil {
			return err
		}
		f.addCertificate(lock.Get().Polka)
		f.evidence = safety.LockProven{Lock: lock}
	case evidence.Kind == protocol.EvidenceStorage && requester.Handover != nil:
		claim, err := proof.VerifyClaim(height.Custody(requester.Validator), requester.Handover)
		if err != nil {
			return err
		}
		storage, err := proof.VerifyStorage(height, claim, evidence.Encoded)
		if err != nil {
			return err
		}
		f.evidence = safety.StorageProven{Storage: storage}
	}
	return nil
}

func (f *VerifiedFrame) verifyChallenge(verifier *keyVerifier, request *protocol.ChallengeRequest) (err error) {
	read := &safety.MajorityRead{Height: f.requireHeight(verifier, request.Height)}
	if read.Height == nil {
		return nil
	}
	read.Challenge, err = verifier.chain.challenges.verifyChallenge(read.Height, request.Encoded)
	if err == nil && request.Observed != nil {
		read.Observed, err = proof.VerifySignature(verifier.key, *request.Observed)
	}
	if err == nil {
		f.read = read
	}
	return err
}
