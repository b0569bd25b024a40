package journal

import (
	"fmt"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
)

// maxPendingSignatureCount bounds the memory of the signatures between two flushes. 10,000 keys make 100,000.
const maxPendingSignatureCount = 1 << 18

// Signature is a vote or proposal that a replica has released.
type Signature struct {
	// Key is the name of PublicKey in the cluster.
	Key       string          `json:"key"`
	PublicKey chain.PublicKey `json:"public_key"`
	ChainID   string          `json:"chain_id"`
	chain.SignedMessage
	// Node is the first that received it from this replica: a credential's name, or a privval address.
	Node string `json:"node"`
}

type signedContent struct {
	ChainID string        `json:"chain_id"`
	Message chain.Message `json:"message"`
}

// signatureGroup is the stored form of the signatures of one message. Its lists have one element for each.
type signatureGroup struct {
	signedContent
	// RouteIndexes refer to the Routes of the batch's first record.
	RouteIndexes []int `json:"route_indexes"`
	// DelayMilliseconds follow the time of the record.
	DelayMilliseconds []int64 `json:"delays_ms"`
	// Signatures are concatenated.
	Signatures []byte `json:"signatures"`
}

// route is a key with a node that has received one of its signatures.
type route struct {
	Key       string          `json:"key"`
	PublicKey chain.PublicKey `json:"public_key"`
	Node      string          `json:"node"`
}

// pendingSignatures indexes the signatures that wait for a Flush.
type pendingSignatures struct {
	count int
	// groupIndexes refer to Journal.pending, and routeIndexes to routes.
	groupIndexes map[signedContent]int
	routeIndexes map[route]int
	routes       []route
}

func newPendingSignatures() pendingSignatures {
	return pendingSignatures{groupIndexes: map[signedContent]int{}, routeIndexes: map[route]int{}}
}

func (p *pendingSignatures) getRouteIndex(used route) int {
	index, found := p.routeIndexes[used]
	if !found {
		index, p.routeIndexes[used], p.routes = len(p.routes), len(p.routes), append(p.routes, used)
	}
	return index
}

// listSignatures returns those of a decoded group.
func (g *signatureGroup) listSignatures(routes []route) ([]Signature, error) {
	const size = len(chain.Signature{})
	if err := g.Message.Validate(); err != nil {
		return nil, err
	}
	signatures := make([]Signature, len(g.RouteIndexes))
	if len(g.Signatures) != size*len(signatures) || len(g.DelayMilliseconds) != len(signatures) {
		return nil, fmt.Errorf("the lists of the signatures of %v differ in length", g.Message)
	}
	for index, routeIndex := range g.RouteIndexes {
		if routeIndex < 0 || routeIndex >= len(routes) {
			return nil, fmt.Errorf("route index is %d, expected 0 to %d", routeIndex, len(routes)-1)
		}
		used := routes[routeIndex]
		signatures[index] = Signature{
			Key: used.Key, PublicKey: used.PublicKey, ChainID: g.ChainID, Node: used.Node,
			SignedMessage: chain.SignedMessage{Message: g.Message, Signature: chain.Signature(g.Signatures[index*size:])},
		}
	}
	return signatures, nil
}

// AddSignature queues signature for the next WriteTail and Flush. It never waits for the disk.
func (j *Journal) AddSignature(now time.Time, signature Signature) {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	if j.queueSignature(now, signature) {
		j.queueTailEntry(now, signature)
	}
}

// queueSignature requires mutex.
func (j *Journal) queueSignature(now time.Time, signature Signature) (isAdmitted bool) {
	if !j.admitEntry(signature.Key, now, j.signatures.count < maxPendingSignatureCount) {
		return false
	}
	j.signatures.count++
	content := signedContent{signature.ChainID, signature.Message}
	index, found := j.signatures.groupIndexes[content]
	if !found {
		index, j.signatures.groupIndexes[content] = len(j.pending), len(j.pending)
		j.pending = append(j.pending, record{
			Time: now.UTC(), Event: Event{Kind: KindSigned, FirstHeight: signature.Height, LastHeight: signature.Height},
			Signatures: &signatureGroup{signedContent: content},
		})
	}
	group := j.pending[index].Signatures
	used := route{signature.Key, signature.PublicKey, signature.Node}
	group.RouteIndexes = append(group.RouteIndexes, j.signatures.getRouteIndex(used))
	group.DelayMilliseconds = append(group.DelayMilliseconds, now.Sub(j.pending[index].Time).Milliseconds())
	group.Signatures = append(group.Signatures, signature.Signature[:]...)
	return true
}
