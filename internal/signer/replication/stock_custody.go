package replication

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"

	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/safety"
	"github.com/haltsafe/haltsafe/internal/signer/safety/lease"
)

// SetExportedKeys retires the stock keys that have left according to the configuration, which a replaced replica has
// without the log. It never ends a retirement, because the configuration may be older than the log.
func (r *Replica) SetExportedKeys(isExported map[protocol.KeyID]bool) {
	for _, key := range r.activeKeys {
		key.isExported = key.Stock && isExported[key.id]
		if key.isExported && !key.IsRetired(key.GetLatestGroup()) {
			r.retireStockKey(key, 0)
			r.advanceLease(key)
		}
	}
}

// retireStockKey takes the token of an export, or zero if the key is to wait for a history from elsewhere.
func (r *Replica) retireStockKey(key *keyState, token uint64) {
	holder := r.refreshHolder(key)
	key.isRecordComplete = token != 0 && (key.isRecordComplete || holder.GetStatus().HasHeldLease())
	key.retireToken = token
	holder.ReleaseLease(token, key.GetLatestGroup().GetIncarnations())
	r.mustApply(key, safety.LeaseReleased{})
}

func (r stockPolicy) runCommand(key *keyState, command *VerifiedCommand) error {
	holder := r.refreshHolder(key)
	defer r.advanceLease(key)
	if command.Initialize != nil || command.Retire != nil {
		r.markLogInUse()
	}
	switch {
	case command.Initialize != nil:
		if command.IsRecovery {
			r.setRecoveryHeight(key, max(key.GetHighWaterMark().Height, key.sentLease.Terms.TaggedHeight)+1)
		}
		return r.initializeStockKey(key, command.Initialize, command.Transfer)
	case command.Resume != nil:
		return holder.ResumeKey(*command.Resume)
	case command.Retire != nil:
		// A recovery may have arrived since the command has read the status.
		if command.LeaseReleaseToken != 0 && key.recoveryHeight > 0 && !key.IsRetired(key.GetLatestGroup()) {
			return fmt.Errorf("key %v cannot leave: no commit has a precommit that it has signed since its recovery",
				key.PublicKey)
		}
		r.retireStockKey(key, command.LeaseReleaseToken)
	case !command.TakeOver: // a stock key claims by itself
		return errors.New("command has no operation for a stock key")
	}
	return nil
}

func (r *Replica) setRecoveryHeight(key *keyState, height int64) {
	if key.recoveryHeight != height {
		key.recoveryHeight = height
		r.saveKey(key)
	}
}

// initializeStockKey only merges the history, unless the command lists this process: then the key is new or returns.
func (r stockPolicy) initializeStockKey(key *keyState, command *protocol.Initialize, transfer *lease.Transfer) error {
	if command.Generated && key.hasPast {
		return nil
	}
	if key.isExported && r.process.IsListedIn(command.Members) {
		return fmt.Errorf("key %v has been exported since the command began", key.PublicKey)
	}
	wasRetired := key.IsRetired(key.GetLatestGroup())
	err := r.apply(key, safety.Initialized{Initialize: command})
	if err != nil {
		return err
	}
	isListed := r.process.IsListedIn(command.Members)
	// A history below recoveryHeight may be that of a repeated, earlier import.
	if history := command.History; history != nil &&
		(isListed || key.recoveryHeight > 0 && history.HighWaterMark.Height >= key.recoveryHeight) {
		key.mayLackRecovery = false
		r.setRecoveryHeight(key, 0)
	}
	if !isListed {
		return nil
	}
	key.hasPast = true
	key.retireToken = 0
	key.isRecordComplete = command.Generated || command.History != nil
	if command.Generated {
		transfer = new(lease.NewGeneratedTransfer(sha256.Sum256(fmt.Append(nil, key.id, command.Members))))
	}
	if transfer != nil {
		r.refreshHolder(key).InheritLease(*transfer)
	} else if wasRetired {
		// The signer that has stopped the key is the one from which it returns.
		return r.refreshHolder(key).ResumeKey(lease.Resume{})
	}
	return nil
}

func (r stockPolicy) fillStatus(key *keyState, status *protocol.KeyStatus) {
	status.NodeCount = len(key.nodes)
	status.IsChainIndependent = key.hasRPC && key.isChainIndependent
	status.HasLoggedLease = !key.GetMachines()[r.config.Index].IsZero()
	status.IsRecovering = key.recoveryHeight > 0
	status.RetireToken, status.StopHeight = key.retireToken, key.stopHeight.GetLimit()
	status.Lease = r.refreshHolder(key).GetStatus()
	status.Halted = status.Lease.View.IsHalted && !status.Lease.View.AreNodesBehind
	hasHeldLease := status.Lease.HasHeldLease()
	isIntactRetirement := status.Retired && key.GetProvenance() == protocol.ProvenanceComplete
	status.IsRecordComplete = !status.Lease.Stop.IsActive() && (hasHeldLease || key.isRecordComplete || isIntactRetirement)
	if !hasHeldLease && key.GetProvenance() != protocol.ProvenanceComplete {
		status.State = min(status.State, protocol.StateRestored)
	} else if !hasHeldLease {
		status.State = min(status.State, protocol.StateIntact)
	}
	if status.Retired && !key.isExported && key.holder.HasSigningPeer() {
		status.Fence = &protocol.Fence{
			Missing: "custody: this log has a retirement that the other replicas lack",
			Remedy:  "Make sure that no other signer has the key",
			Command: fmt.Sprintf("signer resume --chain-id %s --key %v", key.ChainID, key.PublicKey.Address()),
		}
	} else if status.Fence == nil {
		status.Fence = r.describeMissingProof(key, key.GetLatestGroup())
	}
	if status.Fence == nil {
		height := status.Lease.View.Height
		status.Fence = cmp.Or(key.describeWithheldPrevote(height), key.describePartialLock(height))
	}
}

func (r stockPolicy) describeMissingProof(key *keyState, _ *safety.Group) *protocol.Fence {
	fence := r.refreshHolder(key).DescribeFence(key.ChainID)
	if fence == nil {
		return nil
	}
	key.holder.WithdrawRefusedResume(fence)
	return &protocol.Fence{Missing: fence.Missing, Remedy: fence.Remedy, Command: fence.Command}
}
