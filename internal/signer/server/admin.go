package server

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/haltsafe/haltsafe/internal/signer/control"
	"github.com/haltsafe/haltsafe/internal/signer/home"
	"github.com/haltsafe/haltsafe/internal/signer/pki"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/replication"
	"github.com/haltsafe/haltsafe/internal/signer/transport"
)

// errReleasedCommandLine answers every request of a command that may change something. That command line moves a key
// without its former pins, and discards the block that a stock chain must have. It begins only with a majority.
var errReleasedCommandLine = errors.New("the command line of 0.4.0 may only read from a replica of 0.5.0: upgrade it")

// serveAdmin answers the one request of a connection. The work has its own goroutine, so that
// heartbeats continue while it waits for the disk.
func (s *server) serveAdmin(ctx context.Context, connection *transport.Connection) error {
	var work sync.WaitGroup
	defer work.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	received := false
	return connection.Serve(ctx, func(frames []transport.Frame) error {
		if frames[0].Kind != transport.KindAdmin {
			return transport.NewKindError(frames[0], connection.Remote.Role)
		}
		if received || len(frames) > 1 {
			return errors.New("an administrator's connection carries one request")
		}
		received = true
		var request control.Request
		if err := json.Unmarshal(frames[0].Payload, &request); err != nil {
			return fmt.Errorf("decode request: %w", err)
		}
		if request.Invocation.ID != "" && connection.IsPreviousRelease() {
			connection.Refuse(errReleasedCommandLine)
			return nil
		}
		work.Go(func() {
			connection.Send(transport.KindAdmin, protocol.EncodeJSON(s.answerRequest(ctx, connection, request)))
		})
		return nil
	})
}

// answerRequest returns the response in the form that the connection carries.
func (s *server) answerRequest(
	ctx context.Context, connection *transport.Connection, request control.Request,
) (response control.Response) {
	isDelta := request.Update != nil && request.Update.IsDelta()
	if isDelta {
		whole, err := request.Update.ExpandDelta(s.home.GetRegistry())
		// The digest would tell an observer whether it has guessed a password of the registry.
		if err != nil || connection.Remote.Role == pki.RoleObserver {
			return control.Response{Update: &home.Update{NeedsRegistry: true}}
		}
		request.Update = &whole
	}
	if err := s.handleRequest(ctx, connection.Remote, request, &response); err != nil {
		response.Error = err.Error()
	}
	if response.Update != nil && isDelta {
		response.Update = new(response.Update.NewDelta(request.Update.Registry))
	}
	if response.Update != nil {
		response.Update = new(response.Update.OmitSignedRegistry())
	}
	if status := response.Status; status != nil {
		response.KeyStatuses, status.Keys = protocol.NewStatusList(status.Keys), nil
	}
	return response
}

func (s *server) handleRequest(
	ctx context.Context, sender pki.Subject, request control.Request, response *control.Response,
) error {
	// A key holder stands in for a lost admin home. It has the keys already, so it gains nothing by that.
	if s.home.GetRegistry().MayHoldKeys(sender) {
		s.recordInvocation(ctx, sender, request.Invocation, request.Outcome)
	} else if request.Lock || request.Credential != "" || len(request.Commands) > 0 || request.InspectChain != "" {
		return fmt.Errorf("%v may only read", sender)
	}
	if request.Lock {
		response.LockHolder = s.acquireLock(ctx, fmt.Sprintf("%s: %s", sender.Name, request.Invocation.CommandLine))
	}
	err := s.applyRequest(ctx, sender, request, response)
	if request.Status {
		response.Status = s.getStatus(request.StatusKeys)
		for index, isAlive := range response.Status.PeersAlive {
			if isAlive {
				response.Status.PeerStates[index] = s.getPeerState(index, request.Update)
			}
		}
	}
	if err == nil && request.Journal != nil {
		err = s.searchJournal(ctx, *request.Journal, response)
	}
	if err == nil && request.Audit != nil {
		err = s.readAudit(ctx, *request.Audit, response)
	}
	if err == nil && request.JournalExchange != nil {
		err = s.serveExchange(sender, *request.JournalExchange, response)
	}
	return err
}

// acquireLock gives holder the lock until ctx ends, or returns the other holder that has it.
func (s *server) acquireLock(ctx context.Context, holder string) (otherHolder string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.lockHolder != "" {
		return s.lockHolder
	}
	s.lockHolder = holder
	context.AfterFunc(ctx, func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.lockHolder = ""
	})
	return ""
}

func (s *server) applyRequest(
	ctx context.Context, sender pki.Subject, request control.Request, response *control.Response,
) error {
	if request.Update != nil {
		received := s.home.RestrictUpdate(*request.Update, sender)
		heldErr := s.holdAdminUpdate(sender, received)
		if heldErr == nil {
			if err := s.receiveUpdate(ctx, received); err != nil {
				return err
			}
		}
		update, err := s.home.NewUpdate(received.MissingKeys)
		if err != nil {
			return err
		}
		if sender.Role == pki.RoleObserver {
			update = home.Update{Registry: update.Registry.RedactPasswords()}
		}
		if response.Update = &update; heldErr != nil {
			return heldErr
		}
	}
	if request.Credential != "" {
		if err := s.replaceCredential(request.Credential); err != nil {
			return err
		}
	}
	if request.InspectChain != "" {
		response.ChainReports = s.privval.InspectChain(ctx, request.InspectChain, request.InspectRoot)
	}
	return s.runCommands(ctx, request.Commands)
}

func (s *server) replaceCredential(text string) error {
	credential, err := pki.ParseCredential([]byte(text))
	if err != nil {
		return err
	}
	if err := s.home.GetCredential().CheckSuccessor(credential); err != nil {
		return err
	}
	s.Logger.Info("replacing the TLS certificate", "serial", credential.Subject.Serial)
	return s.home.SetCredential(credential)
}

// runCommands submits all commands at once, so that they share a log write, and waits for their results.
func (s *server) runCommands(ctx context.Context, commands []protocol.Command) error {
	results := make(chan error, len(commands))
	verifiedCommands := make([]replication.VerifiedCommand, len(commands))
	for index, command := range commands {
		verifiedCommands[index] = s.replica.VerifyCommand(command)
	}
	s.applyChange(func(now time.Duration) {
		for _, command := range verifiedCommands {
			s.lastID++
			s.commands[s.lastID] = results
			s.replica.HandleVerifiedCommand(now, s.lastID, command)
		}
	})
	var errs []error
	for range commands {
		result, err := waitForDisk(ctx, results, s.log.getPendingWrite)
		if err != nil {
			return err
		}
		errs = append(errs, result)
	}
	return errors.Join(errs...)
}
