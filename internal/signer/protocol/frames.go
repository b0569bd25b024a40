package protocol

import (
	"encoding/binary"
	"encoding/json"

	"github.com/haltsafe/haltsafe/internal/chain"
)

// Frames are immutable once sent. Any of them may be lost, delayed, repeated or reordered.

// CertificateKind names one of the three certificates that a cluster keeps per chain.
type CertificateKind uint8

// The kinds of certificate, and their number.
const (
	KindCommit CertificateKind = iota
	KindRound
	KindPolka
	CertificateKindCount
)

// Rank orders the certificates of one kind. A higher one makes a lower one unnecessary. A commit has round 0.
type Rank struct {
	Height int64 `json:"height"`
	Round  int32 `json:"round"`
}

// IsAbove reports whether rank is later than other.
func (r Rank) IsAbove(other Rank) bool {
	return CompareRounds(r.Height, r.Round, other.Height, other.Round) > 0
}

// Ranks holds one rank per CertificateKind. A zero rank is no certificate.
type Ranks [CertificateKindCount]Rank

// Certificate is an encoded chain.Certificate.
type Certificate struct {
	Kind CertificateKind
	Rank
	Encoded []byte
}

// AcceptRequest is a vote with everything that a replica checks before accepting it.
type AcceptRequest struct {
	SignPayload
	// Sequence names the claim in force at the vote's height.
	Sequence         uint64
	ProofOfLockRound int32
	// Needs names the certificates that must be durable together with the vote.
	Needs Ranks
	// StockNode identifies the stock node that asked.
	StockNode uint64
}

// VoteRequest asks a key-holding replica for a signature.
type VoteRequest struct {
	// ID is repeated in each reply. It must not be zero.
	ID uint64
	AcceptRequest
	// ExtensionSignBytes are signed together with a stock precommit, and in place of any other. They are not recorded.
	ExtensionSignBytes []byte
	// ReachesPeerPort means that the local front end can give a stock node another vote than the requested one.
	ReachesPeerPort bool
}

// VoteReply answers a VoteRequest. With ID zero it returns an issued signature for a Read.
type VoteReply struct {
	ID      uint64
	Outcome Outcome
	Signed  chain.SignedMessage
	// ExtensionSignature is set if the request had an extension, and the record holds the same one.
	ExtensionSignature *chain.Signature
	// Cause is the refusal behind OutcomeContested.
	Cause         Outcome
	Lock          Lock
	Reason        string
	PrimarySilent bool
}

// NodeFrame goes from a node to a replica, which handles its fields in order.
type NodeFrame struct {
	Key     KeyID
	Control *NodeControl
	// HeightProofs are inputs of proof.VerifyHeight.
	HeightProofs [][]byte
	Evidence     *Evidence
	Certificates []Certificate
	Requests     []VoteRequest
}

// EvidenceKind names what the attestations of an Evidence prove.
type EvidenceKind uint8

// The kinds of evidence.
const (
	EvidenceHalt EvidenceKind = iota + 1
	EvidenceLock
	EvidenceStorage
	EvidenceGrant
)

// Evidence is the input of proof.VerifyHalt, proof.VerifyLock, proof.VerifyStorage or proof.VerifyGrants.
type Evidence struct {
	Kind   EvidenceKind
	Height int64
	// Nonce is the one that a halt proof covers, and Round the last one that a lock proof covers.
	Nonce   uint64
	Round   int32
	Encoded []byte
}

// ChallengeRequest shows a replica a challenge. The replica vetoes its clones, and attests unless VetoOnly is set.
type ChallengeRequest struct {
	Height int64 `json:"height"`
	// Encoded is the input of proof.VerifyChallenge. It is large, so it travels outside the JSON.
	Encoded  []byte `json:"-"`
	VetoOnly bool   `json:"veto_only,omitempty"`
	// NextValidatorsHash is that of the set of Height+1, which no committed header names.
	NextValidatorsHash chain.Hash `json:"next_validators_hash,omitzero"`
	// Halted is false if the node has seen a recent commit. The attested state is then at best restored.
	Halted bool `json:"halted,omitempty"`
	// Observed is the key's highest signature that the node has seen.
	Observed *chain.SignedMessage `json:"observed,omitempty"`
}

