// Package extension floods vote extensions over the feeds of a mesh. It is a pure state machine.
//
// Extensions travel apart from votes, in packets that never delay those. A node keeps the first valid extension of each
// validator and round, since a key's two nodes may sign different ones. It sends its own to all peers, and others to
// its subscribers. Its status lists those of each decided round, so that package feed repairs what the flood has
// missed. A chain without extensions has an empty status, and no message.
package extension

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/mesh"
	"github.com/haltsafe/haltsafe/internal/mesh/feed"
)

const (
	// flushDelay lets the extensions that arrive together share a message.
	flushDelay = 10 * time.Millisecond
	// roundWindow is the number of rounds on either side of the current one that an undecided height keeps.
	roundWindow = 3
)

// Extensions is one node's state.
type Extensions struct {
	mesh  *mesh.Mesh
	feeds *feed.Feeds
	// onChange follows each new extension.
	onChange func()
	// heights holds those of the previous, the current and the next height that have extensions.
	heights     []*heightState
	current     int64
	unforwarded []arrival
	flushTimer  *mesh.Timer
}

type heightState struct {
	number     int64
	validators *chain.ValidatorSet
	// round is the current one. Once isDecided is set, it is that of the commit, and the only one that is kept.
	round     int32
	isDecided bool
	rounds    map[int32]map[int]chain.Extension
}

// arrival is a group of new extensions. from is nil for this node's own.
type arrival struct {
	from *mesh.Peer
	chain.ExtensionGroup
}

// New registers the protocol with feeds.
func New(m *mesh.Mesh, feeds *feed.Feeds, onChange func()) *Extensions {
	e := &Extensions{mesh: m, feeds: feeds, onChange: onChange}
	e.flushTimer = m.NewTimer(e.forwardExtensions)
	feeds.Register(mesh.ProtocolExtensions, topic{e})
	return e
}

// SetState moves to the height after state. lastCommit is nil at genesis.
func (e *Extensions) SetState(state *chain.State, lastCommit *chain.VoteGroup) {
	var heights []*heightState
	for offset, validators := range []*chain.ValidatorSet{state.LastValidators, state.Validators, state.NextValidators} {
		number := state.Height + int64(offset)
		if validators == nil || !state.Params.HasVoteExtensions(number) {
			continue
		}
		height := e.findHeight(number)
		if height == nil {
			height = &heightState{number: number, validators: validators, rounds: map[int32]map[int]chain.Extension{}}
		}
		heights = append(heights, height)
	}
	e.heights, e.current = heights, state.Height+1
	if lastCommit != nil {
		e.SetDecision(lastCommit.Height, lastCommit.Round)
	}
}

// SetRound records that consensus has entered round at the current height.
func (e *Extensions) SetRound(round int32) {
	if height := e.findHeight(e.current); height != nil && !height.isDecided {
		height.setRound(round)
	}
}

// SetDecision records the round of the node's commit for a height.
func (e *Extensions) SetDecision(number int64, round int32) {
	if height := e.findHeight(number); height != nil {
		height.isDecided = true
		height.setRound(round)
	}
}

func (h *heightState) setRound(round int32) {
	h.round = round
	maps.DeleteFunc(h.rounds, func(round int32, _ map[int]chain.Extension) bool { return !h.keepsRound(round) })
}

func (h *heightState) keepsRound(round int32) bool {
	return round == h.round || !h.isDecided && round-h.round <= roundWindow && h.round-round <= roundWindow
}

func (e *Extensions) findHeight(number int64) *heightState {
	for _, height := range e.heights {
		if height.number == number {
			return height
		}
	}
	return nil
}

// GetGroup returns a copy of the extensions of a round, or false if the node does not track its height.
func (e *Extensions) GetGroup(number int64, round int32) (group chain.ExtensionGroup, isTracked bool) {
	group = chain.ExtensionGroup{Height: number, Round: round}
	height := e.findHeight(number)
	if height != nil {
		group.Extensions = maps.Clone(height.rounds[round])
	}
	return group, height != nil
}

// Publish spreads trusted extensions: those of the node's keys, and those that it has stored.
func (e *Extensions) Publish(group chain.ExtensionGroup) { e.addGroup(nil, e.selectNew(group)) }

// selectNew returns the part of group that the node lacks and would keep.
func (e *Extensions) selectNew(group chain.ExtensionGroup) chain.ExtensionGroup {
	height := e.findHeight(group.Height)
	return selectExtensions(group, func(index int) bool {
		if height == nil || !height.keepsRound(group.Round) {
			return false
		}
		_, isHeld := height.rounds[group.Round][index]
		return !isHeld
	})
}

func selectExtensions(group chain.ExtensionGroup, isSelected func(index int) bool) chain.ExtensionGroup {
	group.Extensions = maps.Clone(group.Extensions)
	maps.DeleteFunc(group.Extensions, func(index int, _ chain.Extension) bool { return !isSelected(index) })
	return group
}

