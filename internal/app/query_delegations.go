package app

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"slices"
)

// DelegationsPerPage bounds the delegations and unbondings in the value of QueryDelegations.
const DelegationsPerPage = 100_000

// A cursor is one of these bytes and the key of an entry: a validator's address, or an unbonding's sequence number.
// Unlike a position, it stays valid when blocks remove other entries.
const (
	delegationCursorPrefix byte = iota
	unbondingCursorPrefix
)

// DelegationsPage is the value of QueryDelegations for the data ADDRESS:CURSOR. The first page has an empty cursor.
type DelegationsPage struct {
	DelegationsView
	// NextCursor is empty on the last page.
	NextCursor string `json:"next_cursor"`
}

func (s *state) encodeDelegations(delegator Address) ([]byte, error) {
	if len(s.listCursors(delegator, nil)) > DelegationsPerPage {
		return nil, fmt.Errorf("%[1]v has over %[2]d delegations and unbondings; request the first page with the data "+
			"\"%[1]v:\", and append its next_cursor for the next", delegator, DelegationsPerPage)
	}
	return json.Marshal(s.newDelegationsView(delegator))
}

func (s *state) encodeDelegationsPage(addressText, cursorText []byte) ([]byte, error) {
	var delegator Address
	if err := delegator.UnmarshalText(addressText); err != nil {
		return nil, err
	}
	firstCursor, err := hex.AppendDecode(nil, cursorText)
	if err != nil {
		return nil, fmt.Errorf("cursor is %.60q, expected nothing or the next_cursor of a page", cursorText)
	}
	page := DelegationsPage{DelegationsView: DelegationsView{[]DelegationView{}, []UnbondingView{}}}
	for index, cursor := range s.listCursors(delegator, firstCursor) {
		switch {
		case index == DelegationsPerPage:
			page.NextCursor = hex.EncodeToString(cursor)
		case cursor[0] == delegationCursorPrefix:
			key := delegationKey{delegator, Address(cursor[1:])}
			record, _ := s.delegations.Get(key)
			page.Delegations = append(page.Delegations, s.newDelegationView(key, record))
		default:
			entry, _ := s.unbondings.Get(binary.BigEndian.Uint64(cursor[1:]))
			page.Unbondings = append(page.Unbondings, s.newUnbondingView(entry))
		}
	}
	return json.Marshal(page)
}

// listCursors returns the ascending cursors of the page that starts at firstCursor, and that of the next page.
func (s *state) listCursors(delegator Address, firstCursor []byte) (cursors [][]byte) {
	keepLowest := func() {
		slices.SortFunc(cursors, bytes.Compare)
		cursors = cursors[:min(len(cursors), DelegationsPerPage+1)]
	}
	addCursor := func(prefix byte, key []byte) {
		if cursor := append([]byte{prefix}, key...); bytes.Compare(cursor, firstCursor) >= 0 {
			cursors = append(cursors, cursor)
		}
		if len(cursors) == 2*DelegationsPerPage {
			keepLowest()
		}
	}
	for position := range s.delegations.Len() {
		if key := s.delegations.Key(position); matchDelegator(key, delegator) {
			addCursor(delegationCursorPrefix, key[len(delegator):])
		}
	}
	for position := range s.unbondings.Len() {
		if matchDelegator(s.unbondings.Value(position), delegator) {
			addCursor(unbondingCursorPrefix, s.unbondings.Key(position))
		}
	}
	keepLowest()
	return cursors
}

func (s *state) newDelegationsView(delegator Address) DelegationsView {
	view := DelegationsView{Delegations: []DelegationView{}, Unbondings: []UnbondingView{}}
	for key, record := range s.delegations.Select(func(key, _ []byte) bool { return matchDelegator(key, delegator) }) {
		view.Delegations = append(view.Delegations, s.newDelegationView(key, record))
	}
	for _, entry := range s.unbondings.Select(func(_, value []byte) bool { return matchDelegator(value, delegator) }) {
		view.Unbondings = append(view.Unbondings, s.newUnbondingView(entry))
	}
	return view
}

func (s *state) newDelegationView(key delegationKey, record delegation) DelegationView {
	target, _ := s.validators.Get(key.Validator)
	return DelegationView{key.Validator, record.Stake, target.RewardIndex.computeReward(record.RewardIndex, record.Stake)}
}

func (s *state) newUnbondingView(entry unbonding) UnbondingView {
	return UnbondingView{entry.Key.Validator, entry.Amount, s.getCompletionHeight(entry)}
}