// Veto says that the replica whose identity a halt proof for Nonce would assume is still running.
type Veto struct {
	Nonce uint64 `json:"nonce"`
	// Process is the author's, and Signature is by its replica key. A cluster that replaces a dead one instead gives
	// the tag of its ID, signs with the consensus key, and while it is fenced sets MinSequence to the first claim
	// whose machines it does not replace.
	Process   uint64          `json:"process"`
	Signature chain.Signature `json:"signature"`
	// MinSequence, unless it is zero, limits the veto to the claims from that sequence on that list Process.
	MinSequence uint64 `json:"min_sequence,omitempty"`
}

// SignBytes covers every field but the signature.
func (v Veto) SignBytes(key Key) []byte {
	signBytes := append(chain.NewSigningDomain("veto/1", key.ChainID), key.PublicKey[:]...)
	for _, field := range []uint64{v.Nonce, v.Process, v.MinSequence} {
		signBytes = binary.BigEndian.AppendUint64(signBytes, field)
	}
	return signBytes
}

// NodeControl holds a node's rare messages.
type NodeControl struct {
	Hello  *Hello        `json:"hello,omitempty"`
	Report *Report       `json:"report,omitempty"`
	Missed *MissedBlocks `json:"missed,omitempty"`
	// Skipped has the heights that the node has skipped with a snapshot. The key may have voted there.
	Skipped   *MissedBlocks     `json:"skipped,omitempty"`
	Read      *Read             `json:"read,omitempty"`
	SignClaim *chain.Claim      `json:"sign_claim,omitempty"`
	Challenge *ChallengeRequest `json:"challenge,omitempty"`
	Veto      *Veto             `json:"veto,omitempty"`
	// SignGrant asks a key holder for its GrantRequest.
	SignGrant *WindowRange `json:"sign_grant,omitempty"`
	// Announcements are those of the key's other processes, and MemberVetoes answer this replica's own.
	Announcements []Announcement `json:"announcements,omitempty"`
	MemberVetoes  []MemberVeto   `json:"member_vetoes,omitempty"`
	// HasNodeClone means that another running process has proven that it has the node's key, since the replica
	// began to announce itself.
	HasNodeClone bool `json:"has_node_clone,omitempty"`
	// Command relays a Retire or Handover between the two clusters of a migration.
	Command *Command `json:"command,omitempty"`
	// NeedsTrustRoot comes alone, and needs no Hello.
	NeedsTrustRoot bool `json:"needs_trust_root,omitempty"`
}

// Hello subscribes a connection to a key. The replica answers with its status, now and on each change.
type Hello struct {
	// GenesisHash is zero for a stock key. A probe that leaves it zero is not counted as a node.
	GenesisHash chain.Hash `json:"genesis_hash"`
	Standby     bool       `json:"standby,omitempty"`
}

// Report is the part of a node's view that replicas need.
type Report struct {
	Height int64 `json:"height"`
	Halted bool  `json:"halted,omitempty"`
	// MayBeSlow qualifies Halted: the node does not report a halt to its own clients yet.
	MayBeSlow bool `json:"may_be_slow,omitempty"`
	// MayBeIsolated qualifies Halted: the validators that the node cannot reach could be committing.
	MayBeIsolated bool `json:"may_be_isolated,omitempty"`
	// IsAtHaltHeight means that the node has stopped on purpose, and knows of no later block.
	IsAtHaltHeight bool `json:"at_halt_height,omitempty"`
	// IsUnstaked means that the node has caught up with a live chain, in which the key has neither power nor a claim.
	IsUnstaked bool `json:"unstaked,omitempty"`
	// GenesisHash and Claims count only in an administrator's Command.
	GenesisHash chain.Hash       `json:"genesis_hash,omitzero"`
	Claims      chain.ClaimEntry `json:"claims,omitzero"`
	// Progress describes an incomplete halt proof.
	Progress string `json:"progress,omitempty"`
	// BlockedByPendingClaim means that attesters withhold the halt proof, because they have stored the claim of a
	// migration.
	BlockedByPendingClaim bool `json:"promised,omitempty"`
}

