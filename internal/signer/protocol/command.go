package protocol

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/haltsafe/haltsafe/internal/chain"
)

// Command changes the custody of one key on one replica. Exactly one operation is set. Every
// operation can be repeated, and none lowers a mark.
type Command struct {
	Key        KeyID       `json:"key,string"`
	Initialize *Initialize `json:"initialize,omitempty"`
	// Report passes on what the target's nodes say, to a source that has no node left.
	Report *Report `json:"report,omitempty"`
	// SignClaim asks the source of a migration to sign the claim that names the target.
	SignClaim *chain.Claim `json:"sign_claim,omitempty"`
	// CarriedDigest accompanies SignClaim. It is the replica's KeyStatus.PendingDigest, whose claims the target holds.
	CarriedDigest chain.Hash `json:"carried_digest,omitzero"`
	// StorePending gives a migration's target the KeyStatus.PendingClaims of its source.
	StorePending []PendingClaim `json:"store_pending,omitempty"`
	// SubmitClaim stores a fully signed migration claim, which the key's nodes then submit.
	SubmitClaim *chain.Claim `json:"submit_claim,omitempty"`
	Retire      *Retire      `json:"retire,omitempty"`
	Handover    *Handover    `json:"handover,omitempty"`
	// TakeOver recovers from the loss of a majority: the cluster claims the key with the consensus key.
	TakeOver     bool          `json:"take_over,omitempty"`
	ConfirmMoved *ConfirmMoved `json:"confirm_moved,omitempty"`
	// Scope accompanies TakeOver and ConfirmMoved.
	Scope         StatementScope `json:"scope,omitzero"`
	ConfirmLaunch *ConfirmLaunch `json:"confirm_launch,omitempty"`
	StockCommand
}

// StatementScope limits an operator's statement to one former cluster, and to the time until the key's next claim.
type StatementScope struct {
	ClusterID chain.Hash `json:"cluster_id"`
	// ClusterName is only displayed.
	ClusterName string `json:"cluster_name,omitempty"`
	// Sequence is that of the key's latest claim, or zero.
	Sequence uint64 `json:"sequence"`
}

// ConfirmLaunch is the operator's statement that the chain has no block, and that the key has signed nothing for it
// elsewhere.
type ConfirmLaunch struct {
	// InitialHeight is that of the genesis file, or zero for 1.
	InitialHeight int64      `json:"initial_height,omitempty"`
	GenesisHash   chain.Hash `json:"genesis_hash"`
	// Members lists the running replicas by index. The statement holds only for those processes.
	Members []chain.ClaimMember `json:"members"`
}

// ConfirmMoved is the operator's statement that the machines which the claim in force lists, other than those of
// Members, will never run again. A replica that has moved may then use a halt proof, and counts as restored.
type ConfirmMoved struct {
	// Members lists the running replicas by index. The statement holds only for those processes.
	Members []chain.ClaimMember `json:"members"`
}

// Initialize states where a key comes from. Without it, a key that is not in the log is restored.
type Initialize struct {
	// Generated asserts that the key was created just now. Otherwise it is imported.
	Generated bool `json:"generated,omitempty"`
	// Members lists the running replicas by index. Only those processes treat the key as new.
	Members []chain.ClaimMember `json:"members"`
	// History is that of an imported key, or nil if it is unknown.
	History *ProtectionState `json:"history,omitempty"`
	// LastIssued is the signed message at History.HighWaterMark, if known. It may be requested again.
	LastIssued *SignPayload `json:"last_issued,omitempty"`
}

// Validate checks the structure of the command for a cluster of replicaCount.
func (i *Initialize) Validate(replicaCount int) error {
	if len(i.Members) != replicaCount {
		return fmt.Errorf("command lists %d members, expected %d", len(i.Members), replicaCount)
	}
	var history ProtectionState
	if i.History != nil {
		history = *i.History
	}
	if _, err := chain.PositionFromProto(history.HighWaterMark.ToProto()); err != nil {
		return fmt.Errorf("imported mark: %w", err)
	}
	if err := history.Lock.Block.Validate(); err != nil {
		return fmt.Errorf("imported lock: %w", err)
	}
	if i.LastIssued == nil {
		return nil
	}
	if i.LastIssued.Position != history.HighWaterMark {
		return fmt.Errorf("last issued message %v is not at the imported mark", i.LastIssued.Message)
	}
	return i.LastIssued.Validate()
}

// Retire stops a replica from signing under the claim in force, for good. A stock key needs no claim.
type Retire struct {
	// Claim is the fully signed migration claim.
	Claim *chain.Claim `json:"claim,omitempty"`
	// Earlier has the retirements so far.
	Earlier []Retirement `json:"earlier,omitempty"`
	// Receipt and StorageHeight repeat those of the Handover.
	Receipt       *chain.ClaimSignature `json:"receipt,omitempty"`
	StorageHeight int64                 `json:"storage_height,omitempty"`
}

