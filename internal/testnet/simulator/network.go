package simulator

import (
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
)

type site uint8

// An operator's replica i is at site i. The delays are those of scenarios/jisoo.json.
const (
	siteA site = iota
	siteB
	siteWitness
	siteEurope
	siteAmerica
	siteCount
)

var roundTripMs = [siteCount][siteCount]int{
	{1, 10, 14, 8, 85},
	{10, 1, 14, 12, 90},
	{14, 14, 1, 15, 95},
	{8, 12, 15, 1, 88},
	{85, 90, 95, 88, 1},
}

// cut drops what the hosts of from send to those of to.
type cut struct{ from, to chain.Bitmap }

// network carries datagrams. That is weaker than the product's streams, whose users must survive
// the loss, repetition and reordering that reconnections cause.
type network struct {
	*scheduler
	cuts []*cut
	// A message is lost, duplicated or delayed by up to maxDelay with these probabilities.
	lossPercent, duplicatePercent, delayPercent int
	maxDelay                                    time.Duration
}

func (n *network) isLinkOpen(from, to *host) bool {
	for _, cut := range n.cuts {
		if cut.from.Has(from.id) && cut.to.Has(to.id) {
			return false
		}
	}
	return from.isUp && to.isUp
}

// canExchange reports whether a request of client would get an answer now.
func (n *network) canExchange(client, server *host) bool {
	return n.isLinkOpen(client, server) && n.isLinkOpen(server, client) && server.pausedUntil <= n.now
}

func (n *network) send(from, to *host, deliver func()) {
	delay := getDelay(from, to)
	n.sendAfter(delay+n.drawDuration(0, delay/10), from, to, deliver)
}

// sendInOrder is send without jitter, so that only a fault reorders messages. Replicas drop a frame that was overtaken.
func (n *network) sendInOrder(from, to *host, deliver func()) {
	n.sendAfter(getDelay(from, to), from, to, deliver)
}

func getDelay(from, to *host) time.Duration {
	return time.Duration(roundTripMs[from.site][to.site]) * time.Millisecond / 2
}

func (n *network) sendAfter(delay time.Duration, from, to *host, deliver func()) {
	if !n.isLinkOpen(from, to) || n.drawPercent(n.lossPercent) {
		return
	}
	n.scheduleOn(to, delay+n.drawExtraDelay(), deliver)
	if n.drawPercent(n.duplicatePercent) {
		n.scheduleOn(to, delay+n.drawExtraDelay(), deliver)
	}
}

func (n *network) drawExtraDelay() time.Duration {
	if !n.drawPercent(n.delayPercent) {
		return 0
	}
	return n.drawDuration(0, n.maxDelay)
}

// addCut drops traffic from one set of hosts to another, and returns the function that ends that.
func (n *network) addCut(from, to []*host) func() {
	added := &cut{}
	for _, member := range from {
		added.from.Set(member.id)
	}
	for _, member := range to {
		added.to.Set(member.id)
	}
	n.cuts = append(n.cuts, added)
	return func() {
		n.cuts = slices.DeleteFunc(n.cuts, func(candidate *cut) bool { return candidate == added })
	}
}

// addPartition is addCut in both directions.
func (n *network) addPartition(first, second []*host) func() {
	healForward, healBackward := n.addCut(first, second), n.addCut(second, first)
	return func() {
		healForward()
		healBackward()
	}
}
