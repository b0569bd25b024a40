// Package monitor lets one node show the state of all nodes of its signer cluster. It exchanges
// messages only while a client asks, and nothing but displays depends on them.
package monitor

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/rpc/rpcclient"
)

const (
	pollInterval = 2 * time.Second
	// A node is down once a request has had no answer for answerTimeout.
	answerTimeout  = 1500 * time.Millisecond
	maxReportBytes = 32 << 10
	// Nodes beyond maxNodesPerKey displace the one that has been silent the longest.
	maxNodesPerKey = 4
)

// Config connects a Collector to its node.
type Config struct {
	// Send delivers payload to every node of a validator, this one included.
	Send        func(to chain.Address, payload []byte)
	BuildReport func() rpcclient.NodeReport
}

// Collector requests reports and answers requests. A request is an empty payload, and a report is JSON,
// so that versions may add members. It is safe for concurrent use.
type Collector struct {
	config Config

	mutex sync.Mutex
	// nodes has an entry for each polled key, with its nodes, longest silent first.
	nodes                      map[chain.Address][]receivedReport
	pollTime, previousPollTime time.Time
}

type receivedReport struct {
	rpcclient.NodeReport
	arrivalTime time.Time
}

// NewCollector returns a collector that has polled nobody.
func NewCollector(config Config) *Collector {
	return &Collector{config: config, nodes: map[chain.Address][]receivedReport{}}
}

// HandleMessage processes a payload from a node of the authenticated validator origin.
func (c *Collector) HandleMessage(origin chain.Address, payload []byte) error {
	if origin == (chain.Address{}) || len(payload) > maxReportBytes {
		return fmt.Errorf("message of validator %v has %d bytes, expected a validator and at most %d",
			origin, len(payload), maxReportBytes)
	}
	if len(payload) == 0 {
		encoded, err := json.Marshal(c.config.BuildReport())
		if err == nil {
			c.config.Send(origin, encoded)
		}
		return err
	}
	received := receivedReport{arrivalTime: time.Now()}
	if err := json.Unmarshal(payload, &received.NodeReport); err != nil {
		return err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if known, isPolled := c.nodes[origin]; isPolled {
		// A replacement with a new ID also supersedes a silent node of its role.
		known = slices.DeleteFunc(known, func(other receivedReport) bool {
			return other.ID == received.ID ||
				other.IsStandby == received.IsStandby && other.arrivalTime.Before(c.previousPollTime)
		})
		c.nodes[origin] = append(known[max(0, len(known)+1-maxNodesPerKey):], received)
	}
	return nil
}

// RequestReports polls the nodes of keys, unless it did so lately. It returns how long the caller must
// wait until ListNodes is current, which is zero for a client that keeps polling.
func (c *Collector) RequestReports(keys []chain.Address) time.Duration {
	c.mutex.Lock()
	isDue := time.Since(c.pollTime) >= pollInterval
	if isDue {
		c.previousPollTime = c.pollTime
		c.pollTime = time.Now()
		maps.DeleteFunc(
			c.nodes,
			func(key chain.Address, _ []receivedReport) bool { return !slices.Contains(keys, key) },
		)
		for _, key := range keys {
			c.nodes[key] = slices.Clip(c.nodes[key])
		}
	}
	var delay time.Duration
	if c.pollTime.Sub(c.previousPollTime) > 2*pollInterval {
		delay = max(0, answerTimeout-time.Since(c.pollTime))
	}
	c.mutex.Unlock()
	if isDue {
		for _, key := range keys {
			c.config.Send(key, nil)
		}
	}
	return delay
}

// ListNodes returns the last report of each node that has answered for key, primaries first.
func (c *Collector) ListNodes(key chain.Address) (reports []rpcclient.NodeReport) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	expiredPollTime := c.previousPollTime
	if time.Since(c.pollTime) >= answerTimeout {
		expiredPollTime = c.pollTime
	}
	for _, received := range c.nodes[key] {
		received.IsDown = received.arrivalTime.Before(expiredPollTime)
		reports = append(reports, received.NodeReport)
	}
	slices.SortFunc(reports, func(first, second rpcclient.NodeReport) int {
		return cmp.Or(cmp.Compare(first.GetRole(), second.GetRole()), cmp.Compare(first.ID, second.ID))
	})
	return reports
}
