package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/haltsafe/haltsafe/internal/signer/control"
	"github.com/haltsafe/haltsafe/internal/signer/home"
	"github.com/haltsafe/haltsafe/internal/signer/journal"
	"github.com/haltsafe/haltsafe/internal/signer/pki"
	"github.com/haltsafe/haltsafe/internal/signer/registry"
)

const (
	// journalFlushInterval bounds what a crash removes from the journal, and a power loss from the audit record.
	journalFlushInterval = 5 * time.Second
	// auditTailDelay bounds what a crash removes from the audit record. It lets the replies of one step go first.
	auditTailDelay = 10 * time.Millisecond
)

// openJournal needs s.restoreEvidence.
func (s *server) openJournal() {
	subject := s.home.GetCredential().Subject
	config := journal.Config{
		Replica: subject.Name, MaxSize: s.settings.JournalMiB << 20, IsRestored: s.restoreEvidence != "",
		Directory: s.home.Join(home.JournalDirectory), CopyDirectory: s.home.Join(home.JournalCopyDirectory),
	}
	// A replacement revokes the certificate of the former home.
	for _, credential := range s.configured.Credentials {
		if credential.Revoked && credential.Role == subject.Role && credential.Name == subject.Name {
			config.HasFormerHome = true
		}
	}
	s.journal = journal.Open(config, s.Now())
	config.Directory, config.CopyDirectory = s.home.Join(home.AuditDirectory), s.home.Join(home.AuditCopyDirectory)
	config.MaxSize, config.IsAudit = s.settings.AuditMiB<<20, true
	s.audit = journal.Open(config, s.Now())
	s.journalCopiers = s.newJournalCopiers()
}

// closeJournal also delivers the last entries if ctx has ended. After a restart, the next incarnation does. The
// nodes' connections must be closed, so that no later reply reaches one.
func (s *server) closeJournal(ctx context.Context) {
	s.replyMutex.Lock()
	err := errors.Join(s.journal.Close(), s.audit.Close())
	s.replyMutex.Unlock()
	s.reportJournalResult(err)
	if ctx.Err() != nil {
		s.deliverLastEntries(ctx)
	}
}

// flushQueue lets any number of requests wait for the one goroutine that flushes.
type flushQueue struct {
	requested chan struct{}
	// nextEnded is closed at the end of the next flush that begins.
	nextEnded atomic.Pointer[chan struct{}]
}

func newFlushQueue() *flushQueue {
	queue := &flushQueue{requested: make(chan struct{}, 1)}
	queue.nextEnded.Store(new(make(chan struct{})))
	return queue
}

func (q *flushQueue) runFlush(flush func()) {
	defer close(*q.nextEnded.Swap(new(make(chan struct{}))))
	flush()
}

// waitForFlush does not wait for a stalled flush, because no request depends on the journal.
func (q *flushQueue) waitForFlush(ctx context.Context) (isComplete bool) {
	ended := *q.nextEnded.Load()
	select {
	case q.requested <- struct{}{}:
	default:
	}
	select {
	case <-ended:
		return true
	case <-ctx.Done():
	case <-time.After(control.StalledWriteThreshold):
	}
	return false
}

func (s *server) runJournalWriter(ctx context.Context) {
	ticker := time.NewTicker(journalFlushInterval)
	defer ticker.Stop()
	var tailTimeout <-chan time.Time
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.audit.GetTailSignal():
			tailTimeout = time.After(auditTailDelay)
			continue
		case <-tailTimeout:
			_ = s.audit.WriteTail() // The next flush has the same signatures, and reports a failure of the disk.
			continue
		case <-s.flushes.requested:
		case <-ticker.C:
			for id, key := range *s.keys.Load() {
				if key.Stock {
					s.recordListedMisses(id)
				}
			}
		}
		s.flushes.runFlush(s.flushJournal)
	}
}

