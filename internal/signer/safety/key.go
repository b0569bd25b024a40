// Package safety decides what one signer replica may sign. It is the only writer of a key's safety state, and learns
// about the chain only from the verified types of package proof. It has no clock or I/O. Its caller moves frames and
// writes the log, and is trusted for three things: it names the true sender of a peer's message, it reports a vote or
// an effect as durable only once it is, and it signs a vote only if TryIssue allows it.
//
// A key never signs two messages for one slot, because:
//
//  1. A replica accepts one message per slot, above its high-water mark (record.go).
//  2. A message is issued once a majority of one group holds it durably, and two majorities intersect (vote.go).
//  3. Every process starts in no group. It enters one only with a proof that its record closes every slot that an
//     earlier process may have used: a peer proof (membership.go), a claim (custody.go), a halt proof (halt.go), a
//     handover (migration.go) or, for a stock key, a lease (privval.go).
//     A halt proof and a handover assume that the process has no clone, which vetoes refute (announcement.go). Until
//     then, windows keep the two in different rounds (grant.go).
//  4. The groups of different claims sign different heights, and every height and round is proven (chain.go).
package safety

import (
	"crypto/sha256"
	"encoding/binary"
	"iter"
	"slices"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/proof"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/safety/lease"
)

// Process describes one run of a replica. It is shared by all keys, and immutable once one is active.
type Process struct {
	ClusterID chain.Hash
	// Index is this replica's, of Count.
	Index, Count int
	// IsWitness means that no process at Index holds a key.
	IsWitness bool
	// HasOnlyKeyHolders means that the cluster has no witness.
	HasOnlyKeyHolders bool
	// Member is the entry that a claim needs in order to list this process.
	Member chain.ClaimMember
	// FormerIdentity, unless zero, is the one that an earlier release gave this machine. Disk images from that time have
	// it too, so it serves only under the claims that already list it.
	FormerIdentity chain.Hash
	// SignAsReplica signs with the private part of Member.ReplicaKey.
	SignAsReplica func(signBytes []byte) chain.Signature
	// NonceSeed is secret, and differs between processes. A node that could predict a nonce would have it attested early.
	NonceSeed chain.Hash
}

// IsListedIn reports whether members names this very process.
func (p *Process) IsListedIn(members []chain.ClaimMember) bool {
	return len(members) == p.Count && members[p.Index] == p.Member
}

// HasIdentity reports whether identity names this machine.
func (p *Process) HasIdentity(identity chain.Hash) bool {
	return identity == p.Member.Identity || identity == p.FormerIdentity && !identity.IsZero()
}

// KeyState is one replica's safety state of one key. Votes change it through the methods of vote.go, and everything
// else through Apply.
type KeyState struct {
	process *Process
	id      protocol.KeyID
	durableState

	// key, policy and chain are set by Activate.
	key    protocol.Key
	policy policy
	chain  *Chain
	// claims is the latest entry that this process knows. previous, which may be nil, and latest are its groups.
	claims           chain.ClaimEntry
	previous, latest *Group
	// droppedSequence is that of the last claim that forgetClaims has dropped. No claim admits a process twice.
	droppedSequence uint64
	provenHeight    int64
	// highestHeight is the proof of provenHeight, and storage the latest for the claim of a handover. Both may be nil.
	highestHeight *proof.Height
	storage       *proof.Storage
	// minHeight is that of MinimumHeightSet.
	minHeight int64
	// nonce is drawn after every process that a halt proof must account for has stopped signing.
	nonce uint64
	// mayBeVetoedBySource means that the last veto was of a kind that another cluster can give.
	mayBeVetoedBySource bool
	// vetoes has the MinSequence of each process that has vetoed nonce.
	vetoes     map[uint64]uint64
	statements statements
	// grants has the latest that were proven, which may name other processes.
	grants []protocol.Grant
	query  slotQuery
	// effects collects those of the event that is being applied.
	effects Effects
}

