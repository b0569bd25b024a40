// Package monitor lets one node show the state of all nodes of its signer cluster. It exchanges
// messages only while a client asks, and nothing but displays depends on them.
package monitor

import (
	"cmp"
	"errors"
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
	maxReportBytes = 256 << 10
	// Nodes beyond maxNodesPerKey displace the one that has been silent the longest.
	maxNodesPerKey = 4
)

// Config connects a Collector to its node.
type Config struct {
	// Send delivers payload to every node of a validator, this one included.
	Send func(to chain.Address, payload []byte)
	// ListKeys returns the node's own keys, and BuildReports a report for each.
	ListKeys     func() []chain.Address
	BuildReports func() map[chain.Address]rpcclient.NodeReport
}

// Collector requests reports and answers requests. A request is an empty payload, and its answer covers all keys of
// a node, in JSON so that versions may add members. It is safe for concurrent use.
type Collector struct {
	config Config

	mutex sync.Mutex
	// nodes has an entry for each polled key, with its nodes, longest silent first.
	nodes                      map[chain.Address][]receivedReport
	pollTime, previousPollTime time.Time
	pollCount                  int
}

type receivedReport struct {
	rpcclient.NodeReport
	arrivalTime time.Time
}

// NewCollector returns a collector that has polled nobody.
func NewCollector(config Config) *Collector {
	return &Collector{config: config, nodes: map[chain.Address][]receivedReport{}}
}

// HandleMessage processes a payload from a node of the authenticated validator origin. origins are all the
// validators of that node.
func (c *Collector) HandleMessage(origin chain.Address, origins []chain.Address, payload []byte) error {
	if origin == (chain.Address{}) || len(payload) > maxReportBytes {
		return fmt.Errorf("message of validator %v has %d bytes, expected a validator and at most %d",
			origin, len(payload), maxReportBytes)
	}
	if len(payload) == 0 {
		reports := c.config.BuildReports()
		if len(reports) == 0 {
			return errors.New("a node without a key has no report")
		}
		encoded, err := encodeReports(reports)
		if err == nil {
			c.config.Send(origin, encoded)
		}
		return err
	}
	reports, err := decodeReports(origins, payload)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for key, report := range reports {
		c.addReport(key, receivedReport{NodeReport: report, arrivalTime: time.Now()})
	}
	return err
}

func (c *Collector) addReport(key chain.Address, received receivedReport) {
	if known, isPolled := c.nodes[key]; isPolled {
		// A replacement with a new ID also supersedes a silent node of its role.
		known = slices.DeleteFunc(known, func(other receivedReport) bool {
			return other.ID == received.ID ||
				other.IsStandby == received.IsStandby && other.arrivalTime.Before(c.previousPollTime)
		})
		c.nodes[key] = append(known[max(0, len(known)+1-maxNodesPerKey):], received)
	}
}

// RequestReports polls the nodes of keys, unless it did so lately. It returns how long the caller must
// wait until ListNodes is current, which is zero for a client that keeps polling.
func (c *Collector) RequestReports(keys []chain.Address) time.Duration {
	var recipients []chain.Address
	ownKeys := c.config.ListKeys()
	c.mutex.Lock()
	if time.Since(c.pollTime) >= pollInterval {
		c.previousPollTime, c.pollTime = c.pollTime, time.Now()
		c.pollCount++
		polled := make(map[chain.Address][]receivedReport, len(keys))
		for _, key := range keys {
			polled[key] = c.nodes[key]
		}
		c.nodes, recipients = polled, c.selectRecipients(keys, ownKeys)
	}
	var delay time.Duration
	if c.pollTime.Sub(c.previousPollTime) > 2*pollInterval {
		delay = max(0, answerTimeout-time.Since(c.pollTime))
	}
	c.mutex.Unlock()
	for _, key := range recipients {
		c.config.Send(key, nil)
	}
	return delay
}

// selectRecipients returns one of each set of keys that are known to share their nodes. It is another one at each
// poll, which finds a node that has only some of them.
func (c *Collector) selectRecipients(keys, ownKeys []chain.Address) (recipients []chain.Address) {
	isOwn, keysByNodes := map[chain.Address]bool{}, map[string][]chain.Address{}
	for _, key := range ownKeys {
		isOwn[key] = true
	}
	for _, key := range keys {
		var ids []string
		for _, node := range c.nodes[key] {
			ids = append(ids, node.ID)
		}
		if len(ids) == 0 && !isOwn[key] {
			recipients = append(recipients, key)
			continue
		}
		nodes := fmt.Sprintf("%q", slices.Sorted(slices.Values(ids)))
		keysByNodes[nodes] = append(keysByNodes[nodes], key)
	}
	for _, nodes := range slices.Sorted(maps.Keys(keysByNodes)) {
		recipients = append(recipients, keysByNodes[nodes][c.pollCount%len(keysByNodes[nodes])])
	}
	return recipients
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