func (s *server) flushJournal() {
	s.reportJournalResult(errors.Join(s.journal.Flush(), s.audit.Flush()))
	for _, copier := range s.journalCopiers {
		copier.scheduleCopy()
	}
}

// reportJournalResult only reports a failure, because signing does not depend on the journal.
func (s *server) reportJournalResult(err error) {
	s.journalResult.store(err)
	if err != nil {
		s.Logger.Error("cannot write the journal", "error", err)
		// This entry also makes the next flush try again.
		s.recordStateChange(0, "could not write the journal: %v", err)
	}
}

func (s *server) searchJournal(ctx context.Context, query journal.Query, response *control.Response) error {
	cluster := s.configured.Cluster
	index, err := cluster.FindMember(cmp.Or(query.Replica, cluster.Members[s.index].Name))
	if err != nil {
		return err
	}
	var stalledGaps []journal.Gap
	if index == s.index && !s.flushes.waitForFlush(ctx) {
		gap := journal.Gap{Since: s.journal.GetFlushedTime(), Cause: journal.GapWriteFailure}
		if _, isRelevant := gap.Intersect(query.Since, query.Until); isRelevant {
			stalledGaps = append(stalledGaps, gap)
		}
	}
	entries, coverage, err := s.journal.SearchEntries(ctx, query)
	if err != nil {
		return err
	}
	for index, entry := range entries {
		// An earlier release stored the password of a URL without a scheme.
		if entry.Kind == journal.KindCommand {
			entries[index].Detail = redactPasswords(entry.Detail)
		}
	}
	coverage.Gaps = append(coverage.Gaps, stalledGaps...)
	response.Journal, response.JournalCoverage = entries, &coverage
	return nil
}

// readAudit flushes before it lists this replica's own segments, so that an export has all that preceded it.
func (s *server) readAudit(ctx context.Context, read journal.Read, response *control.Response) error {
	index, err := s.configured.Cluster.FindMember(read.Replica)
	if err != nil {
		return err
	}
	isStalled := index == s.index && read.Name == "" && !s.flushes.waitForFlush(ctx)
	result, err := s.audit.ReadSegments(read)
	if isStalled {
		result.Gaps = append(result.Gaps, journal.Gap{Since: s.audit.GetFlushedTime(), Cause: journal.GapWriteFailure})
	}
	response.Audit = &result
	return err
}

func redactPasswords(text string) string {
	return strings.Join(registry.RedactArguments(strings.Fields(text)), " ")
}

// recordedInvocation identifies one of the two entries of a command.
type recordedInvocation struct {
	control.Invocation
	hasOutcome bool
}

// recordInvocation makes a command durable in the journal before its first request takes effect. outcome is nil in
// all requests but the last.
func (s *server) recordInvocation(
	ctx context.Context, sender pki.Subject, invocation control.Invocation, outcome *control.Outcome,
) {
	const maxRecentEntryCount = 32
	// A home that cannot delete its unrecorded commands repeats both of their entries.
	entry := recordedInvocation{invocation, outcome != nil}
	s.mutex.Lock()
	isNew := invocation.CommandLine != "" && !slices.Contains(s.invocations, entry)
	if isNew {
		s.invocations = append(s.invocations[max(0, len(s.invocations)-maxRecentEntryCount):], entry)
	}
	s.mutex.Unlock()
	if !isNew {
		return
	}
	event := journal.Event{Kind: journal.KindCommand, Invocation: invocation.ID, Administrator: sender.Name}
	text := invocation.CommandLine
	if outcome != nil {
		event.Outcome = journal.OutcomeSucceeded
		if outcome.Error != "" {
			event.Outcome, text = journal.OutcomeFailed, text+": "+redactPasswords(outcome.Error)
		}
	}
	event.Detail = fmt.Sprintf("%v %s: %s", sender, cmp.Or(event.Outcome, "started"), text)
	s.addJournalEntry(0, event)
	s.audit.AddEntry(journal.Entry{Time: s.Now(), Event: event})
	s.flushes.waitForFlush(ctx)
}
