package recovery

import (
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/session/base"
)

const (
	// A challenge is outstanding while minOutstandingAnswers keys await the replica's attestation.
	minOutstandingAnswers = 16
	// With two outstanding, the next follows the last after minUploadInterval. Each further one doubles that.
	minUploadInterval = time.Second
	maxUploadInterval = 8 * time.Second
	// maxTrackedUploads covers the open challenges of both key holders of two clusters.
	maxTrackedUploads = 4 * maxOpenChallenges
)

// uploadLimiter keeps challenges from a replica that is still answering earlier ones for many keys. Each key costs a
// majority read, so on a thin link the answers would otherwise fall further behind with every challenge. It decides
// once for all keys of the node, whose answers must meet in one bundle. The zero value is empty.
type uploadLimiter struct{ uploads []*challengeUpload }

type challengeUpload struct {
	endpointID      int
	digest          chain.Hash
	start           time.Duration
	isDropped       bool
	unansweredCount int
}

func (l *uploadLimiter) findUpload(endpointID int, digest chain.Hash) int {
	for index, upload := range slices.Backward(l.uploads) {
		if upload.endpointID == endpointID && upload.digest == digest {
			return index
		}
	}
	return -1
}

// admitChallenge reports whether one more key sends the challenge with digest to the replica at endpointID.
func (l *uploadLimiter) admitChallenge(now time.Duration, endpointID int, digest chain.Hash) bool {
	index := l.findUpload(endpointID, digest)
	if index < 0 {
		added := &challengeUpload{
			endpointID: endpointID, digest: digest, start: now, isDropped: now < l.getNextUploadTime(endpointID),
		}
		l.uploads = base.AppendBounded(l.uploads, added, maxTrackedUploads)
		index = len(l.uploads) - 1
	}
	upload := l.uploads[index]
	if !upload.isDropped {
		upload.unansweredCount++
	}
	return !upload.isDropped
}

func (l *uploadLimiter) getNextUploadTime(endpointID int) (next time.Duration) {
	var interval time.Duration
	for _, upload := range l.uploads {
		if upload.endpointID == endpointID && upload.unansweredCount >= minOutstandingAnswers {
			next, interval = upload.start+interval, min(max(2*interval, minUploadInterval), maxUploadInterval)
		}
	}
	return next
}

// noteAnswer takes one key's attestation. A replica answers in order, so the answers to earlier challenges are lost.
func (l *uploadLimiter) noteAnswer(endpointID int, digest chain.Hash) {
	index := l.findUpload(endpointID, digest)
	if index < 0 {
		return
	}
	l.uploads[index].unansweredCount--
	for _, earlier := range l.uploads[:index] {
		if earlier.endpointID == endpointID {
			earlier.unansweredCount = 0
		}
	}
}
