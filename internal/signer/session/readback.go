package session

import (
	"fmt"
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/safety"
)

// readBack collects the key's record from the replicas. The signer is the node's write-ahead log.
type readBack struct {
	// hasReply is false until a replica has answered a read, and isStale says that an input has changed.
	hasReply, isStale bool
	// isForced reports the next record even if it equals the last.
	isForced bool
	issued   []chain.SignedMessage
	signed   []chain.Position
	// stored has the highest certificates read. verified has those that have been checked, with their ranks.
	stored        [protocol.CertificateKindCount]protocol.Certificate
	verified      [protocol.CertificateKindCount]chain.Certificate
	verifiedRanks protocol.Ranks
	last          *protocol.Record
	nextPoll      time.Duration
}

func (readBack *readBack) newRead(id uint64) *protocol.Read {
	read := &protocol.Read{ID: id, Votes: true, KnownVotes: slices.Clone(readBack.signed)}
	for _, issued := range readBack.issued {
		read.KnownVotes = append(read.KnownVotes, issued.Position)
	}
	for kind, certificate := range readBack.stored {
		read.KnownRanks[kind] = certificate.Rank
	}
	return read
}

// noteSigned keeps a signature that the node has received as a result out of later reads.
func (readBack *readBack) noteSigned(position chain.Position) {
	readBack.signed = append(readBack.signed[max(0, len(readBack.signed)-safety.MaxEntries+1):], position)
}

func (readBack *readBack) addCertificates(certificates []protocol.Certificate) {
	for _, certificate := range certificates {
		if certificate.IsAbove(readBack.stored[certificate.Kind].Rank) {
			readBack.stored[certificate.Kind], readBack.isStale = certificate, true
		}
	}
}

func (readBack *readBack) addIssued(signed chain.SignedMessage) {
	index, found := slices.BinarySearchFunc(readBack.issued, signed.Position, func(issued chain.SignedMessage, position chain.Position) int {
		return issued.Compare(position)
	})
	if !found {
		readBack.issued = slices.Insert(slices.Clone(readBack.issued), index, signed)
		readBack.issued, readBack.isStale = readBack.issued[max(0, len(readBack.issued)-safety.MaxEntries):], true
	}
}

// handleNewHeight reports the record again when a node that was behind reaches the heights in it.
func (readBack *readBack) handleNewHeight(session *Session) {
	if readBack.last == nil {
		return
	}
	height := max(readBack.last.Mark.Height, readBack.last.Burn.Height+1)
	for _, certificate := range readBack.stored {
		height = max(height, certificate.Height)
	}
	if height >= session.getHeight() {
		readBack.isStale, readBack.isForced = true, true
	}
}

func (session *Session) requestReadBack() {
	for _, endpoint := range session.endpoints {
		if endpoint.readID == 0 {
			endpoint.readID, endpoint.nextRead = session.nextID(), 0
		}
	}
	session.synchronizeEndpoints()
}

func (session *Session) advanceReadBack() {
	readBack := &session.readBack
	// The key's other node may have died with the only copy of a certificate outside the signer.
	if session.isHalted() && session.isDue(&readBack.nextPoll, haltedPollInterval) {
		session.requestReadBack()
	}
	if !readBack.hasReply || !readBack.isStale {
		return
	}
	record := &protocol.Record{Issued: readBack.issued, RoundCertificate: session.getVerified(protocol.KindRound)}
	for _, endpoint := range session.endpoints {
		if endpoint.status != nil {
			record.History = record.Merge(endpoint.status.History)
		}
	}
	if commit := session.getVerified(protocol.KindCommit); commit != nil {
		record.Commit = commit[0]
	}
	if polka := session.getVerified(protocol.KindPolka); polka != nil {
		record.Polka = polka[0]
	}
	if readBack.isForced || readBack.last == nil || !isSameRecord(readBack.last, record) {
		readBack.last, session.output.Record = record, record
	}
	readBack.isStale, readBack.isForced = false, false
}

func isSameRecord(first, second *protocol.Record) bool {
	return first.History == second.History && first.Commit == second.Commit && first.Polka == second.Polka &&
		slices.Equal(first.Issued, second.Issued) && slices.Equal(first.RoundCertificate, second.RoundCertificate)
}

// getVerified returns the stored certificate of kind if it is valid and of use at the current height, or nil.
func (session *Session) getVerified(kind protocol.CertificateKind) chain.Certificate {
	readBack := &session.readBack
	stored := readBack.stored[kind]
	if session.getValidators(stored.Height) == nil || kind != protocol.KindCommit && stored.Height != session.getHeight() {
		return nil
	}
	if readBack.verifiedRanks[kind] != stored.Rank {
		votes, err := session.resolveCertificate(stored)
		if err != nil {
			votes = nil
			session.reportError(fmt.Errorf("stored certificate of kind %d at height %d, round %d: %w", kind, stored.Height, stored.Round, err))
		}
		readBack.verified[kind], readBack.verifiedRanks[kind] = votes, stored.Rank
	}
	return readBack.verified[kind]
}

// resolveCertificate prefers the node's own quorum of the same rank. A slow chain counts as halted, and
// would otherwise verify each of its quorums again when the signer hands it back.
func (session *Session) resolveCertificate(stored protocol.Certificate) (chain.Certificate, error) {
	polkaPosition := chain.Position{Height: stored.Height, Round: stored.Round, Step: chain.StepPrevote}
	switch commit, polka := session.view.LastCommit, session.view.Polka; {
	case stored.Kind == protocol.KindCommit && commit != nil && commit.Height == stored.Height:
		return chain.Certificate{commit}, nil
	case stored.Kind == protocol.KindPolka && polka != nil && polka.Position == polkaPosition && !polka.Block.IsNil():
		return chain.Certificate{polka}, nil
	}
	return session.verifyCertificate(stored)
}
