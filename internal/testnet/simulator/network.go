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

func (network *network) isLinkOpen(from, to *host) bool {
	for _, cut := range network.cuts {
		if cut.from.Has(from.id) && cut.to.Has(to.id) {
			return false
		}
	}
	return from.isUp && to.isUp
}

// canExchange reports whether a request of client would get an answer now.
func (network *network) canExchange(client, server *host) bool {
	return network.isLinkOpen(client, server) && network.isLinkOpen(server, client) && server.pausedUntil <= network.now
}

func (network *network) send(from, to *host, deliver func()) {
	delay := getDelay(from, to)
	network.sendAfter(delay+network.drawDuration(0, delay/10), from, to, deliver)
}

// sendInOrder is send without jitter, so that only a fault reorders messages. Replicas drop a frame that was overtaken.
func (network *network) sendInOrder(from, to *host, deliver func()) {
	network.sendAfter(getDelay(from, to), from, to, deliver)
}

func getDelay(from, to *host) time.Duration {
	return time.Duration(roundTripMs[from.site][to.site]) * time.Millisecond / 2
}

func (network *network) sendAfter(delay time.Duration, from, to *host, deliver func()) {
	if !network.isLinkOpen(from, to) || network.drawPercent(network.lossPercent) {
		return
	}
	network.scheduleOn(to, delay+network.drawExtraDelay(), deliver)
	if network.drawPercent(network.duplicatePercent) {
		network.scheduleOn(to, delay+network.drawExtraDelay(), deliver)
	}
}

func (network *network) drawExtraDelay() time.Duration {
	if !network.drawPercent(network.delayPercent) {
		return 0
	}
	return network.drawDuration(0, network.maxDelay)
}

// addCut drops traffic from one set of hosts to another, and returns the function that ends that.
func (network *network) addCut(from, to []*host) func() {
	added := &cut{}
	for _, member := range from {
		added.from.Set(member.id)
	}
	for _, member := range to {
		added.to.Set(member.id)
	}
	network.cuts = append(network.cuts, added)
	return func() {
		network.cuts = slices.DeleteFunc(network.cuts, func(candidate *cut) bool { return candidate == added })
	}
}

// addPartition is addCut in both directions.
func (network *network) addPartition(first, second []*host) func() {
	healForward, healBackward := network.addCut(first, second), network.addCut(second, first)
	return func() {
		healForward()
		healBackward()
	}
}
