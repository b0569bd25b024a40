package replication

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/haltsafe/haltsafe/internal/signer/proof"
	"github.com/haltsafe/haltsafe/internal/signer/proof/proofenc"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

const (
	// maxCachedHeights and maxCachedCertificates bound a chainVerifier. It drops the lowest height and the oldest
	// certificate.
	maxCachedHeights      = 8
	maxCachedCertificates = 16
	maxConcurrentEvidence = 4
)

// chainVerifier verifies each height and certificate of a chain once for all keys. It is safe for concurrent use.
type chainVerifier struct {
	chainID    string
	challenges challengeCache
	// evidenceSlots is a semaphore. The evidence of hundreds of keys arrives at once.
	evidenceSlots chan struct{}

	mutex sync.Mutex
	root  proof.TrustRoot
	// heights is ascending. It is replaced, never changed.
	heights      []*proof.Height
	certificates []cachedCertificate
	attempts     map[proofID]*attempt
}

// proofID names what a proof shows. A height has the kind protocol.CertificateKindCount.
type proofID struct {
	kind protocol.CertificateKind
	protocol.Rank
}

type cachedCertificate struct {
	id          proofID
	certificate *proof.Certificate
}

// attempt is a verification in progress.
type attempt struct {
	byteCount int
	done      chan struct{}
}

func newChainVerifier(chainID string) *chainVerifier {
	return &chainVerifier{
		chainID: chainID, attempts: map[proofID]*attempt{}, evidenceSlots: make(chan struct{}, maxConcurrentEvidence),
	}
}

func (v *chainVerifier) setRoot(root proof.TrustRoot) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.root = root
}

func (v *chainVerifier) getRootHeight() int64 {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return v.root.Height
}

// getHighestHeight returns the number of the highest verified height, or zero.
func (v *chainVerifier) getHighestHeight() int64 {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if len(v.heights) == 0 {
		return 0
	}
	return v.heights[len(v.heights)-1].Number()
}

// awaitAttempt waits for another key's verification of id. That proof may be garbage, so it waits only once, and only
// for a proof that cannot take much longer than its own of byteCount. The caller holds the mutex.
func (v *chainVerifier) awaitAttempt(id proofID, byteCount int) {
	if other := v.attempts[id]; other != nil && other.byteCount <= 2*byteCount {
		v.mutex.Unlock()
		<-other.done
		v.mutex.Lock()
	}
}

// runAttempt calls verify without the mutex, which the caller holds.
func (v *chainVerifier) runAttempt(id proofID, byteCount int, verify func()) {
	own := &attempt{byteCount, make(chan struct{})}
	v.attempts[id] = own
	v.mutex.Unlock()
	verify()
	v.mutex.Lock()
	if v.attempts[id] == own {
		delete(v.attempts, id)
	}
	close(own.done)
}

func (v *chainVerifier) searchHeight(number int64) (index int, found bool) {
	return slices.BinarySearchFunc(v.heights, number, func(height *proof.Height, number int64) int {
		return cmp.Compare(height.Number(), number)
	})
}

// findHeight returns a verified height, or nil.
func (v *chainVerifier) findHeight(number int64) *proof.Height {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if index, found := v.searchHeight(number); found {
		return v.heights[index]
	}
	return nil
}

func (v *chainVerifier) verifyHeight(encoded []byte, now time.Time) (height *proof.Height, err error) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	id := proofID{protocol.CertificateKindCount, protocol.Rank{Height: proofenc.PeekHeight(encoded)}}
	v.awaitAttempt(id, len(encoded))
	if index, found := v.searchHeight(id.Height); found {
		return v.heights[index], nil
	}
	root, known := v.root, v.heights
	v.runAttempt(id, len(encoded), func() { height, err = proof.VerifyHeight(v.chainID, root, known, encoded, now) })
	if err != nil {
		return nil, err
	}
	// Only the header proves the height. The number in front of it may be another.
	if index, found := v.searchHeight(height.Number()); !found {
		heights := slices.Insert(slices.Clone(v.heights), index, height)
		v.heights = heights[max(0, len(heights)-maxCachedHeights):]
		v.challenges.deleteBelow(height.Number() - 1)
	}
	return height, nil
}

// verifyCertificate may return another certificate that proves the same. A commit's rank has no round, so commitRound
// says which one is needed.
func (v *chainVerifier) verifyCertificate(
	height *proof.Height, certificate protocol.Certificate, commitRound int32,
) (verified *proof.Certificate, err error) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	id := proofID{certificate.Kind, certificate.Rank}
	if id.kind == protocol.KindCommit {
		id.Round = commitRound
	}
	v.awaitAttempt(id, len(certificate.Encoded))
	for _, cached := range v.certificates {
		if cached.id == id {
			return cached.certificate, nil
		}
	}
	v.runAttempt(id, len(certificate.Encoded), func() { verified, err = proof.VerifyCertificate(height, certificate) })
	if err != nil {
		return nil, err
	}
	if id.kind == protocol.KindCommit {
		id.Round = verified.Message().Round
	}
	v.certificates = append(
		v.certificates[max(0, len(v.certificates)-maxCachedCertificates+1):],
		cachedCertificate{id, verified},
	)
	return verified, nil
}