// Read asks for the status once everything that it shows is durable.
type Read struct {
	ID uint64 `json:"id"`
	// Votes also asks for the issued signatures and the certificates.
	Votes bool `json:"votes,omitempty"`
	// KnownVotes and KnownRanks name those that the node already has.
	KnownVotes []chain.Position `json:"known_votes,omitempty"`
	KnownRanks Ranks            `json:"known_ranks,omitzero"`
}

// ReplicaFrame goes from a replica to a node.
type ReplicaFrame struct {
	Key          KeyID
	Vote         *VoteReply
	Certificates []Certificate
	Control      *ReplicaControl
}

// ReplicaControl holds a replica's rare messages.
type ReplicaControl struct {
	// Error refuses a frame or a control message.
	Error  string     `json:"error,omitempty"`
	Status *KeyStatus `json:"status,omitempty"`
	// StatusVersion orders the statuses of one process.
	StatusVersion uint64 `json:"status_version,omitempty"`
	// Upload says when this node should send certificates.
	Upload UploadPolicy `json:"upload,omitempty"`
	ReadID uint64       `json:"read_id,omitempty"`
	// NeedsHello accompanies the Error for a connection that is not subscribed to the key.
	NeedsHello bool `json:"needs_hello,omitempty"`
	// NeedsHeight asks for the proof of that height, and with NeedsFullProof for its long form.
	NeedsHeight    int64 `json:"needs_height,omitempty"`
	NeedsFullProof bool  `json:"needs_full_proof,omitempty"`
	// TrustedHeight answers a proof that does not follow from the validators of that height, and asks for links.
	TrustedHeight int64        `json:"trusted_height,omitempty"`
	Vetoes        []Veto       `json:"vetoes,omitempty"`
	MemberVetoes  []MemberVeto `json:"member_vetoes,omitempty"`
	// Attestation and Claim return the request with this replica's signatures.
	Attestation *Attestation `json:"attestation,omitempty"`
	Claim       *chain.Claim `json:"claim,omitempty"`
	// GrantRequest answers SignGrant.
	GrantRequest *GrantRequest `json:"grant_request,omitempty"`
	// TrustRoot answers NeedsTrustRoot with a proof.TrustRoot, which is zero before the first pin.
	TrustRoot json.RawMessage `json:"trust_root,omitempty"`
}

// UploadPolicy spreads the upload of certificates, so that a cluster gets a few copies and not one per key.
type UploadPolicy uint8

// The upload policies.
const (
	UploadWithRequest UploadPolicy = iota
	UploadAhead
	UploadOnDemand
)

// PeerFrame goes from one replica to another. An empty one is a heartbeat.
type PeerFrame struct {
	// Process is the random part of the sender's incarnations.
	Process uint64
	// Number counts the frames of the sending process.
	Number uint64
	Echo   Echo
	// SilentProcess is the process at the third index if the sender has not heard it for long, and otherwise zero.
	SilentProcess  uint64
	Certificates   []ChainCertificate
	Control        *PeerControl
	Votes          []PeerVote
	PrimaryHeights []PrimaryHeight
}

// Echo is the highest frame number that the sender has received from Process. A process that has sent fewer frames
// has been reverted to a memory snapshot.
type Echo struct{ Process, Number uint64 }

// PrimaryHeight says that a primary node has asked the sender for a vote of Key at Height.
type PrimaryHeight struct {
	Key    KeyID
	Height int64
}

// ChainCertificate is a certificate with its chain.
type ChainCertificate struct {
	ChainID string
	Certificate
}

// PeerVote says that the sender has accepted a vote, or with Refusal that it has not.
type PeerVote struct {
	Key KeyID
	AcceptRequest
	// Counter completes the sender's incarnation, and To is the receiver's.
	Counter uint64
	To      chain.Incarnation
	// Durable makes the message an acknowledgement.
	Durable bool
	// Issued adds to an acknowledgement that a majority holds the vote.
	Issued bool
	// Query asks which vote the receiver holds at the position. The sender has accepted none.
	Query   bool
	Refusal Outcome
	Lock    Lock
}

// ChainPendingClaims are the migration claims that a replica has stored as an attester of the chain with GenesisHash.
type ChainPendingClaims struct {
	GenesisHash chain.Hash     `json:"genesis_hash"`
	Claims      []PendingClaim `json:"claims"`
}

