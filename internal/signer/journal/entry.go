// Package journal keeps a bounded record of what a replica has signed, which blocks its keys have missed, and which
// commands it has received. It explains the past to an operator. No signing decision reads it or waits for it.
//
// A second Journal is the audit record, which holds each signature in full and so fills much faster.
//
// Each replica also keeps a copy of the segments of every other, and a search reports the intervals that it lacks.
package journal

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

// Kind classifies an event.
type Kind string

// The kinds of event.
const (
	KindSigned  Kind = "signed"
	KindMissed  Kind = "missed"
	KindRefused Kind = "refused"
	// KindState is a change in the state of a key or of the replica.
	KindState   Kind = "state"
	KindCommand Kind = "command"
)

// Kinds lists every Kind.
var Kinds = []Kind{KindSigned, KindMissed, KindRefused, KindState, KindCommand}

// Outcome is the result of a command.
type Outcome string

// The outcomes of a command.
const (
	OutcomeSucceeded Outcome = "succeeded"
	OutcomeFailed    Outcome = "failed"
)

// MaxQueryLimit bounds the entries of one result.
const MaxQueryLimit = 10_000

// Event is what happened. Its heights are zero if it concerns none.
type Event struct {
	Kind        Kind   `json:"kind"`
	FirstHeight int64  `json:"first_height,omitempty"`
	LastHeight  int64  `json:"last_height,omitempty"`
	Detail      string `json:"detail"`
	// Invocation links the two events of one command. Only the second has an Outcome.
	Invocation string  `json:"invocation,omitempty"`
	Outcome    Outcome `json:"outcome,omitempty"`
	// Administrator is the name in the certificate with which a command was sent.
	Administrator string `json:"administrator,omitempty"`
}

// Entry is an event of the named key or, if Key is empty, of the whole replica.
type Entry struct {
	Time time.Time `json:"time"`
	Key  string    `json:"key,omitempty"`
	Event
}

// Query selects the last Limit entries that match all of its fields that are set. Entries of the whole replica match
// any Key.
type Query struct {
	// Replica is the one that recorded the entries. The default is the one that answers.
	Replica string    `json:"replica,omitempty"`
	Key     string    `json:"key,omitempty"`
	Kinds   []Kind    `json:"kinds,omitempty"`
	Height  int64     `json:"height,omitempty"`
	Since   time.Time `json:"since,omitzero"`
	Until   time.Time `json:"until,omitzero"`
	Limit   int       `json:"limit"`
}

// record is the stored form of an event that any number of keys share, as those of one chain do with each vote.
type record struct {
	Time time.Time `json:"time"`
	Event
	Keys []string `json:"keys"`
	// Signatures stands in for Keys in an audit record.
	Signatures *signatureGroup `json:"signatures,omitempty"`
	// Routes is set in the first record of a batch.
	Routes []route `json:"routes,omitempty"`
}

// Validate checks q.Limit.
func (q Query) Validate() error {
	if q.Limit < 1 || q.Limit > MaxQueryLimit {
		return fmt.Errorf("limit is %d, expected 1 to %d", q.Limit, MaxQueryLimit)
	}
	return nil
}

func (q Query) matchesKey(key string) bool { return key == "" || key == cmp.Or(q.Key, key) }

func (q Query) overlaps(firstTime, lastTime time.Time, firstHeight, lastHeight int64) bool {
	return !lastTime.Before(q.Since) && (q.Until.IsZero() || !firstTime.After(q.Until)) &&
		(q.Height == 0 || firstHeight <= q.Height && q.Height <= lastHeight)
}

func (q Query) selectEntries(records []record) []Entry {
	var entries []Entry
	for _, record := range records {
		if !q.overlaps(record.Time, record.Time, record.FirstHeight, record.LastHeight) ||
			len(q.Kinds) > 0 && !slices.Contains(q.Kinds, record.Kind) {
			continue
		}
		for _, key := range record.Keys {
			if q.matchesKey(key) {
				entries = append(entries, Entry{record.Time, key, record.Event})
			}
		}
	}
	return entries
}
