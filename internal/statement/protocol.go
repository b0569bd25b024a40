// Package statement gathers statements that are provably recent, from all validators for all nodes at once.
//
//  1. Each status carries a beacon, which hashes a new nonce together with the beacons of the node's peers.
//  2. About once a second, one of the nodes that need statements floods its beacon as a wave. Each hop adds the hash
//     path from the next node's beacon, so every node learns which of its own nonces precedes the wave.
//  3. Each validator's node signs the wave once for all its keys, and the feeds flood that statement.
//
// So the traffic is independent of how many nodes ask, no forwarder is trusted, and no wall clock is involved. The
// package is pure. See docs/design/statements.md.
package statement

import (
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"golang.org/x/time/rate"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/mesh"
	"github.com/haltsafe/haltsafe/internal/mesh/feed"
	"github.com/haltsafe/haltsafe/internal/mesh/identity"
	"github.com/haltsafe/haltsafe/internal/node/core"
	"github.com/haltsafe/haltsafe/internal/platform/virtual"
)

// A message is its kind (1 byte) and mostly a list of items. An item is the alias of its signer, the size of its body
// (2 bytes, big-endian), the signature and the body.
const (
	// The body of kindWave is one of the receiver's beacons, and the siblings that lead from it to the signed root.
	kindWave byte = iota
	// That of the others is what encodeBody writes. It has no roots if they are those of the previous item.
	kindOwnStatement
	KindForwardedStatements
	// kindBeacon has the header of a status instead.
	kindBeacon
)

const signatureBytes = len(chain.Signature{})

// A status is 1 if the sender is in demand or else 0, its beacon, and an inventory.
const statusHeaderBytes = 1 + len(chain.Hash{})

// Options connects the protocol to its node. The functions are called within the event loop, and must not block.
type Options struct {
	// ReadClock returns the time of core.Statement, which includes the time that the machine spent suspended.
	ReadClock func() time.Duration
	// DrawNonce returns a value that nobody can predict, even from a memory snapshot.
	DrawNonce func() chain.Hash
	// GetOverloadDelay is zero unless messages wait in queues.
	GetOverloadDelay func() time.Duration
	// GetAnswerAges returns, per own key, the time within which a majority of its signer has answered.
	GetAnswerAges func() map[chain.Address]time.Duration
	// RequestAnswers asks the signers for new answers, and limits its own rate.
	RequestAnswers func()
	// OnStatements takes over verified statements of current and next validators.
	OnStatements func([]core.Statement)
	// ClaimsAllReachable is nil, except at a misbehaving node of a test network. See forgeStatements.
	ClaimsAllReachable func() bool
}

// Protocol is one node's state.
type Protocol struct {
	mesh      *mesh.Mesh
	feeds     *feed.Feeds
	directory *identity.Directory
	options   Options
	// peers is indexed by mesh.Peer.Index.
	peers []peerState
	// beacons and waves are oldest first.
	beacons []*beacon
	waves   []*wave
	// waveBudgets has the validators that have started a wave.
	waveBudgets      map[chain.Address]*rate.Limiter
	sharedWaveBudget *rate.Limiter

	scheduler
	answerer
	verifier
	// Reachability is told of every statement that a key can vote.
	Reachability Reachability
}

type peerState struct {
	// beacon is zero before the peer's first status, which arrived at firstBeaconAt.
	beacon                  chain.Hash
	firstBeaconAt, beaconAt time.Duration
	isInDemand              bool
	beaconSentAt            time.Duration
	unverifiedBytes         int
}

