package server

import (
	"cmp"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/control"
	"github.com/haltsafe/haltsafe/internal/signer/journal"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/registry"
)

// activityTracker remembers the latest signature and refusal of each key.
type activityTracker struct {
	mutex sync.Mutex
	keys  map[protocol.KeyID]*keyActivity
	// removedKeys name the signatures that are recorded just after the removal of their key.
	removedKeys map[protocol.KeyID]registry.Key
	// details describes recently signed messages. The keys of a chain sign alike, so they share the text.
	details protocol.MessageCache[string]
}

type keyActivity struct {
	signedTime, refusalTime time.Time
	// signedMessages are the latest that the journal has, newest first. A key's nodes ask for the same ones. Positions
	// would not do: the audit record must show a second message for one slot.
	signedMessages [8]chain.Message
	refusal        string
	missedHeight   int64
}

func (t *activityTracker) getKey(id protocol.KeyID) *keyActivity {
	if t.keys[id] == nil {
		t.keys[id] = &keyActivity{}
	}
	return t.keys[id]
}

// recordRemoval must precede the removal of key from server.keys.
func (t *activityTracker) recordRemoval(key registry.Key) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.removedKeys == nil {
		t.removedKeys = map[protocol.KeyID]registry.Key{}
	}
	t.removedKeys[key.ID()] = key
}

func (t *activityTracker) listActivities() map[protocol.KeyID]control.KeyActivity {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	activities := make(map[protocol.KeyID]control.KeyActivity, len(t.keys))
	for id, key := range t.keys {
		activities[id] = control.KeyActivity{
			SignatureAge: time.Since(key.signedTime), RefusalAge: time.Since(key.refusalTime), Refusal: key.refusal,
		}
	}
	return activities
}

// recordActivity notes a reply that has already been sent.
func (s *server) recordActivity(node *nodeLink, frame *protocol.ReplicaFrame) {
	switch vote := frame.Vote; {
	case frame.Control != nil && frame.Control.Error != "":
		s.recordRefusal(frame.Key, frame.Control.Error)
	case vote == nil:
	case vote.Outcome == protocol.OutcomeSigned:
		s.recordSignature(frame.Key, node, vote)
	case vote.Outcome == protocol.OutcomeRefused && vote.ID != 0:
		s.recordRefusal(frame.Key, vote.Reason)
	}
}

// recordSignature also takes a vote that a node has read back, which may be its first release.
func (s *server) recordSignature(id protocol.KeyID, node *nodeLink, vote *protocol.VoteReply) {
	tracker, message := &s.activity, vote.Signed.Message
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	activity := tracker.getKey(id)
	if vote.ID != 0 {
		activity.signedTime = time.Now()
	}
	recent := activity.signedMessages[:]
	if slices.Contains(recent, message) {
		return
	}
	copy(recent[1:], recent)
	recent[0] = message
	key, now := cmp.Or((*s.keys.Load())[id].Key, tracker.removedKeys[id]), s.Now()
	s.audit.AddSignature(now, journal.Signature{
		Key: key.Name, PublicKey: key.PublicKey, ChainID: key.ChainID, SignedMessage: vote.Signed, Node: node.name,
	})
	s.journal.AddEntry(journal.Entry{Time: now, Key: key.Name, Event: journal.Event{
		Kind: journal.KindSigned, FirstHeight: message.Height, LastHeight: message.Height,
		Detail: tracker.details.GetOrCompute(message, message.String),
	}})
}

func (s *server) recordRefusal(id protocol.KeyID, reason string) {
	s.activity.mutex.Lock()
	defer s.activity.mutex.Unlock()
	key := s.activity.getKey(id)
	if key.refusal != reason || time.Since(key.refusalTime) > time.Minute {
		s.addJournalEntry(id, journal.Event{Kind: journal.KindRefused, Detail: reason})
	}
	key.refusal = reason
	key.refusalTime = time.Now()
}

// addJournalEntry takes ID zero for an event of the whole replica.
func (s *server) addJournalEntry(id protocol.KeyID, event journal.Event) {
	s.journal.AddEntry(journal.Entry{Time: s.Now(), Key: (*s.keys.Load())[id].Name, Event: event})
}

func (s *server) recordStateChange(id protocol.KeyID, format string, arguments ...any) {
	s.addJournalEntry(id, journal.Event{Kind: journal.KindState, Detail: fmt.Sprintf(format, arguments...)})
}

// recordListedMisses adds the missed blocks that the replica has derived itself, as from a stock chain.
func (s *server) recordListedMisses(id protocol.KeyID) {
	if status := (stockBackend{s}).GetKeyStatus(id); status != nil {
		for _, missed := range status.Missed {
			s.recordMiss(id, missed)
		}
	}
}

// recordMiss skips the heights that this process has already recorded.
func (s *server) recordMiss(id protocol.KeyID, missed protocol.MissedBlocks) {
	s.activity.mutex.Lock()
	defer s.activity.mutex.Unlock()
	key := s.activity.getKey(id)
	if missed.LastHeight <= key.missedHeight {
		return
	}
	missed.FirstHeight = max(missed.FirstHeight, key.missedHeight+1)
	key.missedHeight = missed.LastHeight
	s.addJournalEntry(id, journal.Event{
		Kind: journal.KindMissed, FirstHeight: missed.FirstHeight, LastHeight: missed.LastHeight, Detail: missed.Reason,
	})
}
