package replication

import (
	"errors"
	"fmt"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

// CommandResult answers HandleCommand. With a nil Err, the command's effect is durable.
type CommandResult struct {
	ID  uint64
	Err error
}

// HandleCommand runs an administrator's command.
func (replica *Replica) HandleCommand(now time.Duration, id uint64, command protocol.Command) {
	replica.now = now
	err := replica.runCommand(command)
	replica.runWhenDurable(func() {
		replica.output.CommandResults = append(replica.output.CommandResults, CommandResult{ID: id, Err: err})
	})
}

func (replica *Replica) runCommand(command protocol.Command) error {
	key := replica.findKey(command.Key)
	switch {
	case key == nil:
		return fmt.Errorf("unknown key %v", command.Key)
	case key.Stock:
		return replica.runStockCommand(key, command)
	case command.Initialize != nil:
		return replica.initializeKey(key, command.Initialize)
	case command.Report != nil:
		key.relayedReport = command.Report
		return replica.observeClaims(key, command.Report.Claims)
	case command.SignClaim != nil:
		return replica.signMigrationClaim(key, command.SignClaim)
	case command.SubmitClaim != nil:
		return replica.storeMigrationClaim(key, command.SubmitClaim)
	case command.Retire != nil:
		return replica.retireForMigration(key, command.Retire)
	case command.Handover != nil:
		return replica.receiveHandover(key, command.Handover)
	case command.TakeOver:
		key.takeOver, key.machines = !key.latest.isMember, protocol.Machines{}
		replica.bindMachine(key)
		replica.saveKey(key)
		return nil
	}
	return errors.New("command has no operation")
}

// mergeImport raises the key's record to the history that command carries.
func (replica *Replica) mergeImport(key *keyState, command *protocol.Initialize) error {
	if len(command.Members) != replica.config.Count {
		return fmt.Errorf("command lists %d members, expected %d", len(command.Members), replica.config.Count)
	}
	if err := validateImport(command); err != nil {
		return err
	}
	if history := command.History; history != nil {
		if command.LastIssued != nil && history.Mark.Compare(key.Mark) > 0 {
			key.Accept(*command.LastIssued).Issued = true
		}
		key.Merge(*history)
		key.chain.raiseTop(key.Mark.Height, key.Mark.Round)
	}
	replica.saveKey(key)
	return nil
}

// initializeKey records the origin of a key. For a key with a known past it only merges the history.
func (replica *Replica) initializeKey(key *keyState, command *protocol.Initialize) error {
	// A replayed command names processes that no longer run.
	if err := replica.mergeImport(key, command); err != nil || key.initialized || !replica.isListedProcess(command.Members) {
		return err
	}
	key.initialized, key.retiredBelow = true, 0
	key.restored, key.imported = false, !command.Generated
	replica.noteLogProcess(key)
	if !key.imported && key.latest.claim == nil {
		replica.enterListedGroup(key, key.latest, command.Members, true, "generated")
		replica.sendJoins(key)
	}
	return nil
}

func validateImport(command *protocol.Initialize) error {
	history, last := command.History, command.LastIssued
	if history != nil {
		if _, err := chain.PositionFromProto(history.Mark.ToProto()); err != nil {
			return fmt.Errorf("imported mark: %w", err)
		}
		if err := history.Lock.Block.Validate(); err != nil {
			return fmt.Errorf("imported lock: %w", err)
		}
	}
	if last == nil {
		return nil
	}
	if history == nil || last.Position != history.Mark {
		return fmt.Errorf("last issued message %v is not at the imported mark", last.Message)
	}
	return last.Validate()
}

// retireClaim stops signing under the claim of last, and every earlier one.
func (replica *Replica) retireClaim(key *keyState, last *group) {
	if key.isRetired(last) {
		return
	}
	key.retiredBelow = last.getSequence() + 1
	for _, group := range key.getGroups() {
		if key.isRetired(group) {
			replica.leaveGroup(key, group, "the key was retired")
		}
	}
	replica.saveKey(key)
	replica.emitEvent(key, EventKeyReleased, "retired")
}
