package feed

import (
	"fmt"
	"time"

	"github.com/haltsafe/haltsafe/internal/mesh"
)

const (
	// repairDelay is the time that the feeds get to deliver what another peer has announced.
	repairDelay = 150 * time.Millisecond
	// A request waits for its answer for a round trip of at most maxAnswerRoundTrip, and answerMargin.
	maxAnswerRoundTrip = 300 * time.Millisecond
	answerMargin       = 50 * time.Millisecond
	// answerInterval spaces the answers to one peer for one topic, after a burst of two: a repair, and the
	// subscription that follows it. Earlier requests are ignored.
	answerInterval = 100 * time.Millisecond
	// maxBackoffDoublings bounds the interval between requests to a peer that announces items and delivers none.
	maxBackoffDoublings = 4
)

// gap is what a peer has announced for a topic, and this node lacked.
type gap struct {
	// inventory is nil if there is no gap.
	inventory []byte
	dueAt     time.Duration
	// failureCount counts the requests since the peer's last useful item, and retryAt follows from it.
	failureCount int
	retryAt      time.Duration
	// Until answeredBy, a useful item counts as the answer to the last request.
	answeredBy time.Duration
}

// registration passes a topic's statuses through the feeds.
type registration struct {
	Topic
	feeds *Feeds
	id    mesh.ProtocolID
	index int
	// requestableAt ends the wait for the answer to the last request.
	requestableAt time.Duration
}

func (r *registration) HandleStatus(from *mesh.Peer, section []byte) error {
	if err := r.Topic.HandleStatus(from, section); err != nil {
		return err
	}
	gap := &r.feeds.peers[from.Index].gaps[r.index]
	if gap.inventory == nil && r.IsMissing(from, section) {
		dueAt := r.feeds.mesh.Now() + r.feeds.mesh.Self.ScaleDuration(repairDelay)
		gap.inventory, gap.dueAt = append([]byte{}, section...), max(dueAt, gap.retryAt)
		r.feeds.repairTimer.FireWithin(gap.dueAt - r.feeds.mesh.Now())
	}
	return nil
}

func (f *Feeds) repairGaps() {
	for _, topic := range f.topics {
		f.repairTopic(topic)
		for _, peer := range f.mesh.GetPeers() {
			if gap := &f.peers[peer.Index].gaps[topic.index]; gap.inventory != nil {
				f.repairTimer.FireWithin(max(gap.dueAt, topic.requestableAt) - f.mesh.Now())
			}
		}
	}
}

// repairTopic sends one request at most: to the peer with the fewest failures, and among those to the nearest.
func (f *Feeds) repairTopic(topic *registration) {
	now := f.mesh.Now()
	if now < topic.requestableAt {
		return
	}
	var source *mesh.Peer
	var sourceGap *gap
	for _, peer := range f.mesh.GetPeers() {
		switch gap := &f.peers[peer.Index].gaps[topic.index]; {
		case gap.inventory == nil || now < gap.dueAt:
		case !peer.IsUsable() || !topic.IsMissing(peer, gap.inventory):
			gap.inventory = nil
		case source == nil || gap.failureCount < sourceGap.failureCount ||
			gap.failureCount == sourceGap.failureCount && peer.RoundTrip < source.RoundTrip:
			source, sourceGap = peer, gap
		}
	}
	if source != nil {
		f.sendRequest(source, topic)
		topic.requestableAt = now + min(source.RoundTrip, maxAnswerRoundTrip) + answerMargin
		sourceGap.inventory, sourceGap.retryAt = nil, now+repairDelay<<min(sourceGap.failureCount, maxBackoffDoublings)
		sourceGap.answeredBy = topic.requestableAt + repairDelay
		sourceGap.failureCount++
	}
}

func (f *Feeds) sendRequest(to *mesh.Peer, topic *registration) {
	f.mesh.SendUrgent(to, mesh.ProtocolFeeds, 0, topic.AppendStatus([]byte{kindRequest, byte(topic.id)}, to))
}

func (f *Feeds) answerRequest(from *mesh.Peer, id mesh.ProtocolID, inventory []byte) error {
	index := f.findTopic(id)
	if index < 0 {
		return fmt.Errorf("request names protocol %d, which is no topic", id)
	}
	answerableAt := &f.peers[from.Index].answerableAt[index]
	if f.mesh.Now() < *answerableAt || !from.HasWindow() {
		return nil
	}
	*answerableAt = max(*answerableAt+answerInterval, f.mesh.Now())
	return f.topics[index].SendMissing(from, inventory)
}
