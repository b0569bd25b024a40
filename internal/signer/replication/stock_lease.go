package replication

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/lease"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

// leaseRepeatInterval spaces the repetitions of an unchanged lease message. A new link gets it at once.
const leaseRepeatInterval = 10 * time.Second

// The events of a stock key.
const (
	EventLeased  EventKind = "leased"
	EventStopped EventKind = "stopped"
)

// stockKeyState is the volatile state that only a stock key has.
type stockKeyState struct {
	holder *lease.Holder
	// sentLease is the holder's message that the peers got at sentLeaseTime.
	sentLease     lease.Message
	sentLeaseTime time.Duration
	hasRPC        bool
	// hasPast means that the log or an earlier command knew the key, which therefore is not new.
	hasPast bool
	// isRecordComplete means that this process has generated the key, or imported it with its history.
	isRecordComplete bool
	// deferred holds the requests of the passive nodes.
	deferred []*request
}

// refreshHolder returns the key's lease holder, after showing it the present state of the replica.
func (replica *Replica) refreshHolder(key *keyState) *lease.Holder {
	if key.holder == nil {
		key.holder = lease.NewHolder(sha256.Sum256(fmt.Append(nil, replica.config.Random, " ", key.id)), key.leaseStop)
		key.hasPast = key.initialized
	}
	group, index := key.latest, replica.config.Index
	state := lease.Replica{
		Index: index, Count: replica.config.Count, Incarnation: group.table[index], Epoch: group.epoch,
		IsRetired: key.isRetired(group), HasRPC: key.hasRPC,
		HasMajority: protocol.IsMajority(replica.countLiveMembers(group), replica.config.Count),
		Log: lease.LogSummary{
			Boundary: lease.Boundary{Mark: key.Mark},
			IsIntact: !key.restored && key.machines[index] == replica.config.Identity,
		},
	}
	if last := key.getLastVote(); last != nil {
		state.Log.Last = last.Message
	}
	for _, peer := range replica.peers {
		state.IsPeerAlive[peer.index] = peer.isAlive(key.holder.GetPeerProcess(peer.index), replica.now)
	}
	key.holder.SetReplica(state)
	return key.holder
}

// advanceLease carries out what follows from any change of a stock key's holder, peers or membership.
func (replica *Replica) advanceLease(key *keyState) {
	if !key.Stock {
		return
	}
	for range 2 { // out of one epoch, and into the next
		if charter, isChanged := replica.refreshHolder(key).AdvanceEpoch(replica.now); isChanged {
			replica.followCharter(key, charter)
		}
	}
	message := replica.refreshHolder(key).GetMessage()
	if message == key.sentLease && replica.now-key.sentLeaseTime < leaseRepeatInterval {
		return
	}
	replica.applyTerms(key, key.sentLease.Terms, message.Terms)
	key.sentLease = message
	key.sentLeaseTime = replica.now
	for _, peer := range replica.peers {
		replica.repeatLease(peer, key)
	}
}

func (replica *Replica) advanceLeases() {
	for _, key := range replica.activeKeys {
		replica.advanceLease(key)
	}
}

func (replica *Replica) repeatLease(peer *peer, key *keyState) {
	if key.Stock {
		control := replica.getControl(peer)
		control.Leases = append(control.Leases, protocol.KeyLease{Key: key.id, Message: key.sentLease})
	}
}

func (replica *Replica) followCharter(key *keyState, charter lease.Charter) {
	if charter.Epoch == 0 {
		replica.leaveGroup(key, key.latest, "the replicas must agree on a new tag")
	} else {
		members := make([]chain.ClaimMember, replica.config.Count)
		for index := range members {
			members[index].Incarnation = charter.Founders[index].Incarnation
		}
		key.latest.epoch = charter.Epoch
		replica.enterListedGroup(key, key.latest, members, true, "agreed on a tag; signing also needs a lease")
	}
	replica.sendJoins(key)
}

// applyTerms brings the record in line with terms.
func (replica *Replica) applyTerms(key *keyState, previous, terms lease.Terms) {
	if terms.Stop != key.leaseStop {
		if terms.Stop.IsActive() && !key.leaseStop.IsActive() {
			replica.emitEvent(key, EventStopped, fmt.Sprintf("commit %d has another signer's precommit", terms.Stop.Height))
		}
		key.leaseStop = terms.Stop
		replica.saveKey(key)
	}
	if terms.Boundary != previous.Boundary {
		replica.applyBoundary(key, terms.Boundary)
	}
	if terms.Held.First > previous.Held.First {
		key.machines[replica.config.Index] = replica.config.Identity
		replica.saveKey(key)
		replica.emitEvent(key, EventLeased, fmt.Sprintf("from height %d", terms.Held.First))
	}
}

// applyBoundary closes the slots of a resume, and accepts its last message unless this replica knows another.
func (replica *Replica) applyBoundary(key *keyState, boundary lease.Boundary) {
	own, last := key.getLastVote(), boundary.Last
	isOpen := boundary.Mark.Compare(key.Mark) > 0 || own != nil && own.Message == last
	if isOpen && last.Position == boundary.Mark && last.Validate() == nil && key.Find(last.Position) == nil {
		replica.acceptVote(key, key.latest, &protocol.Proposition{Vote: protocol.Vote{Message: last}})
	}
	key.Merge(protocol.History{Mark: boundary.Mark})
	replica.saveKey(key)
}

