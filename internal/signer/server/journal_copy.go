package server

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/haltsafe/haltsafe/internal/platform"
	"github.com/haltsafe/haltsafe/internal/signer/control"
	"github.com/haltsafe/haltsafe/internal/signer/journal"
	"github.com/haltsafe/haltsafe/internal/signer/pki"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/transport"
)

const (
	// finalCopyTimeout is how long a replica that stops tries to deliver its last entries.
	finalCopyTimeout = time.Second
	// copyPauseFactor is the pause after an exchange of a backlog, in multiples of its duration. Votes share the link.
	copyPauseFactor = 4
)

var errExchangeAnswered = errors.New("the peer has answered")

// journalCopier keeps the journal, or the audit record, equal with that of one peer. It has connections of its own,
// so that no vote waits behind a chunk or for its write.
type journalCopier struct {
	server    *server
	journal   *journal.Journal
	peerIndex int
	scheduled chan struct{}
	// received is the peer's latest message, and zero after a failure.
	received journal.Exchange
}

func (s *server) newJournalCopiers() (copiers []*journalCopier) {
	for index := range s.configured.Cluster.Members {
		if index != s.index {
			for _, copied := range []*journal.Journal{s.journal, s.audit} {
				copiers = append(copiers,
					&journalCopier{server: s, journal: copied, peerIndex: index, scheduled: make(chan struct{}, 1)})
			}
		}
	}
	return copiers
}

func (s *server) listReplicaNames() (names []string) {
	for _, member := range s.configured.Cluster.Members {
		names = append(names, member.Name)
	}
	return names
}

// answerExchange stores the chunks of received, and returns the next message for its sender.
func (s *server) answerExchange(received journal.Exchange) (journal.Exchange, error) {
	copied := s.journal
	if received.IsAudit {
		copied = s.audit
	}
	if err := copied.StoreChunks(s.listReplicaNames(), received.Chunks); err != nil {
		return journal.Exchange{}, err
	}
	return copied.NewExchange(s.listReplicaNames(), received)
}

func (s *server) serveExchange(sender pki.Subject, received journal.Exchange, response *control.Response) error {
	if sender.Role != pki.RoleReplica {
		return fmt.Errorf("%v may not copy journal segments, expected a replica", sender)
	}
	answer, err := s.answerExchange(received)
	response.JournalExchange = &answer
	return err
}

// deliverLastEntries runs after the copiers have stopped. A search reports what it fails to deliver as a gap.
func (s *server) deliverLastEntries(ctx context.Context) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), finalCopyTimeout)
	defer cancel()
	var copies sync.WaitGroup
	for _, copier := range s.journalCopiers {
		copies.Go(func() { _ = copier.copySegments(ctx, 0) })
	}
	copies.Wait()
}

func (c *journalCopier) scheduleCopy() {
	select {
	case c.scheduled <- struct{}{}:
	default:
	}
}

func (c *journalCopier) run(ctx context.Context) {
	for hasFailed := false; ; {
		select {
		case <-ctx.Done():
			return
		case <-c.scheduled:
		}
		err := c.copySegments(ctx, copyPauseFactor)
		if err != nil && !hasFailed && ctx.Err() == nil {
			c.server.Logger.Warn("cannot copy the journal", "peer", c.server.listReplicaNames()[c.peerIndex], "error", err)
		}
		hasFailed = err != nil
	}
}

// copySegments exchanges chunks until neither replica lacks any.
func (c *journalCopier) copySegments(ctx context.Context, pauseFactor int) error {
	request, err := c.journal.NewExchange(c.server.listReplicaNames(), c.received)
	for err == nil {
		startTime := time.Now()
		if c.received, err = c.sendExchange(ctx, request); err != nil {
			break
		}
		request, err = c.server.answerExchange(c.received)
		pause := min(time.Duration(pauseFactor)*time.Since(startTime), journalFlushInterval)
		if len(request.Chunks)+len(c.received.Chunks) == 0 || !platform.Sleep(ctx, pause) {
			break
		}
	}
	return err
}

// sendExchange waits for as long as the peer sends heartbeats, so a peer with a hung disk holds only one request.
func (c *journalCopier) sendExchange(ctx context.Context, request journal.Exchange) (journal.Exchange, error) {
	replicaHome := c.server.home
	endpoint := replicaHome.GetRegistry().Cluster.Members[c.peerIndex].Endpoint
	connection, err := transport.Administration.Dial(ctx, c.server.Network, replicaHome.GetCredential(), endpoint)
	if err != nil {
		return journal.Exchange{}, err
	}
	if err := replicaHome.CheckCertificate(connection.Remote); err != nil {
		connection.Close(err)
		return journal.Exchange{}, err
	}
	connection.Send(transport.KindAdmin, protocol.EncodeJSON(control.Request{JournalExchange: &request}))
	var response control.Response
	err = connection.Serve(ctx, func(frames []transport.Frame) error {
		if err := json.Unmarshal(frames[0].Payload, &response); err != nil {
			return fmt.Errorf("decode response: %w", err)
		}
		connection.Close(errExchangeAnswered)
		return nil
	})
	switch {
	case !errors.Is(err, errExchangeAnswered):
		return journal.Exchange{}, err
	case response.Error != "":
		return journal.Exchange{}, errors.New(response.Error)
	case response.JournalExchange == nil:
		return journal.Exchange{}, errors.New("the response has no journal exchange")
	}
	return *response.JournalExchange, nil
}
