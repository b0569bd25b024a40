package proof

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/proof/proofpb"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/protocol/signerpb"
)

// ErrInsufficient means that the attestations that count do not meet a threshold.
var ErrInsufficient = errors.New("attestations meet no threshold")

// evidence is the decoded input of a halt, lock or storage proof.
type evidence struct {
	wire      proofpb.Evidence
	attesters *AttesterSet
	entries   []Entry
	// verifyRound and verifyPolka return nil if wire lacks that certificate.
	verifyRound, verifyPolka func() (*Certificate, error)
}

// An evidenceCache drops its oldest entry, and skips larger evidence. That of 2,000 validators has under 400 KiB.
const (
	maxCachedEvidenceCount = 4
	maxCachedEvidenceBytes = 1 << 20
)

// evidenceCache decodes and verifies once what the keys of a cluster have in common. They mostly bring the same bytes.
type evidenceCache struct {
	mutex   sync.Mutex
	entries []cachedEvidence
}

type cachedEvidence struct {
	encoded []byte
	parse   func() (*evidence, error)
}

// decodeEvidence returns a value that other keys may share, and that the caller must not change.
func decodeEvidence(height *Height, encoded []byte) (*evidence, error) {
	if len(encoded) > maxCachedEvidenceBytes {
		return parseEvidence(height, encoded)
	}
	cache := height.evidence
	cache.mutex.Lock()
	index := slices.IndexFunc(cache.entries, func(known cachedEvidence) bool {
		return bytes.Equal(known.encoded, encoded)
	})
	if index < 0 {
		copied := slices.Clone(encoded)
		added := cachedEvidence{copied, sync.OnceValues(func() (*evidence, error) { return parseEvidence(height, copied) })}
		cache.entries = append(cache.entries[max(0, len(cache.entries)+1-maxCachedEvidenceCount):], added)
		index = len(cache.entries) - 1
	}
	parse := cache.entries[index].parse
	cache.mutex.Unlock()
	return parse()
}

func parseEvidence(height *Height, encoded []byte) (*evidence, error) {
	decoded := &evidence{attesters: &AttesterSet{
		chainID: height.chainID, genesisHash: height.genesisHash, height: height.number, claims: height.claims,
		sets: [2]*chain.ValidatorSet{height.validators, height.validators}, signatures: height.signatures,
	}}
	err := protocol.UnmarshalUntrusted(encoded, &decoded.wire, decoded.wire.UnmarshalVTUnsafe)
	if next := decoded.wire.NextValidators; err == nil && next != nil {
		decoded.attesters.sets[1], err = chain.ValidatorSetFromProto(next)
	}
	if err != nil {
		return nil, fmt.Errorf("decode evidence: %w", err)
	}
	for _, bundle := range decoded.wire.Bundles {
		decoded.entries = append(decoded.entries, decoded.attesters.DecodeBundle(bundle)...)
	}
	// A validator needs at most one attestation for each of the two heights.
	if count, limit := len(decoded.entries), 2*decoded.attesters.Len(); count > limit {
		return nil, fmt.Errorf("evidence has %d attestations, limit is %d", count, limit)
	}
	// The node chooses the next set, and with it that limit. The current validators come first, and must vouch for the
	// set before any further signature costs the other keys time.
	if limit := 2 * height.validators.Len(); len(decoded.entries) > limit {
		tally := decoded.attesters.CountEntries(decoded.attesters.SelectValid(decoded.entries[:limit]), 0)
		if !height.validators.ExceedsOneThird(tally.SumPowers().SumAttested()) {
			return nil, fmt.Errorf("the first %d attestations do not prove the next validator set", limit)
		}
	}
	decoded.verifyRound = newCertificateVerifier(height, protocol.KindRound, decoded.wire.Round)
	decoded.verifyPolka = newCertificateVerifier(height, protocol.KindPolka, decoded.wire.Polka)
	return decoded, nil
}

// selectValid returns the entries that count and have valid signatures.
func (e *evidence) selectValid(counts func(Entry) bool) []Entry {
	return e.attesters.SelectValid(SelectEntries(e.entries, counts))
}

func newCertificateVerifier(
	height *Height, kind protocol.CertificateKind, wire *signerpb.Certificate,
) func() (*Certificate, error) {
	return sync.OnceValues(func() (*Certificate, error) {
		if wire == nil {
			return nil, nil
		}
		rank := protocol.Rank{Height: height.number, Round: wire.Round}
		return VerifyCertificate(height, protocol.Certificate{Kind: kind, Rank: rank, Encoded: wire.Encoded})
	})
}
