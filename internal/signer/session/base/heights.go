package base

import (
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/proof/proofenc"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

// A replica acts at a height only once it has verified that height's proof. A proof is large and serves all keys, so
// a few nodes upload it ahead, and the others only when the replica asks.

const (
	// maxRetainedHeights covers the current height, the one below for a late precommit, and a halt that has passed.
	maxRetainedHeights = 4
	// maxDependentFrames bounds the frames that are repeated after a proof. The oldest is dropped.
	maxDependentFrames = 4
	maxProofBytes      = protocol.MaxNodeFrameBytes - 1<<10
	// A replica whose link is full gets every proof late, and meanwhile asks all nodes for it, which keeps the link full.
	// So after freeUploadCount uploads without a signature, a node that uploads only on demand pauses between them, for
	// twice as long each time, up to about maxUploadPause.
	freeUploadCount = 2
	minUploadPause  = 2 * time.Second
	maxUploadPause  = 8 * time.Second
)

// heightProof encodes the two forms of a view's proof on demand.
type heightProof struct {
	view        protocol.View
	short, full []byte
	// linked is full with the links from linkedHeight, as the store had them at linkTime.
	linked       []byte
	linkedHeight int64
	linkTime     time.Duration
}

func (p *heightProof) encode(isFull bool) []byte {
	encoded := &p.short
	if isFull {
		encoded = &p.full
	}
	if *encoded == nil {
		*encoded = proofenc.EncodeHeight(p.view, isFull)
	}
	return *encoded
}

// heightUploads is the state of one endpoint.
type heightUploads struct {
	// trustedHeight is the root from which the replica needs links, or zero.
	trustedHeight int64
	// answered is the replica's last request, whose repetitions are ignored until nextAnswer.
	answered   heightRequest
	nextAnswer time.Duration
	// uploadCount counts the proofs that were uploaded on request since the last signature.
	uploadCount int
	pausedUntil time.Duration
	// dependentFrames need the proof of dependentHeight, which the replica may lack.
	dependentHeight int64
	dependentFrames []protocol.NodeFrame
}

type heightRequest struct {
	height int64
	isFull bool
}

// RetainView keeps what the proof of the view's height needs.
func (c *Context) RetainView(view protocol.View) {
	block := view.LastBlock
	if c.findHeight(view.State.Height+1) != nil ||
		!view.State.IsGenesis() && (block == nil || view.PreviousState == nil) {
		return
	}
	if block != nil {
		view.LastBlock = &chain.Block{Header: block.Header, LastCommit: block.LastCommit, Claims: block.Claims}
	}
	c.shared.heights = AppendBounded(c.shared.heights, &heightProof{view: view}, maxRetainedHeights)
}

func (c *Context) findHeight(height int64) *heightProof {
	for _, retained := range c.shared.heights {
		if retained.view.State.Height+1 == height {
			return retained
		}
	}
	return nil
}

func (c *Context) sendHeightProof(endpoint *Endpoint, request heightRequest) bool {
	retained := c.findHeight(request.height)
	if retained == nil {
		return false
	}
	encoded, trustedHeight := retained.encode(request.isFull), endpoint.heights.trustedHeight
	if request.isFull && trustedHeight > 0 && endpoint.Status != nil && endpoint.Status.ProvenHeight < request.height {
		encoded = c.encodeLinked(retained, max(trustedHeight, endpoint.Status.ProvenHeight))
	}
	c.SendFrame(endpoint, protocol.NodeFrame{HeightProofs: [][]byte{encoded}})
	return true
}

// encodeLinked returns the full proof with the links from firstHeight, if they fit.
func (c *Context) encodeLinked(retained *heightProof, firstHeight int64) []byte {
	if retained.linkedHeight != firstHeight || retained.linkTime != c.Now {
		retained.linked, retained.linkedHeight, retained.linkTime = retained.encode(true), firstHeight, c.Now
		links := proofenc.EncodeLinks(firstHeight, retained.view.State.Height+1, c.Links)
		if len(retained.linked)+len(links) <= maxProofBytes {
			retained.linked = slices.Concat(retained.linked, links)
		}
	}
	return retained.linked
}

// LinkTrustRoot repeats the current proof with the headers that lead to it from trustedHeight.
func (c *Context) LinkTrustRoot(endpoint *Endpoint, trustedHeight int64) {
	if c.Links.LoadAfter != nil && trustedHeight != endpoint.heights.trustedHeight {
		endpoint.heights.trustedHeight = trustedHeight
		c.sendHeightProof(endpoint, heightRequest{c.GetHeight(), true})
	}
}

// UploadHeightAhead takes the verification of the current height off the critical path of all keys.
func (c *Context) UploadHeightAhead() {
	height := c.GetHeight()
	for _, endpoint := range c.Endpoints {
		status := endpoint.Status
		if status == nil || endpoint.Upload == protocol.UploadOnDemand {
			continue
		}
		known := max(status.ProvenHeight, c.shared.aheadHeights[endpoint.ID])
		if known < height && c.sendHeightProof(endpoint, heightRequest{height, known == 0}) {
			c.shared.aheadHeights[endpoint.ID] = height
		}
	}
}

// ForgetUploads runs when the connection at endpointID ends.
func (c *Context) ForgetUploads(endpointID int) { delete(c.shared.aheadHeights, endpointID) }

// SendAtHeight sends a frame that needs the proof of height, and repeats it if the replica asks for that proof.
func (c *Context) SendAtHeight(endpoint *Endpoint, height int64, frame protocol.NodeFrame) {
	c.SendFrame(endpoint, frame)
	if endpoint.Status != nil && endpoint.Status.ProvenHeight == height {
		return
	}
	uploads := &endpoint.heights
	if uploads.dependentHeight != height {
		uploads.dependentHeight = height
		uploads.dependentFrames = nil
	}
	uploads.dependentFrames = AppendBounded(uploads.dependentFrames, frame, maxDependentFrames)
}

// AnswerHeightRequest sends the proof that a replica lacks, and the frames that needed it. It reports whether it did.
func (c *Context) AnswerHeightRequest(endpoint *Endpoint, height int64, isFull bool) bool {
	uploads, request := &endpoint.heights, heightRequest{height, isFull}
	isRepeat := c.Now < uploads.nextAnswer && uploads.answered.height == height && (uploads.answered.isFull || !isFull)
	isCompletion := uploads.answered == heightRequest{height, false} && isFull
	isPaused := c.Now < uploads.pausedUntil && endpoint.Upload == protocol.UploadOnDemand && !isCompletion
	if isRepeat || isPaused || !c.sendHeightProof(endpoint, request) {
		return false
	}
	if !isCompletion && c.View.CaughtUp {
		uploads.recordUpload(c.Now, c.Random)
	}
	uploads.answered = request
	uploads.nextAnswer = c.Now + RetryInterval/2
	if uploads.dependentHeight == height {
		for _, frame := range uploads.dependentFrames {
			c.SendFrame(endpoint, frame)
		}
		// If the full proof does not help, another repetition would only bring another request.
		if isFull {
			uploads.dependentFrames = nil
		}
	}
	return true
}

// recordUpload varies the pause by random, so that the nodes' pauses end at different times.
func (u *heightUploads) recordUpload(now time.Duration, random uint64) {
	if u.uploadCount++; u.uploadCount >= freeUploadCount {
		pause := min(minUploadPause<<min(u.uploadCount-freeUploadCount, 8), maxUploadPause)
		u.pausedUntil = now + pause/2 + time.Duration(random%uint64(pause))
	}
}

// ResumeUploads ends the pauses of all endpoints. It follows each signature that has arrived in time.
func (c *Context) ResumeUploads() {
	for _, endpoint := range c.Endpoints {
		endpoint.heights.uploadCount, endpoint.heights.pausedUntil = 0, 0
	}
}

// AppendBounded appends element, and drops the oldest elements beyond limit.
func AppendBounded[Element any](elements []Element, element Element, limit int) []Element {
	return append(slices.Delete(elements, 0, max(0, len(elements)+1-limit)), element)
}