// durableState is the part of KeyState that the log holds.
type durableState struct {
	record Record
	// droppedVotes are the latest that an earlier incarnation accepted, and did not see issued. Only a resume may accept
	// them again: the disk may come from a history in which their slots went to other votes.
	droppedVotes       []lease.Vote
	highestEpochNumber uint64
	provenance         protocol.Provenance
	// isLaunched means that provenance rests on a LaunchConfirmed, and so holds for one genesis only.
	isLaunched bool
	// missing is the position of a signature that a majority with this replica lacked, or zero.
	missing chain.Position
	// logProcesses has the latest processes that ran on this log since its import or restore.
	logProcesses []uint64
	// awaitedPeers has a bit for each replica index whose pending claims have not arrived since then.
	awaitedPeers uint32
	// retiredBelow disables the groups of lower sequence numbers.
	retiredBelow uint64
	// foreignHeight is the first height of the last known claim of another cluster, or that of an imported mark, or zero.
	foreignHeight int64
	genesisHash   chain.Hash
	// machines has this replica's first identity and, until a claim lists machines, those of its unfenced peers.
	machines  protocol.Machines
	migration protocol.Migration
	// isVetoed means that another process has run in this one's place. It ends with a proof that needs no assumption, with
	// the operator's statement, or once the key has left the cluster.
	isVetoed bool
	// registrations has the latest incarnations that this log has signed with, for at most two claims.
	registrations []registration
}

// NewKeyState returns the state of a key about whose past nothing is known.
func NewKeyState(process *Process, id protocol.KeyID) *KeyState {
	return &KeyState{process: process, id: id}
}

// Event is an input that may change a key's state.
type Event interface{ apply(k *KeyState) error }

// Effects is what the caller of Apply must carry out.
type Effects struct {
	// MustSave asks for ToProto in the next write to the log.
	MustSave bool
	// HasRegistered adds that the write holds a peer's new incarnation, and must precede any reply to a fenced peer.
	HasRegistered bool
	// IsStatusChanged asks for a new status for the key's nodes, and MustJoin for ListJoinRequests to all peers.
	IsStatusChanged, MustJoin bool
	Notices                   []Notice
	// Certificates come from another cluster's replicas, and must be stored with the key's state.
	Certificates []protocol.Certificate
	// Accepted has new entries, which the caller writes to the log.
	Accepted []*Entry

	// The remaining fields concern the sender of a JoinReceived. It gets Joins, with SharesChainState in one frame with
	// the chain's certificates and attester state. IsPeerConfirmed means that it can now get votes.
	Joins                             []protocol.Join
	SharesChainState, IsPeerConfirmed bool
}

// NoticeKind classifies a Notice.
type NoticeKind string

// The kinds of notice.
const (
	NoticeUnfenced    NoticeKind = "unfenced"
	NoticeFenced      NoticeKind = "fenced"
	NoticeRestored    NoticeKind = "restored"
	NoticeRepaired    NoticeKind = "repaired"
	NoticeKeyReleased NoticeKind = "key_released"
	NoticeVetoed      NoticeKind = "vetoed"
)

// Notice tells the operator of a change in the custody of a key.
type Notice struct {
	Kind   NoticeKind
	Detail string
}

// Apply handles event. The effects hold even with an error.
func (k *KeyState) Apply(event Event) (Effects, error) {
	before, sequence := k.record.state, k.latest.GetSequence()
	err := event.apply(k)
	after := k.record.state
	assertInvariant(after.HighWaterMark.Compare(before.HighWaterMark) >= 0, "the high-water mark never falls")
	assertInvariant(!before.Lock.IsAbove(after.Lock), "the lock never moves to an earlier round")
	fenced := before.FencedRounds
	assertInvariant(fenced.Height == 0 || after.FencedRounds.Covers(fenced.Height, fenced.Round), "a round stays fenced")
	assertInvariant(max(k.latest.GetSequence(), k.droppedSequence) >= sequence, "the claim sequence never falls")
	effects := k.effects
	k.effects = Effects{}
	return effects, err
}

