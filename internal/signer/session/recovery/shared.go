package recovery

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/proof"
	"github.com/haltsafe/haltsafe/internal/signer/proof/proofenc"
	"github.com/haltsafe/haltsafe/internal/signer/proof/proofpb"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/session/base"
)

// maxSharedHeights covers the current height, the decided one, and a halt that has passed.
const maxSharedHeights = 3

// Shared gives the coordinators of one node one budget for broadcasts, and lets them decode, verify and encode once
// what they have in common. The zero value is empty.
type Shared struct {
	admission admission
	heights   []*sharedHeight
}

// sharedHeight caches what depends on a height, and on no key.
type sharedHeight struct {
	state     *chain.State
	attesters *proof.AttesterSet
	// drawn has the candidates of drawnTerm, best first.
	drawnTerm uint64
	drawn     []chain.Address
	challenge encodedChallenge
	bundles   []*decodedBundle
	uploads   uploadLimiter
	// selections is by the kinds that count, and by the entries of each bundle.
	selections proof.Memo[[maxBundles]*proof.Entry, []proof.Entry]
	evidence   proof.Memo[certificateID, []byte]
	// descriptions also depend on who is reachable, so they hold for one instant.
	descriptions proof.Memo[descriptionID, string]
}

type encodedChallenge struct {
	source  *proofpb.Challenge
	encoded []byte
	digest  chain.Hash
}

type decodedBundle struct {
	source *proofpb.Bundle
	// kinds has one of each set of entries that differ only in their authors and states.
	entries, kinds []proof.Entry
	// loadPolka returns nil unless the bundle has a valid one.
	loadPolka func() *chain.VoteGroup
}

// certificateID names what a certificate proves.
type certificateID struct {
	kind protocol.CertificateKind
	protocol.Rank
}

type descriptionID struct {
	heightCount int
	now         time.Duration
}

// loadHeight returns the cache of the height after state.
func (s *Shared) loadHeight(state *chain.State) *sharedHeight {
	for _, height := range s.heights {
		if height.state == state {
			return height
		}
	}
	added := &sharedHeight{state: state, attesters: proof.NewAttesterSet(state)}
	s.heights = base.AppendBounded(s.heights, added, maxSharedHeights)
	return added
}

// listCandidates returns the collectors of term, best first. The caller must not change the result.
func (h *sharedHeight) listCandidates(term uint64) []chain.Address {
	if h.drawn == nil || h.drawnTerm != term {
		h.drawnTerm, h.drawn = term, nil
		for draw := range uint64(candidateCount) {
			if candidate := h.drawCandidate(draw); !slices.Contains(h.drawn, candidate) {
				h.drawn = append(h.drawn, candidate)
			}
		}
	}
	return h.drawn
}

// drawCandidate picks a validator pseudo-randomly, weighted by power.
func (h *sharedHeight) drawCandidate(draw uint64) chain.Address {
	var seed []byte
	for _, value := range []uint64{uint64(h.state.Height + 1), h.drawnTerm, draw} {
		seed = binary.BigEndian.AppendUint64(seed, value)
	}
	digest, validators := sha256.Sum256(seed), h.state.Validators
	remaining := int64(binary.BigEndian.Uint64(digest[:]) % uint64(validators.TotalPower()))
	index := 0
	for ; remaining >= validators.At(index).Power; index++ {
		remaining -= validators.At(index).Power
	}
	return validators.At(index).Address
}

func (h *sharedHeight) encodeChallenge(challenge *proofpb.Challenge) encodedChallenge {
	if h.challenge.source != challenge {
		digest := proof.HashChallenge(h.state.Height+1, challenge)
		h.challenge = encodedChallenge{challenge, chain.MustMarshal(challenge), digest}
	}
	return h.challenge
}

func (h *sharedHeight) decodeBundle(bundle *proofpb.Bundle) *decodedBundle {
	for _, decoded := range h.bundles {
		if decoded.source == bundle {
			return decoded
		}
	}
	entries := h.attesters.DecodeBundle(bundle)
	added := &decodedBundle{bundle, entries, listKinds(entries), sync.OnceValue(func() *chain.VoteGroup {
		return decodePolka(h.state, bundle.Polka, nil)
	})}
	h.bundles = base.AppendBounded(h.bundles, added, maxBundles)
	return added
}

func listKinds(entries []proof.Entry) (kinds []proof.Entry) {
	type kind struct {
		highMark, lowMark chain.Position
		lockRound         int32
		pending           *protocol.PendingClaim
	}
	isListed := map[kind]bool{}
	for _, entry := range entries {
		own := kind{entry.HighMark, entry.LowMark, entry.LockRound, getFirstElement(entry.Pending)}
		if !isListed[own] {
			kinds, isListed[own] = append(kinds, entry), true
		}
	}
	return kinds
}

// getFirstElement identifies a slice that never changes. It returns nil for an empty one.
func getFirstElement[Element any](elements []Element) *Element {
	if len(elements) == 0 {
		return nil
	}
	return &elements[0]
}

func (h *sharedHeight) encodeEvidence(entries []proof.Entry, certificate protocol.Certificate) []byte {
	return h.evidence.GetOrCompute(entries, certificateID{certificate.Kind, certificate.Rank}, func() []byte {
		return proofenc.EncodeEvidence(h.attesters, entries, certificate)
	})
}
