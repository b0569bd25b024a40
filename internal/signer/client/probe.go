package client

import (
	"maps"
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/signer/transport"
)

// disconnectedAge exceeds every timeout.
const disconnectedAge = 24 * time.Hour

// RequestAnswers pings the connected replicas, which lowers GetAnswerAge if they run. The rate of pings is limited.
func (c *Client) RequestAnswers() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, link := range c.links {
		if link.connection != nil {
			link.connection.RequestAnswer()
		}
	}
}

// GetAnswerAge returns the time within which a majority has answered a ping. Fenced replicas, such as the target of a
// migration, count only while no cluster can sign.
func (c *Client) GetAnswerAge() time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	ages := map[*transport.Connection]time.Duration{nil: disconnectedAge}
	for _, link := range c.links {
		if link.connection != nil {
			ages[link.connection] = link.connection.GetAnswerAge()
		}
	}
	readyAge, isReady := c.session.GetReadyAnswerAge(func(endpoint int) time.Duration {
		if link := c.links[endpoint]; link != nil {
			return ages[link.connection]
		}
		return disconnectedAge
	})
	if isReady {
		return readyAge
	}
	for _, age := range slices.Sorted(maps.Values(ages)) {
		if c.hasMajority(func(connection *transport.Connection) bool { return ages[connection] <= age }) {
			return age
		}
	}
	return disconnectedAge
}
