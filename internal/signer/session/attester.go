package session

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/protocol/signerpb"
)

const (
	// maxChallenges bounds the challenges that a node answers per wave period, and the reads in progress.
	maxChallenges = 16
	// readTimeout is how long a read that has a majority waits for the last replica, whose state may be better.
	readTimeout = 100 * time.Millisecond
)

type attester struct {
	// digests are those of recent challenges. challengeCount counts the ones answered before windowEnd.
	digests        []chain.Hash
	challengeCount int
	windowEnd      time.Duration
	reads          []*majorityRead
	// validClaims caches the migration claims that have been verified at this height.
	validClaims map[chain.Address]*chain.Claim
}

// majorityRead answers one challenge from one cluster.
type majorityRead struct {
	id        uint64
	challenge *signerpb.Challenge
	digest    chain.Hash
	// highestSeen dates from before the read, so a majority that has lost nothing is at or above it.
	highestSeen chain.Position
	replicas    cluster
	replies     []readReply
	deadline    time.Duration
	// attestation is set once it has been sent for signing.
	attestation *protocol.Attestation
}

type readReply struct {
	*protocol.KeyStatus
	endpoint *endpoint
	pending  []protocol.PendingClaim
}

func (session *Session) handleChallenge(challenge *signerpb.Challenge) {
	if _, found := session.findAttester(challenge.GetCollector()); !found {
		return
	}
	attester, digest := &session.recovery.attester, session.computeChallengeDigest(challenge)
	if session.now >= attester.windowEnd {
		attester.challengeCount, attester.windowEnd = 0, session.now+session.getWavePeriod()
	}
	if slices.Contains(attester.digests, digest) || attester.challengeCount == maxChallenges {
		return
	}
	attester.challengeCount++
	attester.digests = append(attester.digests[max(0, len(attester.digests)-maxChallenges+1):], digest)
	session.noteCollector(challenge.Collector)
	if collector := &session.recovery.collector; session.config.Standby && bytes.Equal(challenge.Collector, session.address[:]) && collector.findWave(digest[:]) == nil {
		clear(collector.asks)
	}
	if _, isValidator := session.findAttester(session.address[:]); !isValidator {
		return
	}
	memory := session.buildMemory(challenge)
	for _, cluster := range session.clusters {
		if !cluster.isReachable() {
			continue
		}
		read := &majorityRead{id: session.nextID(), challenge: challenge, digest: digest, highestSeen: session.highestSeen, replicas: cluster}
		attester.reads = append(attester.reads[max(0, len(attester.reads)-maxChallenges+1):], read)
		for _, endpoint := range cluster {
			session.sendControl(endpoint, protocol.NodeControl{Read: &protocol.Read{ID: read.id, Memory: memory}})
		}
	}
}

// buildMemory returns what the replicas must store before they attest to challenge.
func (session *Session) buildMemory(challenge *signerpb.Challenge) protocol.Memory {
	var memory protocol.Memory
	asked := protocol.Asked{Height: session.getHeight()}
	for _, ask := range challenge.Asks {
		if _, found := session.findAttester(ask.GetValidator()); found && !ask.Target && len(ask.Nonces) > 0 {
			asked.Validators = append(asked.Validators, ask.Validator...)
		}
		if claim, isValid := session.checkPendingClaim(ask); isValid {
			memory.Pending = append(memory.Pending, protocol.PendingClaim{Validator: claim.Validator.Address(), Sequence: claim.Sequence, Target: protocol.HashTarget(claim)})
		}
	}
	if len(asked.Validators) > 0 {
		memory.Asked = []protocol.Asked{asked}
	}
	return memory
}

// checkPendingClaim returns the claim of ask if it succeeds the one in force, and moves the key to another cluster.
func (session *Session) checkPendingClaim(ask *signerpb.Ask) (*chain.Claim, bool) {
	if ask.GetClaim() == nil {
		return nil, false
	}
	claim, err := chain.ClaimFromProto(ask.Claim)
	if err != nil {
		return nil, false
	}
	attester, state, address := &session.recovery.attester, session.view.State, claim.Validator.Address()
	if valid := attester.validClaims[address]; valid.HasSameContent(claim) && slices.Equal(valid.Signatures, claim.Signatures) {
		return valid, true
	}
	entry := state.Claims.Get(claim.Validator)
	inForce := entry.GetInForce(session.getHeight())
	if inForce == nil || inForce.ClusterID == claim.ClusterID || claim.Sequence != inForce.Sequence+1 ||
		entry.VerifySuccessor(state.ChainID, state.GenesisHash, inForce, claim) != nil {
		return nil, false
	}
	if attester.validClaims == nil {
		attester.validClaims = map[chain.Address]*chain.Claim{}
	}
	attester.validClaims[address] = claim
	return claim, true
}