// handleStockControl runs after the Joins of control, which may have changed the members.
func (replica *Replica) handleStockControl(peer *peer, control *protocol.PeerControl) {
	for _, message := range control.Leases {
		if key := replica.findKey(message.Key); key != nil && key.Stock {
			// The peer may have ignored the last message, because it did not have the key yet.
			previous := replica.refreshHolder(key).GetPeerProcess(peer.index)
			if !peer.isAlive(previous, replica.now) && message.Founder != (lease.Founder{}) {
				replica.repeatLease(peer, key)
			}
			key.holder.HandleMessage(peer.index, message.Message)
		}
	}
	advance := func(id protocol.KeyID) {
		if key := replica.findKey(id); key != nil {
			replica.advanceLease(key)
		}
	}
	for _, message := range control.Leases {
		advance(message.Key)
	}
	for index := range control.Joins {
		advance(control.Joins[index].Key)
	}
}

// SetWatchedKeys names the stock keys that have an attachment with an RPC address, on any replica.
func (replica *Replica) SetWatchedKeys(isWatched map[protocol.KeyID]bool) {
	for _, key := range replica.activeKeys {
		key.hasRPC = isWatched[key.id]
	}
}

// ObserveChain shows a stock chain to its watched keys. observation is nil if no RPC responds. The result says
// whether ObserveHalt could give one of them a lease.
func (replica *Replica) ObserveChain(now time.Duration, chainID string, observation *lease.Observation) (awaitsHalt bool) {
	replica.now = now
	keys := replica.listWatchedKeys(chainID)
	var fencedPower int64
	for _, key := range keys {
		replica.refreshHolder(key).ObserveChain(key.PublicKey, observation)
		if observation == nil {
			continue
		}
		replica.noteMissedCommits(key, observation.Commits)
		if !key.holder.IsLeased(observation.Height + 1) {
			fencedPower += observation.Powers[key.PublicKey]
		}
	}
	for _, key := range keys {
		key.holder.SetBlocked(observation != nil && 3*fencedPower >= observation.TotalPower)
		replica.advanceLease(key)
		awaitsHalt = awaitsHalt || key.holder.MayObserveHalt()
	}
	return awaitsHalt
}

// ObserveHalt reports that a reference RPC has stayed at height, and each key's highest vote that any RPC shows.
func (replica *Replica) ObserveHalt(now time.Duration, chainID string, height int64, shown map[chain.PublicKey]chain.Position) {
	replica.now = now
	for _, key := range replica.listWatchedKeys(chainID) {
		replica.refreshHolder(key).ObserveHalt(lease.Halt{Height: height, Shown: shown[key.PublicKey]})
		replica.advanceLease(key)
	}
}

func (replica *Replica) listWatchedKeys(chainID string) (keys []*keyState) {
	for _, key := range replica.activeKeys {
		if key.Stock && key.hasRPC && key.ChainID == chainID && !key.isRetired(key.latest) {
			keys = append(keys, key)
		}
	}
	return keys
}

func (replica *Replica) noteMissedCommits(key *keyState, commits []lease.Commit) {
	for _, commit := range commits {
		if precommit, isValidator := commit.Precommits[key.PublicKey]; !isValidator || precommit.IsPresent {
			continue
		}
		reason := "the precommit was not requested, or reached the next proposer too late"
		if !key.holder.IsLeased(commit.Height) {
			reason = "the key had no lease"
		}
		key.addMissed(protocol.MissedBlocks{FirstHeight: commit.Height, LastHeight: commit.Height, Reason: reason})
	}
}

func (replica *Replica) runStockCommand(key *keyState, command protocol.Command) error {
	holder := replica.refreshHolder(key)
	defer replica.advanceLease(key)
	switch {
	case command.Initialize != nil:
		return replica.initializeStockKey(key, command.Initialize, command.Transfer)
	case command.Resume != nil:
		return holder.ResumeKey(*command.Resume)
	case command.Retire != nil:
		holder.SurrenderLease(command.SurrenderToken, key.latest.table)
		key.machines = protocol.Machines{}
		replica.retireClaim(key, key.latest)
	case !command.TakeOver: // a stock key claims by itself
		return errors.New("command has no operation for a stock key")
	}
	return nil
}

// initializeStockKey only merges the history, unless the command lists this process: then the key is new or returns.
func (replica *Replica) initializeStockKey(key *keyState, command *protocol.Initialize, transfer *lease.Transfer) error {
	if err := replica.mergeImport(key, command); err != nil || !replica.isListedProcess(command.Members) {
		return err
	}
	if command.Generated && key.hasPast {
		return nil
	}
	key.hasPast = true
	key.retiredBelow = 0
	key.isRecordComplete = command.Generated || command.History != nil
	key.restored = !key.isRecordComplete
	key.machines = protocol.Machines{}
	if command.Generated {
		transfer = new(lease.NewGeneratedTransfer(sha256.Sum256(fmt.Append(nil, key.id, command.Members))))
	}
	if transfer != nil {
		replica.refreshHolder(key).InheritLease(*transfer)
	}
	return nil
}

func (replica *Replica) fillStockStatus(key *keyState, status *protocol.KeyStatus) {
	status.Lease = replica.refreshHolder(key).GetStatus()
	hasHeldLease := status.Lease.IsCurrent || status.Lease.Held != lease.Range{}
	status.IsRecordComplete = !status.Lease.Stop.IsActive() && (hasHeldLease || key.isRecordComplete)
	if !hasHeldLease && key.restored {
		status.State = min(status.State, protocol.StateRestored)
	} else if !hasHeldLease {
		status.State = min(status.State, protocol.StateIntact)
	}
	if status.Fence == nil {
		status.Fence = replica.describeStockFence(key)
	}
}

func (replica *Replica) describeStockFence(key *keyState) *protocol.Fence {
	fence := replica.refreshHolder(key).DescribeFence(key.ChainID)
	if fence == nil {
		return nil
	}
	return &protocol.Fence{Missing: fence.Missing, Remedy: fence.Remedy, Command: fence.Command}
}