// addGroup takes a result of selectNew whose signatures are valid.
func (e *Extensions) addGroup(from *mesh.Peer, group chain.ExtensionGroup) {
	if len(group.Extensions) == 0 {
		return
	}
	rounds := e.findHeight(group.Height).rounds
	if rounds[group.Round] == nil {
		rounds[group.Round] = map[int]chain.Extension{}
	}
	maps.Copy(rounds[group.Round], group.Extensions)
	// Equal data is sent once only within a group, and a node's keys publish one by one.
	if index := slices.IndexFunc(e.unforwarded, func(earlier arrival) bool {
		return earlier.from == from && earlier.Height == group.Height && earlier.Round == group.Round
	}); index >= 0 {
		maps.Copy(e.unforwarded[index].Extensions, group.Extensions)
	} else {
		e.unforwarded = append(e.unforwarded, arrival{from, group})
	}
	e.flushTimer.FireWithin(flushDelay)
	e.onChange()
}

func (e *Extensions) forwardExtensions() {
	for _, peer := range e.mesh.GetPeers() {
		isSubscriber := slices.Contains(e.feeds.GetSubscribers(), peer)
		var groups []chain.ExtensionGroup
		for _, arrival := range e.unforwarded {
			if arrival.from == nil && peer.IsUsable() || isSubscriber && arrival.from != peer {
				groups = append(groups, arrival.ExtensionGroup)
			}
		}
		e.sendGroups(peer, groups)
	}
	e.unforwarded = nil
}

// sendGroups leaves to repair what exceeds the peer's window.
func (e *Extensions) sendGroups(to *mesh.Peer, groups []chain.ExtensionGroup) {
	for message := range encodeMessages(groups) {
		if !to.HasWindow() {
			return
		}
		e.mesh.Send(to, mesh.ProtocolExtensions, 0, message)
	}
}

// topic implements feed.Topic.
type topic struct{ *Extensions }

func (topic) AddPeer(*mesh.Peer)       {}
func (topic) RemovePeer(*mesh.Peer)    {}
func (topic) ResumeSending(*mesh.Peer) {}

// HandleMessage verifies only new extensions. Nodes send none unverified, so an invalid one disconnects its sender.
func (t topic) HandleMessage(from *mesh.Peer, message []byte) error {
	groups, err := decodeMessage(message)
	if err != nil {
		return err
	}
	for _, group := range groups {
		if group = t.selectNew(group); len(group.Extensions) == 0 {
			continue
		}
		if err := t.verifyGroup(group); err != nil {
			return err
		}
		t.addGroup(from, group)
		t.feeds.MarkUseful(from, mesh.ProtocolExtensions, len(group.Extensions))
	}
	return nil
}

func (e *Extensions) verifyGroup(group chain.ExtensionGroup) error {
	validators := e.findHeight(group.Height).validators
	var checks []chain.SignatureCheck
	for index, extension := range group.Extensions {
		if index >= validators.Len() {
			return fmt.Errorf("extension has validator index %d, expected less than %d", index, validators.Len())
		}
		signBytes := chain.GetExtensionSignBytes(e.mesh.Self.ChainID, group.Height, group.Round, extension.Data)
		checks = append(checks, validators.NewSignatureCheck(index, signBytes, extension.Signature))
	}
	if areValid, _ := chain.VerifyBatch(checks); !areValid {
		return fmt.Errorf("an extension of height %d and round %d has an invalid signature", group.Height, group.Round)
	}
	return nil
}

func (t topic) AppendStatus(buffer []byte, _ *mesh.Peer) []byte {
	for _, height := range t.heights {
		if height.isDecided {
			buffer = summary{height.number, height.round, height.getDecidedGroup().ListSigners()}.appendTo(buffer)
		}
	}
	return buffer
}

// getDecidedGroup returns a group that the caller must not modify.
func (h *heightState) getDecidedGroup() chain.ExtensionGroup {
	return chain.ExtensionGroup{Height: h.number, Round: h.round, Extensions: h.rounds[h.round]}
}

func (topic) HandleStatus(_ *mesh.Peer, section []byte) error {
	_, err := decodeInventory(section)
	return err
}

func (t topic) IsMissing(_ *mesh.Peer, section []byte) bool {
	summaries, _ := decodeInventory(section) // HandleStatus has accepted it.
	return slices.ContainsFunc(summaries, func(listed summary) bool {
		height := t.findHeight(listed.height)
		return height != nil && height.isDecided && height.round == listed.round &&
			listed.signers.Without(height.getDecidedGroup().ListSigners()).CountBelow(height.validators.Len()) > 0
	})
}

func (t topic) SendMissing(to *mesh.Peer, section []byte) error {
	summaries, err := decodeInventory(section)
	for _, listed := range summaries {
		group, _ := t.GetGroup(listed.height, listed.round)
		missing := selectExtensions(group, func(index int) bool { return !listed.signers.Has(index) })
		t.sendGroups(to, []chain.ExtensionGroup{missing})
	}
	return err
}
