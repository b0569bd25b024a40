package server

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/haltsafe/haltsafe/internal/signer/control"
	"github.com/haltsafe/haltsafe/internal/signer/pki"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/transport"
)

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
			return newKindError(frames[0], pki.RoleAdmin)
		}
		if received || len(frames) > 1 {
			return errors.New("an administrator's connection carries one request")
		}
		received = true
		var request control.Request
		if err := json.Unmarshal(frames[0].Payload, &request); err != nil {
			return fmt.Errorf("decode request: %w", err)
		}
		work.Go(func() {
			var response control.Response
			if err := s.handleRequest(ctx, request, &response); err != nil {
				response.Error = err.Error()
			}
			connection.Send(transport.KindAdmin, protocol.EncodeJSON(response))
		})
		return nil
	})
}

func (s *server) handleRequest(ctx context.Context, request control.Request, response *control.Response) error {
	if request.Update != nil {
		if err := s.mergeUpdate(*request.Update); err != nil {
			return err
		}
		update, err := s.home.NewUpdate(request.Update.MissingKeys)
		if err != nil {
			return err
		}
		response.Update = &update
	}
	if request.Credential != "" {
		if err := s.replaceCredential(request.Credential); err != nil {
			return err
		}
	}
	if request.InspectChain != "" {
		response.ChainReports = s.privval.InspectChain(ctx, request.InspectChain)
	}
	err := s.runCommands(ctx, request.Commands)
	if request.Status {
		response.Status = s.getStatus(request.StatusKeys)
	}
	return err
}

func (s *server) replaceCredential(text string) error {
	credential, err := pki.ParseCredential([]byte(text))
	if err != nil {
		return err
	}
	if current := s.home.GetCredential().Subject; credential.Subject.Role != current.Role ||
		credential.Subject.Name != current.Name {
		return fmt.Errorf("new certificate is for %v, expected the successor of %v", credential.Subject, current)
	}
	s.Logger.Info("replacing the TLS certificate", "serial", credential.Subject.Serial)
	return s.home.SetCredential(credential)
}

// runCommands submits all commands at once, so that they share a log write, and waits for their results.
func (s *server) runCommands(ctx context.Context, commands []protocol.Command) error {
	results := make(chan error, len(commands))
	s.applyChange(func(now time.Duration) {
		for _, command := range commands {
			s.lastID++
			s.commands[s.lastID] = results
			s.replica.HandleCommand(now, s.lastID, command)
		}
	})
	var errs []error
	for range commands {
		select {
		case err := <-results:
			errs = append(errs, err)
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return errors.Join(errs...)
}
