package replication

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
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

// HandleCommand runs an administrator's command.
func (r *Replica) HandleCommand(now time.Duration, id uint64, command protocol.Command) {
	r.now = now
	err := r.runCommand(command)
	r.runWhenDurable(func() {
		r.output.CommandResults = append(r.output.CommandResults, CommandResult{ID: id, Err: err})
	})
}

func (r *Replica) runCommand(command protocol.Command) error {
	key := r.findKey(command.Key)
	switch {
	case key == nil:
		return fmt.Errorf("unknown key %v", command.Key)
	case command.ConfirmMoved != nil:
		return r.apply(key, safety.MoveConfirmed{Members: command.ConfirmMoved.Members})
	case key.Stock:
		return r.runStockCommand(key, command)
	case command.Initialize != nil:
		return r.apply(key, safety.Initialized{Initialize: command.Initialize})
	case command.Report != nil:
		key.relayedReport = command.Report
		return r.followRelayedClaims(key, command.Report.GenesisHash, command.Report.Claims)
	case command.SignClaim != nil:
		return r.apply(key, safety.MigrationOrdered{Claim: command.SignClaim, Height: key.getHeight()})
	case command.SubmitClaim != nil:
		return r.apply(key, safety.MigrationSigned{Claim: command.SubmitClaim})
	case command.TakeOver:
		return r.apply(key, safety.TakeOverOrdered{})
	case command.Handover != nil:
		if err := r.followRelayedClaims(key, command.Handover.GenesisHash, command.Handover.Claims); err != nil {
			return err
		}
	}
	return r.runHandoverCommand(key, &command)
}

// followRelayedClaims takes what an administrator has read from another cluster, for a replica that has no node.
func (r *Replica) followRelayedClaims(key *keyState, genesisHash chain.Hash, claims chain.ClaimEntry) error {
	for _, claim := range []*chain.Claim{claims.Previous, claims.Latest} {
		if claim != nil && (claim.Validator != key.PublicKey || claim.Validate() != nil) {
			return fmt.Errorf("claim %d is malformed or not for key %v", claim.Sequence, key.PublicKey)
		}
	}
	return r.apply(key, safety.ClaimsRelayed{GenesisHash: genesisHash, Claims: claims})
}

// runHandoverCommand runs the two commands that carry their own proofs, so that a node may relay them.
func (r *Replica) runHandoverCommand(key *keyState, command *protocol.Command) error {
	switch {
	case command.Handover != nil:
		return r.apply(key, safety.HandoverReceived{Handover: command.Handover})
	case command.Retire != nil:
		_, isHalted := key.getReport()
		return r.apply(key, safety.RetirementRequested{
			Retire: command.Retire, Height: key.getHeight(), IsHalted: isHalted, Certificates: key.listHandoverCertificates(),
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
