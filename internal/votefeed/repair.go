package votefeed

import (
	"time"

	"github.com/haltsafe/haltsafe/internal/mesh"
)

// executionMargin is how long after a decision a peer that has committed the block is no sign of a lag.
const executionMargin = time.Second

func (t topic) AppendStatus(buffer []byte, _ *mesh.Peer) []byte {
	own := inventory{appliedHeight: t.appliedHeight}
	if t.current != nil {
		own.height, own.round = t.current.Height, t.current.GetRound()
	}
	for state := range t.iterateHeights {
		if state != t.previous || state.IsDecided() {
			own.summaries = append(own.summaries, state.ListSummaries()...)
		}
	}
	if len(own.summaries) > maxSummaries {
		// Equivocators can create any number of them. Each status shows another sample, so they can hide none.
		t.mesh.Random.Shuffle(len(own.summaries), func(first, second int) {
			own.summaries[first], own.summaries[second] = own.summaries[second], own.summaries[first]
		})
		own.summaries = own.summaries[:maxSummaries]
	}
	return own.appendTo(buffer)
}

func (t topic) HandleStatus(from *mesh.Peer, section []byte) error {
	peer, err := decodeInventory(section)
	if err != nil || t.current == nil {
		return err
	}
	t.peers[from.Index].isFarBehind = peer.height < t.current.Height-2
	isExecuting := t.current.IsDecided() && t.mesh.Now() < t.current.decidedAt+executionMargin
	if peer.appliedHeight > t.appliedHeight && (peer.appliedHeight > t.current.Height || !isExecuting) {
		t.listener.OnPeerHeight(from.ID, peer.appliedHeight)
	}
	return nil
}

func (t topic) IsMissing(_ *mesh.Peer, section []byte) bool {
	peer, _ := decodeInventory(section) // HandleStatus has accepted it.
	for state := range t.iterateHeights {
		if state.Height >= t.appliedHeight && (state != t.previous || state.IsDecided()) &&
			state.LacksVotesOf(selectHeight(peer.summaries, state.Height)) {
			return true
		}
	}
	return false
}

func (t topic) SendMissing(to *mesh.Peer, section []byte) error {
	peer, err := decodeInventory(section)
	if err != nil {
		return err
	}
	for state := range t.iterateHeights {
		round := int32(0)
		if state.Height == peer.height {
			round = peer.round
		}
		if state.Height >= peer.appliedHeight && state.Height <= peer.height+1 && to.HasWindow() {
			t.sendVotes(KindForwarded, state.ListRequestedVotes(round, selectHeight(peer.summaries, state.Height)), to)
		}
	}
	return nil
}
