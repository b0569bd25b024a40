package session

import (
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/session/base"
)

// maxKnownVotes is the number of votes that a replica retains per key.
const maxKnownVotes = 32

// recordReader collects the key's record from the replicas. The signer is the node's write-ahead log.
type recordReader struct {
	*base.Context
	// hasReply is false until a replica has answered a read, and isStale says that a status or a vote has arrived.
	hasReply, isStale bool
	// isForced reports the next record even if it equals the last.
	isForced bool
	issued   []chain.SignedMessage
	signed   []chain.Position
	// last is the latest record reported, and lastRanks are those of the certificates that were stored then.
	last          *protocol.Record
	lastRanks     protocol.Ranks
	nextPoll      time.Duration
	skippedWindow protocol.Window
}

func (r *recordReader) newRead(id uint64) *protocol.Read {
	read := &protocol.Read{
		ID: id, Votes: true, KnownVotes: slices.Clone(r.signed), KnownRanks: r.Certificates.GetRanks(),
	}
	for _, issued := range r.issued {
		read.KnownVotes = append(read.KnownVotes, issued.Position)
	}
	// A replica retains the issued votes of two heights. Older positions would be most of a read, which a halt repeats.
	var lastHeight int64
	for _, position := range read.KnownVotes {
		lastHeight = max(lastHeight, position.Height)
	}
	read.KnownVotes = slices.DeleteFunc(read.KnownVotes, func(known chain.Position) bool {
		return known.Height < lastHeight-1
	})
	return read
}

// noteSigned keeps a signature that the node has received as a result out of later reads.
func (r *recordReader) noteSigned(position chain.Position) {
	r.signed = base.AppendBounded(r.signed, position, maxKnownVotes)
}

func (r *recordReader) addIssued(signed chain.SignedMessage) {
	index, found := slices.BinarySearchFunc(r.issued, signed.Position, chain.SignedMessage.Compare)
	if !found {
		r.issued = slices.Insert(slices.Clone(r.issued), index, signed)
		r.issued = r.issued[max(0, len(r.issued)-maxKnownVotes):]
		r.isStale = true
	}
}

// startHeight reports the record again when a node that was behind reaches the heights in it.
func (r *recordReader) startHeight() {
	if r.last == nil {
		return
	}
	height := max(r.last.HighWaterMark.Height, r.last.FencedRounds.Height+1)
	for _, rank := range r.Certificates.GetRanks() {
		height = max(height, rank.Height)
	}
	r.isForced = r.isForced || height >= r.GetHeight()
}

// requestRecord has the next synchronization read every replica.
func (r *recordReader) requestRecord() {
	for _, endpoint := range r.Endpoints {
		if endpoint.ReadID == 0 {
			endpoint.ReadID = r.NewID()
			endpoint.PreviousReadTime = new(endpoint.ReadTime)
			endpoint.ReadTime = r.Now
			endpoint.NextRead = base.Backoff{}
		}
	}
}

func (r *recordReader) advanceRecord(skippedWindow protocol.Window) {
	if skippedWindow != r.skippedWindow {
		r.skippedWindow, r.isStale = skippedWindow, true
	}
	// The key's other node may have died with the only copy of a certificate outside the signer.
	if r.IsHalted() && r.TryPoll(&r.nextPoll, base.HaltedPollInterval+r.OverloadDelay) {
		r.requestRecord()
	}
	ranks := r.Certificates.GetRanks()
	if !r.hasReply || !r.isStale && !r.isForced && ranks == r.lastRanks {
		return
	}
	if record := r.buildRecord(); r.isForced || r.last == nil || !isSameRecord(r.last, record) {
		r.last = record
		r.Output.Record = record
	}
	r.isStale = false
	r.isForced = false
	r.lastRanks = ranks
}

func (r *recordReader) buildRecord() *protocol.Record {
	record := &protocol.Record{Issued: r.issued, RoundCertificate: r.Certificates.LoadVerified(protocol.KindRound)}
	record.SkippedWindow = r.skippedWindow
	for _, cluster := range r.Clusters {
		for _, endpoint := range cluster {
			history := endpoint.Status.ProtectionState
			if !isBinding(cluster, history.Lock) {
				history.Lock = protocol.Lock{}
			}
			record.ProtectionState = record.Merge(history)
		}
	}
	if commit := r.Certificates.LoadVerified(protocol.KindCommit); commit != nil {
		record.Commit = commit[0]
	}
	if polka := r.Certificates.LoadVerified(protocol.KindPolka); polka != nil {
		record.Polka = polka[0]
	}
	return record
}

// isBinding reports whether the node should adopt a replica's lock. A precommit that a majority has not accepted was
// never signed, and the node that adopted its lock would refuse prevotes that the signer allows.
func isBinding(cluster base.Cluster, lock protocol.Lock) bool {
	return !cluster.HasMajority(func(status *protocol.KeyStatus) bool { return lock.IsAbove(status.Lock) })
}

func isSameRecord(first, second *protocol.Record) bool {
	return first.ProtectionState == second.ProtectionState && first.SkippedWindow == second.SkippedWindow &&
		first.Commit == second.Commit && first.Polka == second.Polka &&
		slices.Equal(first.Issued, second.Issued) &&
		slices.Equal(first.RoundCertificate, second.RoundCertificate)
}
