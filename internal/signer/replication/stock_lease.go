package replication

import (
	"crypto/sha256"
	"fmt"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/safety"
	"github.com/haltsafe/haltsafe/internal/signer/safety/lease"
)

// leaseRepeatInterval spaces the repetitions of an unchanged lease message. A new link gets it at once, but a
// predecessor's late message can replace it until the next repetition.
const leaseRepeatInterval = 5 * time.Second

// The messages of thousands of new epochs would outlast the timeouts of all, which would then begin again. So a replica
// founds none while maxUnconfirmedEpochCount lack a majority, and waits longer for a peer that may have more to found.
const (
	maxUnconfirmedEpochCount = 256
	foundingBatchTimeout     = time.Second
)

// The events of a stock key.
const (
	EventLeased  EventKind = "leased"
	EventStopped EventKind = "stopped"
)

// stockKeyState is the volatile state that only a stock key has.
type stockKeyState struct {
	holder      *lease.Holder
	claimSigner lease.ClaimSigner
	// sentLease is the holder's message that the peers got at sentLeaseTime.
	sentLease     lease.Message
	sentLeaseTime time.Duration
	hasRPC        bool
	isActivated   bool
	claimFloor    lease.ClaimFloor
	stopHeight    protocol.StopHeight
	// durableEpochNumber follows the safety state's, once the write of writtenEpochNumber has ended.
	writtenEpochNumber, durableEpochNumber uint64
	// hasPast means that the log or an earlier command knew the key, which therefore is not new.
	hasPast bool
	// mayLackRecovery means that this process began with a new or restored log, which may have lost a recoveryHeight.
	mayLackRecovery bool
	// isRecordComplete means that this process has generated the key, or imported it with its history.
	// A retirement sets it to whether the record was complete then.
	isRecordComplete bool
	// isExported means that the configuration says that the key has left.
	isExported  bool
	retireToken uint64
	// isChainIndependent is that of protocol.StockStatus.
	isChainIndependent bool
	peerLocks          safety.PeerLocks
	// refusedPrevote is the last one that has broken the lock, and had no substitute.
	refusedPrevote chain.Position
	// deferred holds the requests of the passive nodes.
	deferred []*request
}

// refreshHolder returns the key's lease holder, after showing it the present state of the replica.
func (r *Replica) refreshHolder(key *keyState) *lease.Holder {
	if key.holder == nil {
		key.holder = lease.NewHolder(sha256.Sum256(fmt.Append(nil, r.config.ProcessNonce, " ", key.id)), key.leaseStop)
		key.hasPast = key.GetProvenance() != protocol.ProvenanceUnknown
		key.mayLackRecovery = key.GetProvenance() != protocol.ProvenanceComplete
	}
	group, index := key.GetLatestGroup(), r.config.Index
	isComplete, machine := key.GetProvenance() == protocol.ProvenanceComplete, key.GetMachines()[index]
	state := lease.Replica{
		Index: index, Count: r.config.Count, Incarnation: group.GetIncarnations()[index], Epoch: group.GetEpoch(),
		IsRetired: key.IsRetired(group), HasRPC: key.hasRPC, ClaimFloor: key.claimFloor, SignClaim: key.claimSigner,
		EpochNumber: key.GetEpochNumber(), Witnesses: r.config.Witnesses, IsActivated: key.isActivated,
		HasMajority: protocol.IsMajority(r.countLiveMembers(group), r.config.Count) &&
			key.durableEpochNumber == key.GetEpochNumber(),
		Log: lease.LogSummary{
			HighWaterMark: key.GetHighWaterMark(),
			IsIntact:      isComplete && machine == r.config.Identity,
			IsUnleased:    isComplete && machine.IsZero(),
			IsRecovering:  key.recoveryHeight > 0,
		},
	}
	// Only a resume reads them, so a key that signs need not copy them for each vote.
	if state.Epoch == 0 || !key.holder.IsLeased(state.Log.HighWaterMark.Height+1) {
		state.Log.Votes = key.ListRecentVotes()
	}
	for index, incarnation := range group.GetIncarnations() {
		state.Processes[index], state.IsConfirmed[index] = incarnation.Random, group.IsConfirmed(index)
	}
	state.IsFoundingDeferred = len(r.peers) > 0 && r.unconfirmedEpochCount >= maxUnconfirmedEpochCount
	state.ExtraTimeout = time.Duration(r.stockKeyCount/maxUnconfirmedEpochCount) * foundingBatchTimeout
	state.HasUndecidedSlot = r.hasUndecidedSlot(key)
	for _, peer := range r.peers {
		state.IsPeerAlive[peer.index] = peer.isAlive(key.holder.GetPeerProcess(peer.index), r.now)
	}
	key.holder.SetReplica(state)
	return key.holder
}