// assertInvariant stops the process, which is always safe.
func assertInvariant(holds bool, invariant string) {
	if !holds {
		panic("safety invariant violated: " + invariant)
	}
}

func (k *KeyState) save() {
	k.effects.MustSave = true
	k.effects.IsStatusChanged = true
}

func (k *KeyState) notify(kind NoticeKind, detail string) {
	k.effects.Notices = append(k.effects.Notices, Notice{kind, detail})
	k.effects.IsStatusChanged = true
}

// Activate ties the state to its key and chain, after the log has been replayed and before the first event. It runs
// again when a key that was removed returns.
func (k *KeyState) Activate(key protocol.Key, chainState *Chain) {
	if k.latest != nil {
		// A native key may return as a stock key, or the reverse. Its record stays, and its groups do not.
		if key != k.key {
			k.setKey(key)
			k.forgetClaims()
		}
		return
	}
	k.setKey(key)
	k.chain = chainState
	k.latest = k.newGroup(nil, 0)
	k.renewNonce()
	if chainState.IsForeign(k.genesisHash) {
		k.relaunch()
	}
}

func (k *KeyState) forgetClaims() {
	k.droppedSequence = max(k.droppedSequence, k.latest.GetSequence())
	k.claims = chain.ClaimEntry{}
	k.statements = statements{}
	k.previous = nil
	k.latest = &Group{membership: MembershipLeft, incarnations: k.latest.incarnations}
}

// relaunch forgets all that belongs to another genesis. Sign bytes hold only the chain ID, so closed slots stay closed.
func (k *KeyState) relaunch() {
	closed, provenance := k.record.state, k.provenance
	if k.isLaunched || closed.HighWaterMark.Height > 1 {
		provenance = min(provenance, protocol.ProvenanceImported)
	}
	closed.Lock = protocol.Lock{}
	k.durableState = durableState{record: Record{state: closed}, provenance: provenance}
	k.save()
}

// Started follows Activate.
type Started struct{}

func (Started) apply(k *KeyState) error {
	if own := &k.machines[k.process.Index]; k.process.HasIdentity(*own) {
		*own = k.process.Member.Identity
	}
	k.noteLogProcess()
	k.policy.handleStart()
	k.effects.MustJoin = true
	return nil
}

// Fenced makes the process leave every group.
type Fenced struct{ Reason string }

func (e Fenced) apply(k *KeyState) error {
	for _, group := range k.ListGroups() {
		k.leaveGroup(group, e.Reason)
	}
	// Another cluster may sign before the key returns.
	k.renewNonce()
	return nil
}

// renewNonce invalidates every halt proof that has begun so far.
func (k *KeyState) renewNonce() {
	seed := binary.BigEndian.AppendUint64(slices.Clone(k.process.NonceSeed[:]), uint64(k.id))
	digest := sha256.Sum256(binary.BigEndian.AppendUint64(seed, k.nonce))
	k.nonce = binary.BigEndian.Uint64(digest[:]) | 1
	k.vetoes = map[uint64]uint64{}
}

// GetProtectionState returns the high-water mark, the lock and the fenced rounds.
func (k *KeyState) GetProtectionState() protocol.ProtectionState { return k.record.state }

// GetHighWaterMark returns the high-water mark.
func (k *KeyState) GetHighWaterMark() chain.Position { return k.record.state.HighWaterMark }

// FindEntry returns the entry at position, or nil.
func (k *KeyState) FindEntry(position chain.Position) *Entry { return k.record.Find(position) }

// ListEntries yields the entries in the order of acceptance.
func (k *KeyState) ListEntries() iter.Seq[*Entry] { return slices.Values(k.record.entries) }

// GetLastVote returns the vote that the record holds at the high-water mark, or nil.
func (k *KeyState) GetLastVote() *protocol.SignPayload {
	if entry := k.record.Find(k.GetHighWaterMark()); entry != nil {
		return new(entry.SignPayload)
	}
	return nil
}
