package protocol

import (
	"fmt"
	"slices"
)

// sharedPeerControl is a PeerControl on the wire. PendingIndexes, if set, has an element for each of RecordReplies: one
// more than the index of its pending claims in ChainData, or zero.
type sharedPeerControl struct {
	PeerControl
	PendingIndexes []uint32 `json:"pending_indexes,omitempty"`
	ChainData      [][]byte `json:"attachments,omitempty"`
}

// sharePendingClaims returns control with each list of pending claims once.
func sharePendingClaims(control *PeerControl) *sharedPeerControl {
	if control == nil {
		return nil
	}
	shared := &sharedPeerControl{PeerControl: *control}
	if !slices.ContainsFunc(control.RecordReplies, func(reply RecordReply) bool { return len(reply.Pending) > 0 }) {
		return shared
	}
	var table ChainDataTable
	shared.RecordReplies = slices.Clone(control.RecordReplies)
	shared.PendingIndexes = make([]uint32, len(control.RecordReplies))
	for index, reply := range control.RecordReplies {
		if len(reply.Pending) > 0 {
			shared.PendingIndexes[index], shared.RecordReplies[index].Pending = 1+table.addPending(reply.Pending), nil
		}
	}
	shared.ChainData = table.Values
	return shared
}

func (d *decoder) decodePeerControl(encoded []byte) *PeerControl {
	shared := decodeControl[sharedPeerControl](d, encoded)
	if shared == nil {
		return nil
	}
	if count := len(shared.PendingIndexes); count > 0 && count != len(shared.RecordReplies) {
		d.recordError(fmt.Errorf("%d record replies have %d pending indexes", len(shared.RecordReplies), count))
		return nil
	}
	table := ChainDataTable{Values: shared.ChainData}
	for index, pendingIndex := range shared.PendingIndexes {
		if pendingIndex > 0 {
			var err error
			shared.RecordReplies[index].Pending, err = table.getPending(pendingIndex - 1)
			d.recordError(err)
		}
	}
	return &shared.PeerControl
}