// New registers the protocol with feeds.
func New(m *mesh.Mesh, feeds *feed.Feeds, directory *identity.Directory, options Options) *Protocol {
	p := &Protocol{
		mesh: m, feeds: feeds, directory: directory, options: options, waveBudgets: map[chain.Address]*rate.Limiter{},
		sharedWaveBudget: rate.NewLimiter(sharedWavesPerSecond, sharedWaveBurst),
	}
	p.scheduler = scheduler{demandTimer: m.NewTimer(p.handleDemandTimer), roundStartedAt: -waveLifetime}
	p.answerer = answerer{
		answerTimer: m.NewTimer(p.beginAnswer), signerTimer: m.NewTimer(p.releaseAnswers),
		liveAnswerBudget: rate.NewLimiter(rate.Every(liveAnswerInterval), liveAnswerBurst),
	}
	p.verifier = verifier{verificationTimer: m.NewTimer(p.verifyStatements), queuedCopies: map[copyKey]bool{}}
	p.SetOwnStatements(nil)
	p.Reachability = Reachability{
		lastSeenTimes: map[chain.Address]time.Duration{}, demandTimes: map[chain.Address]time.Duration{},
		statedHeights: map[chain.Address]int64{},
	}
	m.BeforeFlush = p.attachBeacon
	feeds.Register(mesh.ProtocolStatements, topic{p})
	return p
}

// topic implements feed.Topic.
type topic struct{ *Protocol }

func (t topic) AddPeer(peer *mesh.Peer) {
	for len(t.peers) <= peer.Index {
		t.peers = append(t.peers, peerState{})
	}
	t.peers[peer.Index] = peerState{}
}

func (topic) RemovePeer(*mesh.Peer)    {}
func (topic) ResumeSending(*mesh.Peer) {}

func (t topic) HandleMessage(from *mesh.Peer, message []byte) error {
	if len(message) == 1+statusHeaderBytes && message[0] == kindBeacon {
		return t.HandleStatus(from, message[1:])
	}
	if len(message) == 0 || message[0] > KindForwardedStatements {
		return fmt.Errorf("statement message has unknown kind %.1x", message)
	}
	virtual.Charge(virtual.TableLookup, len(message)/8)
	var previous *signedStatement
	for items := message[1:]; len(items) > 0; {
		signer, sized, err := t.directory.DecodeAlias(from, items)
		if err != nil {
			return err
		}
		if len(sized) < 2 || len(sized) < 2+signatureBytes+int(binary.BigEndian.Uint16(sized)) {
			return errMalformed
		}
		signed := sized[2:][:signatureBytes+int(binary.BigEndian.Uint16(sized))]
		if items = sized[2+len(signed):]; message[0] == kindWave {
			err = t.handleWave(from, signer, chain.Signature(signed), signed[signatureBytes:])
		} else if previous, err = decodeStatement(signer, signed, previous); err == nil {
			err = t.handleStatement(from, previous)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// appendItem takes a signature followed by a body.
func (p *Protocol) appendItem(items []byte, to *mesh.Peer, signer *identity.Identity, signed []byte) []byte {
	items = append(items, p.directory.EncodeAlias(to, signer)...)
	return append(binary.BigEndian.AppendUint16(items, uint16(len(signed)-signatureBytes)), signed...)
}

func (p *Protocol) appendStatusHeader(buffer []byte, to *mesh.Peer) []byte {
	var demandFlag byte
	if p.isInDemand {
		demandFlag = 1
	}
	p.peers[to.Index].beaconSentAt = p.mesh.Now()
	return append(append(buffer, demandFlag), p.renewBeacon().root[:]...)
}

func (t topic) AppendStatus(buffer []byte, to *mesh.Peer) []byte {
	return t.appendInventory(t.appendStatusHeader(buffer, to))
}

func (t topic) HandleStatus(from *mesh.Peer, section []byte) error {
	if _, err := decodeInventory(section); err != nil {
		return err
	}
	if section[0] > 1 {
		return errors.New("demand flag of a status is neither 0 nor 1")
	}
	state := &t.peers[from.Index]
	if state.beacon == (chain.Hash{}) {
		state.firstBeaconAt = t.mesh.Now()
	}
	state.isInDemand, state.beacon, state.beaconAt = section[0] == 1, chain.Hash(section[1:]), t.mesh.Now()
	return nil
}