// advanceLease carries out what follows from any change of a stock key's holder, peers or membership.
func (r *Replica) advanceLease(key *keyState) {
	if !key.Stock || !key.isActive() {
		return
	}
	for range 2 { // out of one epoch, and into the next
		if epochConfig, isChanged := r.refreshHolder(key).AdvanceEpoch(r.now); isChanged {
			r.followEpochConfig(key, epochConfig)
		}
	}
	if number := key.GetEpochNumber(); number != key.writtenEpochNumber {
		key.writtenEpochNumber = number
		r.runWhenDurable(func() {
			key.durableEpochNumber = number
			r.advanceLease(key)
		})
	}
	r.refreshHolder(key).RenewLease()
	r.trackLogUse(key)
	message := key.holder.GetMessage()
	message.RecoveryHeight = key.recoveryHeight
	if message == key.sentLease && r.now-key.sentLeaseTime < leaseRepeatInterval {
		return
	}
	r.applyTerms(key, key.sentLease.Terms, message.Terms)
	key.sentLease = message
	key.sentLeaseTime = r.now
	for _, peer := range r.peers {
		r.repeatLease(peer, key)
	}
}

func (r *Replica) advanceLeases() {
	r.stockKeyCount, r.unconfirmedEpochCount = 0, 0
	for _, key := range r.activeKeys {
		if key.Stock {
			r.stockKeyCount++
		}
		if key.sentLease.EpochConfig.Epoch != 0 && !key.sentLease.HasMajority {
			r.unconfirmedEpochCount++
		}
	}
	for _, key := range r.activeKeys {
		r.advanceLease(key)
	}
}

func (r *Replica) repeatLease(peer *peer, key *keyState) {
	if key.Stock {
		control, message := r.getControl(peer), key.sentLease
		if key.holder != nil {
			message.NodeLocks = key.holder.GetNodeLocks()
		}
		control.Leases = append(control.Leases, protocol.KeyLease{Key: key.id, Message: message})
	}
}

func (r *Replica) followEpochConfig(key *keyState, epochConfig lease.EpochConfig) {
	if epochConfig.Epoch != 0 {
		r.unconfirmedEpochCount++
		r.mustApply(key, safety.EpochEntered{EpochConfig: epochConfig})
		return
	}
	r.mustApply(key, safety.Fenced{Reason: "the replicas must agree on a new tag"})
	r.sendJoins(key)
}

// applyTerms brings the record in line with terms.
func (r *Replica) applyTerms(key *keyState, previous, terms lease.Terms) {
	if terms.Stop != key.leaseStop {
		if terms.Stop.IsActive() && !key.leaseStop.IsActive() {
			r.emitEvent(key, EventStopped, fmt.Sprintf("commit %d has another signer's precommit", terms.Stop.Height))
		}
		key.leaseStop = terms.Stop
		r.saveKey(key)
	}
	if terms.TaggedHeight >= key.recoveryHeight {
		r.setRecoveryHeight(key, 0)
	}
	if terms.Held.First > previous.Held.First || terms.IsGenerated && !previous.IsGenerated {
		r.mustApply(key, safety.LeaseAcquired{})
	}
	if terms.Held.First > previous.Held.First {
		r.emitEvent(key, EventLeased, fmt.Sprintf("from height %d", terms.Held.First))
	}
	if terms.Boundary != previous.Boundary {
		r.mustApply(key, safety.Resumed{Boundary: terms.Boundary, PeerLocks: key.peerLocks.Joined[:]})
	}
}