// Retirement is a source replica's final state of a key that migrates during a halt.
type Retirement struct {
	Index int `json:"index"`
	// Process made the statement, and was still running after those in Seen had retired.
	Process uint64   `json:"process"`
	Seen    []uint64 `json:"seen,omitempty"`
	ProtectionState
	State KeyState `json:"state"`
	// Missing is the position of a signature that History lacks. State disregards it.
	Missing chain.Position `json:"missing,omitzero"`
	// Member reports whether the replica was unfenced, so that its history is complete.
	Member bool `json:"member,omitempty"`
	// AttesterState holds what the key has stored as an attester, which binds the target too.
	AttesterState AttesterRecord `json:"memory,omitzero"`
	// Certificates prove the round of the mark and the lock, if those are recent and the certificates small enough.
	Certificates []Certificate `json:"certificates,omitempty"`
	// HasOwnClaim is unused. The signature of a retirement from log version 2 may cover it.
	HasOwnClaim bool `json:"has_own_claim,omitempty"`
	// Height is the halted height as the replica knew it, or that of the last receipt that it has confirmed.
	Height      int64 `json:"height"`
	AfterStored bool  `json:"after_stored,omitempty"`
	// Signature is by the replica key that the claim in force lists at Index.
	Signature chain.Signature `json:"signature,omitzero"`
}

// AreSimultaneous reports whether the replicas were all retired at one instant. Otherwise the first
// could have been restored, and have rejoined through the second before that retired.
func AreSimultaneous(retirements []Retirement) bool {
	for _, first := range retirements {
		for _, second := range retirements {
			if first.Index != second.Index && !slices.Contains(first.Seen, second.Process) {
				return false
			}
		}
	}
	return true
}

// Handover is the bundle that gives the target of a migration the heights before its claim is in force.
type Handover struct {
	// GenesisHash and Claims count only in an administrator's Command.
	GenesisHash chain.Hash       `json:"genesis_hash,omitzero"`
	Claims      chain.ClaimEntry `json:"claims"`
	Claim       *chain.Claim     `json:"claim"`
	// Retirements come from a majority of the source.
	Retirements []Retirement `json:"retirements"`
	// Supplement is the retirement of the third replica, which may follow later. It has the votes that
	// Retirements lack if one of their replicas was rolled back silently.
	Supplement *Retirement `json:"supplement,omitempty"`
	// Stored means that more than two thirds of the validators have stored Claim. Uncontested adds
	// that they did so without having attested to a halt proof of the source. A replica sets both only from a proof.
	Stored      bool `json:"stored,omitempty"`
	Uncontested bool `json:"uncontested,omitempty"`
	// Receipt is the statement of a target replica that it has verified Stored.
	Receipt *chain.ClaimSignature `json:"receipt,omitempty"`
	// UncontestedReceipt says the same of Uncontested, which attesters may be unable to show a second time.
	UncontestedReceipt *chain.ClaimSignature `json:"uncontested_receipt,omitempty"`
	// StorageHeight is that of the first proof of Stored, and is signed by Receipt. It is zero in released logs.
	StorageHeight int64 `json:"storage_height,omitempty"`
	// RenewedHeight is the highest to which this replica has extended GetLastCoveredHeight, or zero.
	RenewedHeight int64 `json:"renewed_height,omitempty"`
}

// GetRetiredHeight returns the lowest height of Retirements, which must not be empty.
func (h *Handover) GetRetiredHeight() int64 {
	return slices.MinFunc(h.Retirements, func(a, b Retirement) int { return cmp.Compare(a.Height, b.Height) }).Height
}

// GetLastCoveredHeight returns the height up to which the source of an active handover can get no halt proof.
func (h *Handover) GetLastCoveredHeight() int64 {
	retiredHeight := h.GetRetiredHeight()
	return max(h.RenewedHeight, min(retiredHeight, cmp.Or(h.StorageHeight, retiredHeight)))
}

// IsRenewableAt reports whether h is active, and a quorum at height that has stored Claim would extend
// GetLastCoveredHeight. A halt proof needs the validators of two heights, so that quorum also covers the height below.
func (h *Handover) IsRenewableAt(height int64) bool {
	return h.IsActive() && height > h.GetLastCoveredHeight() && height <= h.GetLastCoveredHeight()+2
}

// ListRecords returns Retirements and Supplement.
func (h *Handover) ListRecords() []Retirement {
	if h.Supplement == nil {
		return h.Retirements
	}
	return append(slices.Clone(h.Retirements), *h.Supplement)
}

// HandoverPhase is how far a handover has come.
type HandoverPhase uint8

// The phases, in order. In HandoverActive no incarnation of the source can sign any more.
const (
	HandoverNone HandoverPhase = iota
	HandoverReceived
	HandoverStored
	HandoverActive
)

// GetPhase returns HandoverNone for nil.
func (h *Handover) GetPhase() HandoverPhase {
	isBeforeStored := func(retirement Retirement) bool { return !retirement.AfterStored }
	switch {
	case h == nil || len(h.Retirements) == 0:
		return HandoverNone
	case h.Uncontested || !slices.ContainsFunc(h.Retirements, isBeforeStored):
		return HandoverActive
	case h.Stored:
		return HandoverStored
	}
	return HandoverReceived
}

// IsActive reports whether the phase is HandoverActive.
func (h *Handover) IsActive() bool { return h.GetPhase() == HandoverActive }

// Migration is a replica's durable progress in moving one key.
type Migration struct {
	// Claim names the target. Until Signed is set it has only this replica's signature.
	Claim      *chain.Claim `json:"claim,omitempty"`
	Signed     bool         `json:"signed,omitempty"`
	Retirement *Retirement  `json:"retirement,omitempty"`
	Handover   *Handover    `json:"handover,omitempty"`
}

// Validate checks the structure of a stored migration.
func (m *Migration) Validate() error {
	if m.Claim == nil || m.Handover != nil && m.Handover.Claim == nil {
		return errors.New("stored migration has no claim")
	}
	return m.Claim.Validate()
}

// HasBegunHandover reports whether the replica has retired for Claim, or has received its handover.
func (m Migration) HasBegunHandover() bool {
	return m.Retirement != nil || m.Handover != nil
}
