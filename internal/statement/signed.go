package statement

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/mesh"
	"github.com/haltsafe/haltsafe/internal/mesh/identity"
	"github.com/haltsafe/haltsafe/internal/node/core"
)

const (
	// maxRoots bounds the waves that one statement answers.
	maxRoots = 4
	// A list of statements that exceeds maxListBytes continues in another message.
	maxListBytes = 64 << 10
)

var errMalformed = errors.New("statement is malformed")

// signedStatement is one node's answer for all its keys.
type signedStatement struct {
	signer *identity.Identity
	// encoded is the signature followed by the body.
	encoded []byte
	roots   []chain.Hash
}

// encodeBody writes the number of roots (1 byte), the roots, the height flagged with isInDemand, and for each key the
// successor of its bound flagged with CanVote.
func encodeBody(roots []chain.Hash, isInDemand bool, statements []core.Statement) []byte {
	body, height := []byte{byte(len(roots))}, int64(0)
	for _, root := range roots {
		body = append(body, root[:]...)
	}
	for _, statement := range statements {
		height = max(height, statement.Height)
	}
	body = appendFlagged(body, height, isInDemand)
	for _, statement := range statements {
		body = appendFlagged(body, statement.PrecommitBound+1, statement.CanVote)
	}
	return body
}

// appendFlagged writes a uvarint of twice value, plus 1 for flag.
func appendFlagged(body []byte, value int64, flag bool) []byte {
	if flag {
		return binary.AppendUvarint(body, uint64(value)<<1|1)
	}
	return binary.AppendUvarint(body, uint64(value)<<1)
}

func (s *signedStatement) getBody() []byte { return s.encoded[signatureBytes:] }

// getValues returns what follows the roots.
func (s *signedStatement) getValues() []byte { return s.getBody()[1+len(s.roots)*sha256.Size:] }

// decodeStatement copies an item of a list. previous is nil for the first.
func decodeStatement(signer *identity.Identity, signed []byte, previous *signedStatement) (*signedStatement, error) {
	signature, body := signed[:signatureBytes], signed[signatureBytes:]
	if len(body) > 0 && body[0] == 0 && previous != nil {
		encoded := slices.Concat(signature, previous.getBody()[:1+len(previous.roots)*sha256.Size], body[1:])
		return &signedStatement{signer, encoded, previous.roots}, nil
	}
	if len(body) == 0 || body[0] == 0 || body[0] > maxRoots || len(body) <= 1+int(body[0])*sha256.Size {
		return nil, errMalformed
	}
	decoded := &signedStatement{signer: signer, encoded: slices.Clone(signed)}
	for root := range slices.Chunk(body[1:1+int(body[0])*sha256.Size], sha256.Size) {
		decoded.roots = append(decoded.roots, chain.Hash(root))
	}
	return decoded, nil
}

// decodeKeys returns a statement for each of the signer's keys, without SignedAfter.
func (s *signedStatement) decodeKeys() (statements []core.Statement, isInDemand bool, err error) {
	remainder, values := s.getValues(), []uint64(nil)
	for len(remainder) > 0 && len(values) <= len(s.signer.Validators) {
		value, size := binary.Uvarint(remainder)
		if size <= 0 {
			return nil, false, errMalformed
		}
		remainder, values = remainder[size:], append(values, value)
	}
	if len(remainder) > 0 || len(values) != 1+len(s.signer.Validators) || len(values) == 1 {
		return nil, false, fmt.Errorf("%w for a node of %d keys", errMalformed, len(s.signer.Validators))
	}
	for index, validator := range s.signer.Validators {
		statements = append(statements, core.Statement{
			Validator: validator, Height: int64(values[0] >> 1),
			PrecommitBound: int64(values[1+index]>>1) - 1, CanVote: values[1+index]&1 == 1,
		})
	}
	return statements, values[0]&1 == 1, nil
}

func (p *Protocol) getStatementSignBytes(signer *identity.Identity, body []byte) []byte {
	return slices.Concat(chain.NewSigningDomain("statement/2", p.mesh.Self.ChainID), signer.HashValidators(), body)
}

// sendStatements follows the waves that they answer, which were queued for every peer when they arrived.
func (p *Protocol) sendStatements(to *mesh.Peer, kind byte, statements []*signedStatement) {
	var items, shortened []byte
	statements = slices.SortedStableFunc(slices.Values(statements), func(first, second *signedStatement) int {
		return slices.CompareFunc(first.roots, second.roots, compareHashes)
	})
	for index, statement := range statements {
		if !canSend(to) {
			return
		}
		signed := statement.encoded
		if len(items) > 0 && slices.Equal(statement.roots, statements[index-1].roots) {
			shortened = append(append(append(shortened[:0], signed[:signatureBytes]...), 0), statement.getValues()...)
			signed = shortened
		}
		items = p.appendItem(items, to, statement.signer, signed)
		if index+1 == len(statements) || len(items) > maxListBytes || !p.directory.HasRoom(to, statements[index+1].signer) {
			p.mesh.SendUrgent(to, mesh.ProtocolStatements, 0, []byte{kind}, items)
			items = items[:0]
		}
	}
}

// forgeStatements sends each node's last statement to all peers, as if it answered root.
func (p *Protocol) forgeStatements(root chain.Hash) {
	var forged []*signedStatement
	isForged := map[mesh.NodeID]bool{}
	for _, earlier := range slices.Backward(p.waves) {
		for _, statement := range earlier.statements {
			if !isForged[statement.signer.Node] {
				isForged[statement.signer.Node] = true
				encoded := slices.Concat(statement.encoded[:signatureBytes], []byte{1}, root[:], statement.getValues())
				forged = append(forged, &signedStatement{statement.signer, encoded, []chain.Hash{root}})
			}
		}
	}
	for _, to := range p.mesh.GetPeers() {
		p.sendStatements(to, KindForwardedStatements, forged)
	}
}
