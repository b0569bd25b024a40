package link

import (
	"net/netip"
	"time"

	"github.com/haltsafe/haltsafe/internal/testnet/conditions"
)

// Endpoint is the location of one process.
type Endpoint struct {
	IP netip.Addr
	// Site indexes Config.RoundTrips.
	Site int
}

// Config describes the network as the process with index Self sees it.
type Config struct {
	Self      int
	Endpoints []Endpoint
	// RoundTrips holds the round-trip time of each pair of sites. Nil adds no latency.
	RoundTrips                 [][]time.Duration
	JitterPercent, LossPercent float64
	Seed                       int64
	// Table holds the caps and the faults in force, by endpoint index. Nil means none.
	Table *conditions.Table
}

// getBaseDelay returns the one-way delay to peer, without jitter and faults.
func (c *Config) getBaseDelay(peer int) time.Duration {
	if c.RoundTrips == nil {
		return 0
	}
	return c.RoundTrips[c.Endpoints[c.Self].Site][c.Endpoints[peer].Site] / 2
}

// getRoundTrip returns the round-trip time to peer, without jitter and queues.
func (c *Config) getRoundTrip(peer int) time.Duration {
	_, outboundDelay := c.Table.GetLinkState(c.Self, peer)
	_, inboundDelay := c.Table.GetLinkState(peer, c.Self)
	return 2*c.getBaseDelay(peer) + outboundDelay + inboundDelay
}

func (c *Config) isCut(from, to int) bool {
	isCut, _ := c.Table.GetLinkState(from, to)
	return isCut
}

// isUnimpaired reports whether nothing delays, caps or drops the traffic to peer.
func (c *Config) isUnimpaired(peer int) bool {
	return c.RoundTrips == nil && c.getRoundTrip(peer) == 0 && !c.isCut(c.Self, peer) &&
		c.Table.GetProcess(c.Self).BitsPerSecond.Load() == 0 && c.Table.GetProcess(peer).BitsPerSecond.Load() == 0
}

// resolveClone returns the process that this process reaches at the address of the given one.
func (c *Config) resolveClone(index int) int {
	if c.Table.GetProcess(c.Self).DialsClones.Load() {
		if clone := c.Table.GetProcess(index).CloneIndex.Load(); clone != 0 {
			return int(clone)
		}
	}
	return index
}
