package stream

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const (
	nodeCount     = 3
	invalidPrefix = "invalid"
)

type submission struct {
	text     string
	sequence Sequence
}

// promise requires text to commit, and after its predecessors unless it is shared.
type promise struct {
	text         string
	predecessors []string
}

type simulatedNode struct {
	origin   *Origin
	receiver *Receiver[Entry]
	// disk is a copy of pending, and diskImage an earlier copy of disk.
	pending, disk, diskImage []submission
	pool                     []string
	// accepted starts at the last restore. submittedAfter has its value at each submission.
	accepted       []string
	submittedAfter map[string][]string
}

type message struct {
	recipient int
	encoded   []byte
	// acknowledged is set instead of encoded.
	acknowledged ID
}

type simulation struct {
	t        *testing.T
	random   *rand.Rand
	nodes    [nodeCount]simulatedNode
	messages []message
	height   int64
	promises []promise
	// commitIndexes start at 1.
	commitIndexes map[string]int
	isShared      map[string]bool
}

func (s *simulation) broadcastEntries(entries ...Entry) {
	for _, entry := range entries {
		for recipient := range nodeCount {
			s.messages = append(s.messages, message{recipient: recipient, encoded: entry.AppendEncoding(nil)})
		}
	}
}

func (s *simulation) deliverMessage(delivered message) {
	node := &s.nodes[delivered.recipient]
	if delivered.encoded == nil {
		node.origin.MarkReplicated(delivered.acknowledged)
		return
	}
	entry, id, _, err := CutEntry(delivered.encoded)
	require.NoError(s.t, err)
	for _, released := range node.receiver.Add(nil, Link{id, entry.Previous}, entry, 0, s.height) {
		for _, transaction := range released.Transactions {
			node.pool = append(node.pool, string(transaction))
		}
	}
	s.messages = append(s.messages, message{recipient: (delivered.recipient + 1) % nodeCount, acknowledged: id})
}

func (s *simulation) restartNode(node *simulatedNode) {
	node.origin, node.receiver = NewOrigin(s.random.Uint64()), NewReceiver[Entry](testLimits)
	node.pending, node.pool = nil, nil
	for _, saved := range node.disk {
		node.pending = append(node.pending, submission{saved.text, node.origin.Append([]byte(saved.text))})
	}
}

func (n *simulatedNode) submitText(text string) {
	n.pending = append(n.pending, submission{text, n.origin.Append([]byte(text))})
	n.submittedAfter[text] = slices.Clip(n.accepted)
}

func (s *simulation) answerClients(node *simulatedNode) {
	for _, pending := range node.pending {
		predecessors, isWaiting := node.submittedAfter[pending.text]
		if isWaiting && node.origin.IsAccepted(pending.sequence) && !strings.HasPrefix(pending.text, invalidPrefix) {
			delete(node.submittedAfter, pending.text)
			node.accepted = append(node.accepted, pending.text)
			s.promises = append(s.promises, promise{pending.text, predecessors})
		}
	}
}

// commitBlock takes up to count transactions. The origins then drop some invalid ones.
func (s *simulation) commitBlock(proposer *simulatedNode, count int) {
	for ; len(proposer.pool) > 0 && count > 0; proposer.pool = proposer.pool[1:] {
		if text := proposer.pool[0]; s.commitIndexes[text] == 0 && !strings.HasPrefix(text, invalidPrefix) {
			s.commitIndexes[text] = len(s.commitIndexes) + 1
			count--
		}
	}
	s.height++
	for index := range s.nodes {
		node := &s.nodes[index]
		node.receiver.ExpireBelow(s.height - 5)
		node.pending = slices.DeleteFunc(node.pending, func(pending submission) bool {
			isFinal := s.commitIndexes[pending.text] != 0 ||
				strings.HasPrefix(pending.text, invalidPrefix) && s.random.IntN(4) == 0
			if isFinal {
				node.origin.Remove(pending.sequence)
			}
			return isFinal
		})
	}
}

func (s *simulation) runStep(step int) {
	node, text := &s.nodes[s.random.IntN(nodeCount)], fmt.Sprint(step)
	switch draw := s.random.IntN(400); {
	case draw < 1:
		// A restored node has forgotten what it accepted, but what it accepted before must still keep its order.
		node.disk, node.accepted = node.diskImage, nil
		fallthrough
	case draw < 4:
		clear(node.submittedAfter)
		s.restartNode(node)
	case draw < 8:
		node.diskImage = node.disk
	case draw < 12:
		s.isShared[text] = true
		s.nodes[0].submitText(text)
		s.nodes[1].submitText(text)
	case draw < 16:
		node.submitText(invalidPrefix + text)
	case draw < 45:
		node.submitText(text)
	case draw < 80:
		s.broadcastEntries(node.origin.Seal(s.height)...)
	case draw < 86:
		s.broadcastEntries(node.origin.Reseal(s.random.Uint64(), s.height)...)
	case draw < 120:
		node.disk = slices.Clone(node.pending)
		node.origin.MarkDurable(node.origin.GetLastSequence())
	case draw < 132:
		s.commitBlock(node, 2)
	case len(s.messages) > 0:
		index := s.random.IntN(len(s.messages))
		if isLost := s.random.IntN(10) == 0; !isLost {
			s.deliverMessage(s.messages[index])
		}
		if isDuplicated := s.random.IntN(10) == 0; !isDuplicated {
			s.messages = slices.Delete(s.messages, index, index+1)
		}
	}
	s.answerClients(node)
}

func TestAcceptedTransactionsCommitInOrderThroughFaults(t *testing.T) {
	pairCount := 0
	for seed := range uint64(200) {
		s := simulation{
			t: t, random: rand.New(rand.NewPCG(seed, 0)), commitIndexes: map[string]int{}, isShared: map[string]bool{},
		}
		for index := range s.nodes {
			s.nodes[index].submittedAfter = map[string][]string{}
			s.restartNode(&s.nodes[index])
		}
		for step := range 2000 {
			s.runStep(step)
		}
		// After a power loss everywhere, only the disks remain.
		for index := range s.nodes {
			node := &s.nodes[index]
			s.restartNode(node)
			for _, entry := range node.origin.Seal(s.height) {
				s.deliverMessage(message{recipient: index, encoded: entry.AppendEncoding(nil)})
			}
			s.commitBlock(node, len(node.pool))
			for _, text := range node.accepted {
				require.NotZero(t, s.commitIndexes[text], "seed=%d: accepted transaction %s is lost", seed, text)
			}
		}
		for _, promised := range s.promises {
			commitIndex := s.commitIndexes[promised.text]
			if commitIndex == 0 || s.isShared[promised.text] {
				continue
			}
			pairCount += len(promised.predecessors)
			for _, predecessor := range promised.predecessors {
				if index := s.commitIndexes[predecessor]; index == 0 || index > commitIndex {
					t.Fatalf("seed=%d: transaction %s has committed before %s", seed, promised.text, predecessor)
				}
			}
		}
	}
	require.Greater(t, pairCount, 50_000)
}
