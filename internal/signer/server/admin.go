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
func (server *server) serveAdmin(ctx context.Context, connection *transport.Connection) error {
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
			if err := server.handleRequest(ctx, request, &response); err != nil {
				response.Error = err.Error()
			}
			connection.Send(transport.KindAdmin, protocol.EncodeJSON(response))
		})
		return nil
	})
}

func (server *server) handleRequest(ctx context.Context, request control.Request, response *control.Response) error {
	if request.Update != nil {
		if err := server.mergeUpdate(*request.Update); err != nil {
			return err
		}
		update, err := server.home.NewUpdate(request.Update.MissingKeys)
		if err != nil {
			return err
		}
		response.Update = &update
	}
	if request.Credential != "" {
		if err := server.replaceCredential(request.Credential); err != nil {
			return err
		}
	}
	err := server.runCommands(ctx, request.Commands)
	if request.Status {
		response.Status = server.getStatus(request.StatusKeys)
	}
	return err
}

func (server *server) replaceCredential(text string) error {
	credential, err := pki.ParseCredential([]byte(text))
	if err != nil {
		return err
	}
	if current := server.home.GetCredential().Subject; credential.Subject.Role != current.Role || credential.Subject.Name != current.Name {
		return fmt.Errorf("new certificate is for %v, expected the successor of %v", credential.Subject, current)
	}
	server.Logger.Info("replacing the TLS certificate", "serial", credential.Subject.Serial)
	return server.home.SetCredential(credential)
}

// runCommands submits all commands at once, so that they share a log write, and waits for their results.
func (server *server) runCommands(ctx context.Context, commands []protocol.Command) error {
	results := make(chan error, len(commands))
	server.applyChange(func(now time.Duration) {
		for _, command := range commands {
			server.lastID++
			server.commands[server.lastID] = results
			server.replica.HandleCommand(now, server.lastID, command)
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