func (session *Session) handleAttestationRead(endpoint *endpoint, control *protocol.ReplicaControl) {
	for _, read := range session.recovery.attester.reads {
		hasReplied := slices.ContainsFunc(read.replies, func(reply readReply) bool { return reply.endpoint == endpoint })
		if read.id == control.ReadID && !hasReplied && slices.Contains(read.replicas, endpoint) {
			read.replies, read.deadline = append(read.replies, readReply{control.Status, endpoint, control.Pending}), session.now+readTimeout
		}
	}
}

func (session *Session) advanceAttester() {
	for _, read := range session.recovery.attester.reads {
		if read.attestation != nil {
			continue
		}
		attestation := session.combineReplies(read)
		if attestation == nil {
			continue
		}
		isBest := attestation.States == [2]protocol.KeyState{protocol.StateContinuous, protocol.StateContinuous}
		if len(read.replies) < len(read.replicas) && !isBest && !session.hasReached(read.deadline) {
			continue
		}
		if read.highestSeen.Compare(attestation.HighMark) > 0 && attestation.States[0] == protocol.StateIntact && session.wasHolder(read.replicas, read.highestSeen.Height) {
			lowerToRestored(attestation)
			for _, reply := range read.replies {
				session.sendControl(reply.endpoint, protocol.NodeControl{Missing: read.highestSeen})
			}
		}
		// Otherwise a clone could prove a halt between two blocks, and sign beside its original.
		if !session.isHalted() {
			lowerToRestored(attestation)
		}
		read.attestation = attestation
		for _, reply := range read.replies {
			if reply.HoldsKey {
				session.sendControl(reply.endpoint, protocol.NodeControl{Attest: attestation})
			}
		}
	}
}

func lowerToRestored(attestation *protocol.Attestation) {
	for offset, state := range attestation.States {
		attestation.States[offset] = min(state, protocol.StateRestored)
	}
}

// wasHolder reports whether the key is known to have belonged to cluster at height. The target of a
// migration has no record of its source's signatures, and has not been restored for that.
func (session *Session) wasHolder(cluster cluster, height int64) bool {
	claims := session.getClaims()
	return height >= claims.EffectiveHeight-chain.ClaimDelay && cluster.hasMajority(isListedIn(claims.GetInForce(height).GetSequence()))
}

// chooseMajority returns the replies with the best state under a claim, and among those the highest low mark, or nil.
func chooseMajority(read *majorityRead, sequence uint64) (best []readReply) {
	for _, majority := range protocol.ListMajorities(read.replies, read.replicas.getIdentity().Count) {
		if best == nil || cmp.Or(
			cmp.Compare(combineStates(majority, sequence), combineStates(best, sequence)), getLowMark(majority, sequence).Compare(getLowMark(best, sequence)),
		) > 0 {
			best = majority
		}
	}
	return best
}

// getLowMark returns the position up to which the key accepts nothing new. A vote that only one replica
// has accepted does not stop the other two from accepting a lower one.
func getLowMark(majority []readReply, sequence uint64) chain.Position {
	var marks []chain.Position
	for _, reply := range majority {
		if !reply.GetGroup(sequence).Omitted {
			marks = append(marks, reply.Mark)
		}
	}
	if len(marks) == 0 {
		return chain.Position{}
	}
	return slices.MinFunc(marks, chain.Position.Compare)
}

