package p2p

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/p2p/p2ppb"
)

const (
	maxDisplacedIncarnations = 64
	maxCloneProofs           = 256
	maxCloneProofBytes       = 128
	// conflictReportDuration exceeds every redial interval, so a report lasts while the conflict does.
	conflictReportDuration = 30 * time.Second
)

var errSharedKey = errors.New("another process with the same node key has replaced this one")

// identityConflict describes a proof that another process runs with this node's key.
type identityConflict struct {
	description string
	provenAt    time.Time
}

// inheritIncarnations records that c replaces existing.
func (c *connection) inheritIncarnations(existing *connection) {
	displaced := append(slices.Clone(existing.displacedIncarnations), existing.incarnation)
	displaced = slices.DeleteFunc(displaced, func(incarnation uint64) bool { return incarnation == c.incarnation })
	c.displacedIncarnations = displaced[max(0, len(displaced)-maxDisplacedIncarnations):]
}

// sendIdentityConflict tells the peer of rival, which has the same node key.
func (c *connection) sendIdentityConflict(rival *connection) {
	conflict := &p2ppb.IdentityConflict{Rival: rival.incarnation}
	if proof := rival.cloneProof.Load(); proof.SizeVT() <= maxCloneProofBytes {
		conflict.RivalProof = proof
	}
	c.sendControl(&p2ppb.Control{IdentityConflict: conflict})
}

func (h *Host) getCloneSignBytes(proof *p2ppb.CloneProof) []byte {
	signBytes := binary.BigEndian.AppendUint64(chain.NewSigningDomain("node-clone/1", h.hello.ChainId), proof.Author)
	return binary.BigEndian.AppendUint64(signBytes, proof.Rival)
}

// exchangeCloneProofs verifies the rival's proof, and gives reporter one for the rival: at once or, if it has refused
// this process, in the next hello. A conflict without a proof means nothing, since the reporter can complete a
// handshake of a process that has ended.
func (h *Host) exchangeCloneProofs(reporter *connection, conflict *p2ppb.IdentityConflict) {
	own := &p2ppb.CloneProof{Author: h.hello.Incarnation, Rival: conflict.Rival}
	var signature chain.Signature
	if proof := conflict.RivalProof; proof.GetRival() == own.Author && proof.GetAuthor() != own.Author &&
		chain.CopyExact("signature", signature[:], proof.GetSignature()) == nil &&
		chain.PublicKey(h.id).Verify(h.getCloneSignBytes(proof), signature) {
		h.reportIdentityConflict(reporter.ID)
	}
	signature = h.Sign(h.getCloneSignBytes(own))
	own.Signature = signature[:]
	h.cloneProofs.Add(reporter.ID, own)
	reporter.sendControl(&p2ppb.Control{CloneProof: own})
}

func (h *Host) reportIdentityConflict(reporter ID) {
	description := fmt.Sprintf("peer %v reports that another running node has the same node key, so only one of them "+
		"gets its messages: give each node the node key of a home of its own from `haltsafe node init`", reporter)
	h.identityConflict.Store(&identityConflict{description, time.Now()})
	h.warnings.Do(func() { h.logger.Error("node key is in use twice", "reason", description) })
}

func (h *Host) getRecentConflict() identityConflict {
	if conflict := h.identityConflict.Load(); conflict != nil && time.Since(conflict.provenAt) <= conflictReportDuration {
		return *conflict
	}
	return identityConflict{}
}

// GetCloneTime returns when another process has last proven that it runs with this node's key, or the zero time if that
// is not recent. No peer can invent it.
func (h *Host) GetCloneTime() time.Time { return h.getRecentConflict().provenAt }

// GetIdentityConflict describes that proof, or returns "".
func (h *Host) GetIdentityConflict() string { return h.getRecentConflict().description }
