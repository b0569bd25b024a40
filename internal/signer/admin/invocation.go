package admin

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"
	"time"

	"github.com/haltsafe/haltsafe/internal/configfile"
	"github.com/haltsafe/haltsafe/internal/signer/control"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/transport"
)

// The files with this prefix lie beside the registry, so a backup that has a change also has its command.
const unrecordedDirectory, unrecordedPrefix = "config", "unrecorded-command-"

// unrecordedCommand has changed this home's registry, and no replica has received that registry since. Whichever
// process delivers the change reports the command first, so that the audit record has every command with an effect.
type unrecordedCommand struct {
	Invocation control.Invocation `json:"invocation"`
	Outcome    *control.Outcome   `json:"outcome,omitempty"`
	// IsOffline means that the stopped homes of the replicas have the change.
	IsOffline bool `json:"offline,omitempty"`
}

func (a *Admin) getUnrecordedPath(invocation control.Invocation) string {
	return a.home.Join(unrecordedDirectory + "/" + unrecordedPrefix + invocation.ID)
}

// storeInvocation precedes each change of this home's registry by a command.
func (a *Admin) storeInvocation(command unrecordedCommand) error {
	if command.Invocation = a.options.Invocation; command.Invocation.CommandLine == "" {
		return nil
	}
	return configfile.WriteServiceFile(a.getUnrecordedPath(command.Invocation), protocol.EncodeJSON(command), 0o600)
}

func (a *Admin) listUnrecordedCommands() (commands []unrecordedCommand, err error) {
	files, err := os.ReadDir(a.home.Join(unrecordedDirectory))
	for _, file := range files {
		if !strings.HasPrefix(file.Name(), unrecordedPrefix) {
			continue
		}
		var command unrecordedCommand
		readErr := configfile.ReadJSON(a.home.Join(unrecordedDirectory+"/"+file.Name()), &command)
		if readErr == nil {
			commands = append(commands, command)
		} else if !errors.Is(readErr, fs.ErrNotExist) {
			err = errors.Join(err, readErr)
		}
	}
	return commands, err
}

// reportUnrecordedCommands precedes each request with this home's registry. The caller passes the result to
// deleteUnrecordedCommands once the replica has accepted that.
func (a *Admin) reportUnrecordedCommands(
	ctx context.Context, endpoint transport.Endpoint,
) ([]unrecordedCommand, error) {
	commands, err := a.listUnrecordedCommands()
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errLocalHome, err)
	}
	for _, command := range commands {
		if command.Invocation == a.options.Invocation {
			continue
		}
		_, err := a.callEndpoint(ctx, endpoint, control.Request{Invocation: command.Invocation})
		if err == nil && command.Outcome != nil {
			_, err = a.callEndpoint(ctx, endpoint, control.Request{Invocation: command.Invocation, Outcome: command.Outcome})
		}
		if err != nil {
			return nil, err
		}
	}
	return commands, nil
}

func (a *Admin) deleteUnrecordedCommands(commands []unrecordedCommand) {
	for _, command := range commands {
		_ = os.Remove(a.getUnrecordedPath(command.Invocation)) // A file that stays only repeats its entries.
	}
}

// checkNothingIsUndelivered fails if a request with this home's registry could change the cluster.
func (a *Admin) checkNothingIsUndelivered() error {
	commands, err := a.listUnrecordedCommands()
	for _, command := range commands {
		if !command.IsOffline {
			return fmt.Errorf("%s holds a change of `%.200s` that no replica has received: `haltsafe signer status` delivers it",
				a.home.Path, command.Invocation.CommandLine)
		}
	}
	return err
}

// RecordOutcome adds the result of Options.Invocation to the journals. A replica that does not answer within
// outcomeTimeout lists the command only as started.
func (a *Admin) RecordOutcome(ctx context.Context, commandErr error) {
	const outcomeTimeout = 2 * time.Second
	if a.options.Invocation.CommandLine == "" {
		return
	}
	var outcome control.Outcome
	if commandErr != nil {
		outcome.Error = commandErr.Error()
	}
	// An interrupted command has an outcome too.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), outcomeTimeout)
	defer cancel()
	all := a.callEach(func(index int) (control.Response, error) {
		return a.callReplica(ctx, index, control.Request{Outcome: &outcome})
	})
	var command unrecordedCommand
	if all.countReachable() == 0 && configfile.ReadJSON(a.getUnrecordedPath(a.options.Invocation), &command) == nil {
		command.Outcome = &outcome
		_ = a.storeInvocation(command) // The command is then listed only as started.
	}
}
