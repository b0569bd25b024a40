package client

import (
	"maps"
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/session"
	"github.com/haltsafe/haltsafe/internal/signer/transport"
)

// disconnectedAge exceeds every timeout.
const disconnectedAge = 24 * time.Hour

// Condition is what the node knows about the signer of one key.
type Condition struct {
	Key chain.PublicKey
	// IsReady means that a majority of one cluster can sign at the node's height.
	IsReady bool
	// IsConnected means that a majority of some cluster is connected, even if it is fenced. It counts links, since the
	// session knows no cluster while the node withholds its first view.
	IsConnected bool
	// IsUnresponsive means that a connected replica's heartbeat is overdue, and no cluster has a responsive majority.
	IsUnresponsive bool
	// AnswerAge is the time within which a majority has answered a ping. Fenced replicas, such as the target of a
	// migration, count only while no cluster can sign.
	AnswerAge time.Duration
	Majority  session.MajorityView
}

// RequestAnswers pings the connected replicas, which lowers each AnswerAge if they run. The rate of pings is limited.
func (m *Multiplexer) RequestAnswers() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, link := range m.links {
		if link.connection != nil {
			link.connection.RequestAnswer()
		}
	}
}

// GetCondition returns that of key. A key that the node does not have is disconnected.
func (m *Multiplexer) GetCondition(key chain.PublicKey) Condition {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.getKeySigner(key).getCondition(time.Since(m.started))
}

// ListConditions returns that of each key, in the order of ListKeys.
func (m *Multiplexer) ListConditions() []Condition {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	keys, now := m.group.ListKeys(), time.Since(m.started)
	conditions := make([]Condition, len(keys))
	for index, key := range keys {
		conditions[index] = m.getKeySigner(key).getCondition(now)
	}
	return conditions
}

// ListUnresponsiveKeys returns the keys with Condition.IsUnresponsive. It visits no key while all replicas answer.
func (m *Multiplexer) ListUnresponsiveKeys() []chain.PublicKey {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if !slices.ContainsFunc(slices.Collect(maps.Values(m.links)), (*link).isUnresponsive) {
		return nil
	}
	return slices.DeleteFunc(m.group.ListKeys(), func(key chain.PublicKey) bool {
		return !m.getKeySigner(key).isUnresponsive()
	})
}

func (l *link) isUnresponsive() bool { return l.connection != nil && l.connection.IsUnresponsive() }

// keySigner is one key's session with its links. It is valid while Multiplexer.mutex is held.
type keySigner struct {
	key     chain.PublicKey
	session *session.Session
	links   []*link
}

func (m *Multiplexer) getKeySigner(key chain.PublicKey) keySigner {
	if found := m.group.FindSession(key); found != nil {
		return keySigner{key, found, m.keyLinks[key]}
	}
	return keySigner{key: key, session: session.New(session.Config{})}
}

// getConnection returns nil unless link has a connection that serves the key. One for several keys stays open if the
// replica lacks some.
func (s keySigner) getConnection(link *link) *transport.Connection {
	if !s.session.HasEndpoint(link.endpoint) || s.session.HasRefusedKey(link.endpoint) {
		return nil
	}
	return link.connection
}

func (s keySigner) getCondition(now time.Duration) Condition {
	condition := Condition{
		Key: s.key, IsConnected: s.hasMajority(func(*link) bool { return true }), IsUnresponsive: s.isUnresponsive(),
		Majority: s.session.GetMajorityView(now),
	}
	condition.AnswerAge, condition.IsReady = s.getAnswerAge()
	return condition
}

func (s keySigner) isUnresponsive() bool {
	return slices.ContainsFunc(s.links, (*link).isUnresponsive) &&
		!s.hasMajority(func(link *link) bool { return !link.isUnresponsive() })
}

// hasMajority reports whether the connected links that satisfy matches are a cluster's majority. A cluster without the
// key's custody would hide the outage of the one that signs, and does not count.
func (s keySigner) hasMajority(matches func(*link) bool) bool {
	connectedCounts := map[string]int{}
	for _, link := range s.links {
		if s.getConnection(link) != nil && matches(link) && !s.session.IsCustodyElsewhere(link.endpoint) {
			connectedCounts[link.path]++
			if protocol.IsMajority(connectedCounts[link.path], len(link.current.credential.Replicas)) {
				return true
			}
		}
	}
	return false
}

func (s keySigner) getAnswerAge() (age time.Duration, isReady bool) {
	ages := map[int]time.Duration{}
	for _, link := range s.links {
		if connection := s.getConnection(link); connection != nil {
			ages[link.endpoint] = connection.GetAnswerAge()
		}
	}
	age, isReady = s.session.GetReadyAnswerAge(func(endpoint int) time.Duration {
		if age, isConnected := ages[endpoint]; isConnected {
			return age
		}
		return disconnectedAge
	})
	if isReady {
		return age, true
	}
	for _, age := range slices.Sorted(maps.Values(ages)) {
		if s.hasMajority(func(link *link) bool { return ages[link.endpoint] <= age }) {
			return age, false
		}
	}
	return disconnectedAge, false
}