// handleStockControl runs after the Joins of control, which may have changed the members.
func (r *Replica) handleStockControl(peer *peer, control *protocol.PeerControl) {
	for _, message := range control.Leases {
		if key := r.findKey(message.Key); key != nil && key.Stock {
			// The peer may have ignored the last message, because it did not have the key yet.
			previous := r.refreshHolder(key).GetPeerProcess(peer.index)
			// A retired replica names no process, so beside a clone each of its replies would cause another.
			isEitherRetired := message.InitialMember == lease.InitialMember{} ||
				key.sentLease.InitialMember == lease.InitialMember{}
			if !peer.isAlive(previous, r.now) && !isEitherRetired {
				r.repeatLease(peer, key)
			}
			key.holder.HandleMessage(peer.index, message.Message)
			// A log that takes its record from the peers lacks the same votes as theirs.
			knownHeight := max(key.recoveryHeight, key.sentLease.Terms.TaggedHeight)
			if key.mayLackRecovery && message.RecoveryHeight > knownHeight {
				r.setRecoveryHeight(key, message.RecoveryHeight)
			}
		}
	}
	advance := func(id protocol.KeyID) {
		if key := r.findKey(id); key != nil {
			r.advanceLease(key)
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
func (r *Replica) SetWatchedKeys(isWatched map[protocol.KeyID]bool) {
	for _, key := range r.activeKeys {
		key.hasRPC = isWatched[key.id]
	}
}

// SetActivatedKeys names the keys that the configuration shows as activated.
func (r *Replica) SetActivatedKeys(isActivated func(protocol.KeyID) bool) {
	for _, key := range r.activeKeys {
		key.isActivated = isActivated(key.id)
	}
}

// SetClaimSigner completes AddKey for a stock key that this replica holds.
func (r *Replica) SetClaimSigner(id protocol.KeyID, signer lease.ClaimSigner) {
	if key := r.findKey(id); key != nil && key.Stock {
		key.claimSigner = signer
	}
}

// chooseSigner returns a signer with the epoch's nonce if message is a nonce claim.
func (k *keyState) chooseSigner(message chain.Message) Signer {
	if k.claimSigner == nil || message.Step != chain.StepPrecommit || !lease.IsNonceClaimTimestamp(message.Block.Time) {
		return k.signer
	}
	signer, salt := k.claimSigner, k.holder.GetClaimSalt()
	return func(signBytes []byte) chain.Signature { return signer(salt, signBytes) }
}

// SetClaimFloors gives the floors that the configuration holds.
func (r *Replica) SetClaimFloors(floors map[protocol.KeyID]lease.ClaimFloor) {
	for _, key := range r.activeKeys {
		key.claimFloor = floors[key.id]
	}
}

// SetStopHeights gives those that the configuration holds.
func (r *Replica) SetStopHeights(heights map[protocol.KeyID]protocol.StopHeight) {
	for _, key := range r.activeKeys {
		key.stopHeight = heights[key.id]
	}
}

// ObserveChain shows a stock chain to its watched keys. observation is nil if no RPC responds.
func (r *Replica) ObserveChain(now time.Duration, chainID string, observation *lease.Observation) {
	r.now = now
	keys := r.listWatchedKeys(chainID)
	var ownPower, fencedPower int64
	isOwn := map[chain.PublicKey]bool{}
	for _, key := range keys {
		isOwn[key.PublicKey] = true
		r.refreshHolder(key).ObserveChain(key.PublicKey, observation)
		if observation == nil {
			continue
		}
		r.noteMissedCommits(key, observation.Commits)
		ownPower += observation.Powers[key.PublicKey]
		if !key.holder.IsLeased(observation.Height+1) || !key.sentLease.HasMajority {
			fencedPower += observation.Powers[key.PublicKey]
		}
	}
	isIndependent := observation != nil && observation.IsLiveWithout(isOwn)
	for _, key := range keys {
		key.isChainIndependent = isIndependent
		if observation != nil {
			key.holder.SetMinorPower(3*ownPower < observation.TotalPower)
		}
		key.holder.SetBlocked(fencedPower > 0 && 3*fencedPower >= observation.TotalPower)
		r.advanceLease(key)
	}
}

func (r *Replica) listWatchedKeys(chainID string) (keys []*keyState) {
	for _, key := range r.activeKeys {
		if key.Stock && key.hasRPC && key.ChainID == chainID && !key.IsRetired(key.GetLatestGroup()) {
			keys = append(keys, key)
		}
	}
	return keys
}

func (r *Replica) noteMissedCommits(key *keyState, commits []lease.Commit) {
	for _, commit := range commits {
		if precommit, isValidator := commit.Precommits[key.PublicKey]; !isValidator || precommit.IsPresent {
			continue
		}
		if key.stopHeight.Excludes(commit.Height) {
			continue
		}
		reason := stockMissReasons[key.misses.findCause(commit.Height)]
		if !key.holder.IsLeased(commit.Height) {
			reason = "the key had no lease"
		}
		key.addMissed(protocol.MissedBlocks{FirstHeight: commit.Height, LastHeight: commit.Height, Reason: reason})
	}
}