// combineReplies returns the unsigned attestation, or nil if no majority has replied yet.
func (session *Session) combineReplies(read *majorityRead) *protocol.Attestation {
	height := session.getHeight()
	sequence, nextSequence := session.getSequence(height), session.getSequence(height+1)
	majority := chooseMajority(read, sequence)
	if majority == nil {
		return nil
	}
	nextMajority := majority
	if nextSequence != sequence {
		nextMajority = chooseMajority(read, nextSequence)
	}
	// The third replica holds what a silent rollback has taken from one of the other two.
	var history protocol.History
	var pending []protocol.PendingClaim
	for _, reply := range read.replies {
		history, pending = history.Merge(reply.History), append(pending, reply.pending...)
	}
	attestation := &protocol.Attestation{
		Challenge: read.digest, HighMark: history.Mark, LowMark: getLowMark(majority, sequence), LockRound: -1, Pending: mergePending(pending),
		States: [2]protocol.KeyState{combineStates(majority, sequence), combineStates(nextMajority, nextSequence)},
	}
	// A claim that one replica of a majority lacks binds this attestation, but a later read may miss it.
	for index, claim := range attestation.Pending {
		if slices.ContainsFunc(slices.Concat(majority, nextMajority), func(reply readReply) bool { return !slices.ContainsFunc(reply.pending, claim.IsSameClaim) }) {
			attestation.Pending[index].AskedHeight = protocol.NotStored
		}
	}
	if history.Lock.Height == height {
		attestation.LockRound = history.Lock.Round
	}
	return attestation
}

// isCustodian reports whether a replica keeps the key's record under a claim. Any other, such as a target that has
// only imported the key, a retired source or a clone, knows neither how far the key has signed nor what it has promised.
func isCustodian(status *protocol.KeyStatus, sequence uint64) bool {
	group, handover := status.GetGroup(sequence), status.Migration.Handover
	return group.Member || group.Listed || group.Omitted || handover != nil && handover.Claim.GetSequence() == sequence+1
}

// combineStates returns the worst state of a majority. Two members that do not name each other include
// a superseded clone, whose record says nothing.
func combineStates(majority []readReply, sequence uint64) protocol.KeyState {
	if slices.ContainsFunc(majority, func(reply readReply) bool { return !isCustodian(reply.KeyStatus, sequence) }) {
		return protocol.StateNone
	}
	state := protocol.StateContinuous
	for _, reply := range majority {
		group := reply.GetGroup(sequence)
		state = min(state, max(group.State, protocol.StateRestored))
		for _, other := range majority {
			index, otherGroup := other.Replica.Index, other.GetGroup(sequence)
			if group.State == protocol.StateContinuous && otherGroup.State == protocol.StateContinuous && group.Table[index] != otherGroup.Table[index] {
				return protocol.StateNone
			}
		}
	}
	return state
}

// mergePending sorts the claims, and keeps the highest AskedHeight of each.
func mergePending(pending []protocol.PendingClaim) []protocol.PendingClaim {
	compare := func(a, b protocol.PendingClaim) int {
		return cmp.Or(bytes.Compare(a.Validator[:], b.Validator[:]), cmp.Compare(a.Sequence, b.Sequence), bytes.Compare(a.Target[:], b.Target[:]))
	}
	slices.SortFunc(pending, func(a, b protocol.PendingClaim) int {
		return cmp.Or(compare(a, b), cmp.Compare(b.AskedHeight, a.AskedHeight))
	})
	return slices.CompactFunc(pending, func(a, b protocol.PendingClaim) bool { return compare(a, b) == 0 })
}

func (session *Session) handleSignedAttestation(signed *protocol.Attestation) {
	attester := &session.recovery.attester
	index := slices.IndexFunc(attester.reads, func(read *majorityRead) bool {
		return read.attestation != nil && read.digest == signed.Challenge && read.attestation.States == signed.States
	})
	if index < 0 {
		return
	}
	challenge := attester.reads[index].challenge
	attester.reads = slices.Delete(attester.reads, index, index+1)
	answer := &signerpb.Answer{
		Validator: session.address[:], ChallengeDigest: signed.Challenge[:], Attestation: signed.ToProto(), Pending: protocol.PendingToProto(signed.Pending),
	}
	if polka := session.getHighestPolka(); polka != nil && signed.LockRound > challenge.PolkaRound {
		answer.Polka = session.trimToQuorum(polka).ToProto()
	}
	session.sendRecovery(chain.Address(challenge.Collector), &signerpb.Recovery{Payload: &signerpb.Recovery_Answer{Answer: answer}})
}
