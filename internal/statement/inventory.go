package statement

import (
	"encoding/binary"
	"fmt"
	"math/bits"
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/mesh"
	"github.com/haltsafe/haltsafe/internal/mesh/identity"
)

const (
	// maxNodesPerValidator bounds the statements of one validator for a wave, and maxOutsiders those of nodes outside
	// this node's sets. They are passed on for askers that are at another height.
	maxNodesPerValidator = 4
	maxOutsiders         = 256
	// Each key costs every node a verification, so no further outsider is taken once they have maxOutsiderKeys in total.
	maxOutsiderKeys = 512

	// An inventory has, for up to maxListedWaves of the last repairPeriod, a prefix of the root, the binary logarithm
	// of a filter's size (1 byte), and the filter. That has a bit set for each node whose statement the sender holds.
	maxListedWaves  = 2
	repairPeriod    = 4 * time.Second
	rootPrefixBytes = 4
	minFilterShift  = 5
	maxFilterShift  = 12
)

// answers holds the verified statements for one wave.
type answers struct {
	statements []*signedStatement
	// nodes is keyed by the prefix of a node's ID, and nodeCounts by that of its Identity.FindMember.
	nodes      map[uint64]struct{}
	nodeCounts map[uint64]int
	filter     chain.Bitmap
	// outsiderKeyCount sums the keys of the nodes without a member.
	outsiderKeyCount int
}

// getPrefix is too long for a search for another key with the same one.
func getPrefix(id []byte) uint64 { return binary.BigEndian.Uint64(id) }

// newAnswers gives the filter about two bits per validator.
func newAnswers(validatorCount int) answers {
	shift := min(max(bits.Len(uint(validatorCount/4)), minFilterShift), maxFilterShift)
	return answers{nodes: map[uint64]struct{}{}, nodeCounts: map[uint64]int{}, filter: make(chain.Bitmap, 1<<shift)}
}

func (a *answers) hasRoomFor(state *chain.State, signer *identity.Identity) bool {
	if _, hasAnswered := a.nodes[getPrefix(signer.Node[:])]; hasAnswered {
		return false
	}
	member, isMember := signer.FindMember(state)
	count := a.nodeCounts[getPrefix(member[:])]
	return isMember && count < maxNodesPerValidator ||
		!isMember && count < maxOutsiders && a.outsiderKeyCount < maxOutsiderKeys
}

func (a *answers) addNode(state *chain.State, signer *identity.Identity) {
	member, isMember := signer.FindMember(state)
	if !isMember {
		a.outsiderKeyCount += len(signer.Validators)
	}
	a.nodes[getPrefix(signer.Node[:])] = struct{}{}
	a.nodeCounts[getPrefix(member[:])]++
}

// computeFilterIndex differs between waves, so that two nodes do not hide each other's statements for long.
func (w *wave) computeFilterIndex(node mesh.NodeID, filter chain.Bitmap) int {
	product := getPrefix(node[:]) * (binary.BigEndian.Uint64(w.root[rootPrefixBytes:]) | 1)
	return int(product >> bits.LeadingZeros64(uint64(8*len(filter)-1)))
}

// listUnansweredWaves returns the known waves of statement that have room for it. So a replayed one has none.
func (p *Protocol) listUnansweredWaves(statement *signedStatement) (waves []*wave) {
	for _, root := range statement.roots {
		known := p.findWave(root)
		if known != nil && known.hasRoomFor(p.directory.State, statement.signer) && !slices.Contains(waves, known) {
			waves = append(waves, known)
		}
	}
	return waves
}

// storeStatement returns the most recent of the waves for which statement is new, or nil.
func (p *Protocol) storeStatement(statement *signedStatement) (freshest *wave) {
	for _, answered := range p.listUnansweredWaves(statement) {
		answered.addNode(p.directory.State, statement.signer)
		answered.statements = append(answered.statements, statement)
		answered.filter.Set(answered.computeFilterIndex(statement.signer.Node, answered.filter))
		if freshest == nil || answered.signedAfter > freshest.signedAfter {
			freshest = answered
		}
	}
	return freshest
}

// listedWave is an element of an inventory.
type listedWave struct {
	rootPrefix [rootPrefixBytes]byte
	filter     chain.Bitmap
}

// listRepairedWaves returns the first waves of the latest rounds, and the latest that have answers. The others are
// answered together with a later one.
func (p *Protocol) listRepairedWaves() (listed []*wave) {
	for _, known := range slices.Backward(p.waves) {
		if len(listed) == maxListedWaves || p.mesh.Now()-known.admittedAt > repairPeriod {
			break
		}
		if len(known.statements) > 0 || known.beginsRound {
			listed = append(listed, known)
		}
	}
	return listed
}

func (p *Protocol) appendInventory(buffer []byte) []byte {
	for _, listed := range p.listRepairedWaves() {
		buffer = append(append(buffer, listed.root[:rootPrefixBytes]...), byte(bits.Len(uint(len(listed.filter)))-1))
		buffer = append(buffer, listed.filter...)
	}
	return buffer
}

func decodeInventory(section []byte) (listed []listedWave, err error) {
	if len(section) < statusHeaderBytes {
		return nil, fmt.Errorf("statement status has %d bytes, expected at least %d", len(section), statusHeaderBytes)
	}
	for remainder := section[statusHeaderBytes:]; len(remainder) > 0; {
		const headerBytes = rootPrefixBytes + 1
		if len(listed) == maxListedWaves || len(remainder) < headerBytes || remainder[rootPrefixBytes] > maxFilterShift ||
			len(remainder) < headerBytes+1<<remainder[rootPrefixBytes] {
			return nil, fmt.Errorf("statement inventory is malformed after %d waves", len(listed))
		}
		end := headerBytes + 1<<remainder[rootPrefixBytes]
		listed = append(listed, listedWave{[rootPrefixBytes]byte(remainder), remainder[headerBytes:end]})
		remainder = remainder[end:]
	}
	return listed, nil
}

// IsMissing implements feed.Topic.
func (t topic) IsMissing(_ *mesh.Peer, inventory []byte) bool {
	listed, _ := decodeInventory(inventory) // HandleStatus has accepted it.
	for _, known := range t.listRepairedWaves() {
		for _, other := range listed {
			if other.rootPrefix == [rootPrefixBytes]byte(known.root[:]) &&
				other.filter.Without(known.resizeFilter(len(other.filter))).Count() > 0 {
				return true
			}
		}
	}
	return false
}

// resizeFilter returns the filter for a peer whose validator set has another size.
func (w *wave) resizeFilter(byteCount int) chain.Bitmap {
	if byteCount == len(w.filter) {
		return w.filter
	}
	resized := make(chain.Bitmap, byteCount)
	for _, statement := range w.statements {
		resized.Set(w.computeFilterIndex(statement.signer.Node, resized))
	}
	return resized
}

// SendMissing implements feed.Topic.
func (t topic) SendMissing(to *mesh.Peer, inventory []byte) error {
	listed, err := decodeInventory(inventory)
	for _, other := range listed {
		index := slices.IndexFunc(t.waves, func(known *wave) bool {
			return other.rootPrefix == [rootPrefixBytes]byte(known.root[:])
		})
		if index < 0 || !to.HasWindow() {
			continue
		}
		missing := slices.DeleteFunc(slices.Clone(t.waves[index].statements), func(statement *signedStatement) bool {
			return other.filter.Has(t.waves[index].computeFilterIndex(statement.signer.Node, other.filter))
		})
		t.sendStatements(to, KindForwardedStatements, missing)
	}
	return err
}
