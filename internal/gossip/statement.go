package gossip

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/gossip/gossippb"
	"github.com/haltsafe/haltsafe/internal/p2p"
)

// maxNodesPerValidator bounds the statements of one validator in a poll, and its nodes in the directory.
const maxNodesPerValidator = 4

// Statement is what a validator's node has signed about itself in answer to a challenge.
type Statement struct {
	Validator chain.Address
	// Height is the node's last committed height.
	Height int64
	// PrecommitBound is a height above which the key has precommitted no block, or -1 if that is unknown.
	PrecommitBound int64
	CanVote        bool
	// SignedAfter is the time of platform.ReadBootClock at which this process drew the nonce that the signature covers.
	SignedAfter time.Duration
	// BoundExpiry is set only in an own statement, which must be signed with an unknown bound after that time.
	BoundExpiry time.Duration
}

// SetOwnStatement replaces what this node signs when it is challenged. It signs nothing before the first call.
func (g *Gossip) SetOwnStatement(statement Statement) { g.statements.own.Store(&statement) }

// SetStatementDemand starts or stops asking every validator for its statement, about once a second.
func (g *Gossip) SetStatementDemand(isActive bool) { g.statements.setDemand(isActive) }

// GetPreviousPollTime returns the time of the last but one challenge to all validators, or else the start of the
// height. Answers to the last one may still be in transit.
func (g *Gossip) GetPreviousPollTime() time.Duration {
	g.statements.mutex.Lock()
	defer g.statements.mutex.Unlock()
	return max(g.statements.fullPollTimes[0], g.statements.heightStartedAt)
}

// endorsedNode is a node with the proof of its validator.
type endorsedNode struct {
	id          p2p.ID
	endorsement []byte
	validator   chain.Address
	// digest stands for id and validator on the wire.
	digest uint64
}

func newEndorsedNode(id p2p.ID, endorsement []byte, validator chain.Address) *endorsedNode {
	digest := sha256.Sum256(slices.Concat(id[:], validator[:]))
	return &endorsedNode{id, endorsement, validator, binary.BigEndian.Uint64(digest[:])}
}

// signedStatement has Statement.Validator and Statement.SignedAfter unset.
type signedStatement struct {
	Statement
	node      *endorsedNode
	signature chain.Signature
}

func (s signedStatement) getContent() Statement {
	return Statement{
		Validator: s.node.validator, Height: s.Height, PrecommitBound: s.PrecommitBound, CanVote: s.CanVote,
	}
}

// getSignBytes covers the validator, or another validator could endorse this node and have its statement replaced.
func (s signedStatement) getSignBytes(chainID string, root chain.Hash) []byte {
	content := &gossippb.Statement{Height: s.Height, PrecommitBound: s.PrecommitBound, CanVote: s.CanVote}
	domain := chain.NewSigningDomain("statement/1", chainID)
	return slices.Concat(domain, root[:], s.node.validator[:], chain.MustMarshal(content))
}

// toProto leaves out the endorsement of a node in the sorted knownNodes.
func (s signedStatement) toProto(knownNodes []uint64) *gossippb.Statement {
	wire := &gossippb.Statement{
		Height: s.Height, PrecommitBound: s.PrecommitBound, CanVote: s.CanVote, Signature: s.signature[:],
	}
	if _, isKnown := slices.BinarySearch(knownNodes, s.node.digest); isKnown {
		wire.KnownNode = s.node.digest
	} else {
		wire.Node = s.node.id[:]
		wire.Endorsement = s.node.endorsement
	}
	return wire
}

// nodeDirectory holds the verified endorsements of the validators' nodes, so that each travels once.
type nodeDirectory struct {
	byDigest    map[uint64]*endorsedNode
	byValidator map[chain.Address][]uint64
	// sortedDigests is nil after a change.
	sortedDigests []uint64
}

// decodeStatement verifies nothing. The node of the result is nil if it has left the directory.
func (d *nodeDirectory) decodeStatement(wire *gossippb.Statement) (signedStatement, error) {
	decoded := signedStatement{
		Statement: Statement{Height: wire.Height, PrecommitBound: wire.PrecommitBound, CanVote: wire.CanVote},
		node:      d.byDigest[wire.KnownNode],
	}
	err := chain.CopyExact("statement signature", decoded.signature[:], wire.Signature)
	if len(wire.Node) == 0 {
		return decoded, err
	}
	var id p2p.ID
	endorsement, decodeErr := chain.DecodeEndorsement(wire.Endorsement)
	if err := errors.Join(err, decodeErr, chain.CopyExact("node ID", id[:], wire.Node)); err != nil {
		return decoded, err
	}
	decoded.node = newEndorsedNode(id, bytes.Clone(wire.Endorsement), endorsement.Validator.Address())
	return decoded, nil
}

func (d *nodeDirectory) addNode(node *endorsedNode) {
	if d.byDigest[node.digest] != nil {
		return
	}
	if d.byDigest == nil || len(d.byValidator) >= 2*chain.MaxValidators {
		*d = nodeDirectory{byDigest: map[uint64]*endorsedNode{}, byValidator: map[chain.Address][]uint64{}}
	}
	digests := append(d.byValidator[node.validator], node.digest)
	if len(digests) > maxNodesPerValidator {
		delete(d.byDigest, digests[0])
		digests = digests[1:]
	}
	d.byDigest[node.digest] = node
	d.byValidator[node.validator] = digests
	d.sortedDigests = nil
}

func (d *nodeDirectory) listDigests() []uint64 {
	if d.sortedDigests == nil {
		d.sortedDigests = slices.Sorted(maps.Keys(d.byDigest))
	}
	return d.sortedDigests
}

// hashPair ignores the order of its arguments. A root only has to prove that it was computed after its leaves.
func hashPair(first, second []byte) chain.Hash {
	if bytes.Compare(first, second) > 0 {
		return hashPair(second, first)
	}
	return sha256.Sum256(slices.Concat(first, second))
}

// combineNonces returns the root of a hash tree over one or more nonces, and the path of each.
func combineNonces(nonces []chain.Hash) (root chain.Hash, paths [][]byte) {
	if len(nonces) == 1 {
		return nonces[0], [][]byte{nil}
	}
	leftRoot, leftPaths := combineNonces(nonces[:len(nonces)/2])
	rightRoot, rightPaths := combineNonces(nonces[len(nonces)/2:])
	for _, path := range leftPaths {
		paths = append(paths, append(path, rightRoot[:]...))
	}
	for _, path := range rightPaths {
		paths = append(paths, append(path, leftRoot[:]...))
	}
	return hashPair(leftRoot[:], rightRoot[:]), paths
}

func followPath(nonce chain.Hash, path []byte) chain.Hash {
	for sibling := range slices.Chunk(path, sha256.Size) {
		nonce = hashPair(nonce[:], sibling)
	}
	return nonce
}