// PeerControl holds the rare messages between replicas.
type PeerControl struct {
	Member     chain.ClaimMember `json:"member"`
	TrustRoots []ChainTrustRoot  `json:"trust_roots,omitempty"`
	// PendingClaims go to a peer on each new link and each confirmation, by chain ID. Unless nil, they are all that the
	// sender has.
	PendingClaims map[string]ChainPendingClaims `json:"pending_claims,omitzero"`
	// AttesterStates accompany a reply to a fenced replica, by chain ID.
	AttesterStates map[string]AttesterRecord `json:"memories,omitempty"`
	Joins          []Join                    `json:"joins,omitempty"`
	RecordRequests []RecordRequest           `json:"record_requests,omitempty"`
	RecordReplies  []RecordReply             `json:"record_replies,omitempty"`
	// Announcements come from a node. The receiver returns those that it vetoes as RefutedAnnouncements.
	Announcements        []KeyAnnouncement `json:"announcements,omitempty"`
	RefutedAnnouncements []KeyAnnouncement `json:"refuted_announcements,omitempty"`
	StockPeerControl
}

// ChainTrustRoot is the JSON form of a proof.TrustRoot, with its chain.
type ChainTrustRoot struct {
	ChainID string          `json:"chain_id"`
	Root    json.RawMessage `json:"root"`
}

// RecordRequest asks a peer to store the challenge with Digest, and then for its part of an attestation.
type RecordRequest struct {
	Key    KeyID      `json:"key"`
	ID     uint64     `json:"id"`
	Digest chain.Hash `json:"digest"`
	// Sequences name the key's claims in force at the challenge's height and at the next.
	Sequences [2]uint64 `json:"sequences"`
	// GenesisHash and Content are left out if the peer probably has the challenge.
	GenesisHash chain.Hash      `json:"genesis_hash,omitzero"`
	Content     *AttesterRecord `json:"content,omitempty"`
}

// RecordReply answers a RecordRequest with the record of the replica at Index, unless NeedsContent is set.
type RecordReply struct {
	Key          KeyID  `json:"key"`
	ID           uint64 `json:"id"`
	NeedsContent bool   `json:"needs_content,omitempty"`
	Index        int    `json:"index"`
	ProtectionState
	// Groups has StateNone for a claim under which the replica does not keep the key's record.
	Groups  [2]GroupStatus `json:"groups"`
	Pending []PendingClaim `json:"pending,omitempty"`
	// IsLeaving means that the replica has signed a claim for another cluster, which does not attest yet.
	IsLeaving bool `json:"leaving,omitempty"`
}

// Join registers the sender's incarnation in a group. With ReplyTo set, it answers such a request.
type Join struct {
	Key         KeyID            `json:"key"`
	Claims      chain.ClaimEntry `json:"claims,omitzero"`
	GenesisHash chain.Hash       `json:"genesis_hash,omitzero"`
	Sequence    uint64           `json:"sequence"`
	// Incarnations includes the sender's own incarnation.
	Incarnations IncarnationVector `json:"table"`
	Member       bool              `json:"member,omitempty"`
	Continuous   bool              `json:"continuous,omitempty"`
	ReplyTo      chain.Incarnation `json:"reply_to,omitzero"`
	// HolderAlive reports that the process which Table names at the receiver's index is sending frames.
	HolderAlive bool `json:"holder_alive,omitempty"`
	// Missing is the position of a signature that the sender's record lacks.
	Missing chain.Position `json:"missing,omitzero"`
	// The remaining fields are the sender's record, in a reply.
	State           KeyState        `json:"state,omitempty"`
	ProtectionState ProtectionState `json:"history,omitzero"`
	Provenance      Provenance      `json:"provenance,omitempty"`
	StockJoin
}

// IsRecovery reports whether the frame has evidence or a challenge, which the nodes of all keys send at once.
func (f *NodeFrame) IsRecovery() bool {
	return f.Evidence != nil || f.Control != nil && f.Control.Challenge != nil
}

// IsVetoRequest reports whether the frame shows a replica the request of a possible clone. Its answer must not wait.
func (f *NodeFrame) IsVetoRequest() bool {
	return f.Evidence == nil && f.Control != nil && f.Control.Challenge != nil && f.Control.Challenge.VetoOnly
}
