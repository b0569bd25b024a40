package replication

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/proof"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/safety"
)

// maxHandoverCertificateBytes admits a certificate of about 250 signers. Every status of the key repeats it, so a
// larger one is left to the node to upload.
const maxHandoverCertificateBytes = 16 << 10

// CommandResult answers HandleCommand. With a nil Err, the command's effect is durable.
type CommandResult struct {
	ID  uint64
	Err error
}

// VerifiedCommand is a command with the result of verifying its proofs.
type VerifiedCommand struct {
	protocol.Command
	handover   *proof.Handover
	retirement *proof.RetirementRequest
	err        error
}

// VerifyCommand verifies the proofs in an administrator's command. Like VerifyNodeFrame, it is safe for concurrent use.
func (r *Replica) VerifyCommand(command protocol.Command) VerifiedCommand {
	verifier := r.findVerifier(command.Key)
	if verifier == nil {
		return VerifiedCommand{Command: command}
	}
	var relayed chain.ClaimEntry
	if command.Handover != nil {
		relayed = command.Handover.Claims
	}
	return verifier.verifyCommand(command, relayed)
}

// verifyCommand takes claims that the key will have followed by the time the command runs.
func (v *keyVerifier) verifyCommand(command protocol.Command, claims chain.ClaimEntry) VerifiedCommand {
	verified, custody := VerifiedCommand{Command: command}, v.view.Load().custody
	if claims.Latest.GetSequence() > custody.Claims.Latest.GetSequence() {
		custody.Claims = claims
	}
	if command.Handover != nil {
		verified.handover, verified.err = proof.VerifyHandover(custody, command.Handover)
	} else if command.Retire != nil {
		verified.retirement, verified.err = proof.VerifyRetirementRequest(custody, command.Retire)
	}
	return verified
}

// HandleCommand is VerifyCommand followed by HandleVerifiedCommand.
func (r *Replica) HandleCommand(now time.Duration, id uint64, command protocol.Command) {
	r.HandleVerifiedCommand(now, id, r.VerifyCommand(command))
}

// HandleVerifiedCommand runs an administrator's command.
func (r *Replica) HandleVerifiedCommand(now time.Duration, id uint64, command VerifiedCommand) {
	r.now = now
	err := r.dispatchCommand(&command)
	r.runWhenDurable(func() {
		r.output.CommandResults = append(r.output.CommandResults, CommandResult{ID: id, Err: err})
	})
}

func (r *Replica) dispatchCommand(command *VerifiedCommand) error {
	key := r.findKey(command.Key)
	switch {
	case key == nil:
		return fmt.Errorf("unknown key %v", command.Key)
	case command.ConfirmMoved != nil:
		return r.apply(key, safety.MoveConfirmed{Members: command.ConfirmMoved.Members, Scope: command.Scope})
	}
	return key.policy.runCommand(key, command)
}

func (r nativePolicy) runCommand(key *keyState, command *VerifiedCommand) error {
	switch {
	case command.Initialize != nil:
		return r.initializeKey(key, command.Initialize)
	case command.Report != nil:
		key.relayedReport = command.Report
		return r.followRelayedClaims(key, command.Report.GenesisHash, command.Report.Claims)
	case command.SignClaim != nil:
		return r.apply(key, safety.MigrationOrdered{
			Claim: command.SignClaim, Height: key.getHeight(), CarriedDigest: command.CarriedDigest,
		})
	case command.StorePending != nil:
		key.chain.StoreChallenge(protocol.AttesterRecord{Pending: command.StorePending})
		r.saveAttesterState(key.chain)
		return nil
	case command.SubmitClaim != nil:
		return r.apply(key, safety.MigrationSigned{Claim: command.SubmitClaim})
	case command.TakeOver:
		return r.apply(key, safety.TakeOverOrdered{Scope: command.Scope})
	case command.ConfirmLaunch != nil:
		return r.apply(key, safety.LaunchConfirmed{ConfirmLaunch: command.ConfirmLaunch, Height: key.getShownHeight()})
	case command.Handover != nil:
		if err := r.followRelayedClaims(key, command.Handover.GenesisHash, command.Handover.Claims); err != nil {
			return err
		}
	}
	return r.runHandoverCommand(key, command)
}

// followRelayedClaims takes what an administrator has read from another cluster, for a replica that has no node.
func (r nativePolicy) followRelayedClaims(key *keyState, genesisHash chain.Hash, claims chain.ClaimEntry) error {
	for _, claim := range []*chain.Claim{claims.Previous, claims.Latest} {
		if claim != nil && (claim.Validator != key.PublicKey || claim.Validate() != nil) {
			return fmt.Errorf("claim %d is malformed or not for key %v", claim.Sequence, key.PublicKey)
		}
	}
	return r.apply(key, safety.ClaimsRelayed{GenesisHash: genesisHash, Claims: claims})
}

// runHandoverCommand runs the two commands that carry their own proofs, so that a node may relay them.
func (r *Replica) runHandoverCommand(key *keyState, command *VerifiedCommand) error {
	switch {
	case command.err != nil:
		return command.err
	case command.handover != nil:
		return r.apply(key, safety.HandoverReceived{Handover: command.handover})
	case command.retirement != nil:
		_, isHalted := key.getReport()
		return r.apply(key, safety.RetirementRequested{
			Request: command.retirement, Height: key.getHeight(), IsHalted: isHalted,
			Certificates: key.listHandoverCertificates(),
		})
	}
	return errors.New("command has no operation")
}

// listHandoverCertificates returns those that justify the key's round and lock at its height.
func (k *keyState) listHandoverCertificates() []protocol.Certificate {
	state, height := k.GetProtectionState(), k.getHeight()
	return slices.DeleteFunc(k.chain.listCertificates(), func(certificate protocol.Certificate) bool {
		isNeeded := certificate.Kind == protocol.KindPolka && state.Lock.Height >= height ||
			certificate.Kind == protocol.KindRound && state.HighWaterMark.Height >= height && state.HighWaterMark.Round > 0
		return !isNeeded || len(certificate.Encoded) > maxHandoverCertificateBytes
	})
}
