package p2p

import (
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/p2p/p2ppb"
)

// maxLearnedAddresses bounds the entries that do not come from the configuration.
const maxLearnedAddresses = 1024

type addressEntry struct {
	Candidate
	address string
	// record is the latest that the node has signed, or nil.
	record *p2ppb.AddressRecord
	// sequence is that of the record that supplied address, and endorserSequence likewise.
	sequence, endorserSequence int64
	// isConfigured entries are never evicted.
	isConfigured, isPersistent bool
	// isNeighbor entries stay connected until a failure.
	isNeighbor bool

	phase        dialPhase
	failureCount int
	// hasStalled is set if the node has last failed by silence on an open socket.
	hasStalled bool
	// timeoutCount is the number of consecutive handshakes that have timed out.
	timeoutCount int
	// attemptedAt is when the last dial began, and failingSince when the current run of failures did.
	attemptedAt, failingSince time.Time
}

func (e *addressEntry) hasRecord() bool { return e.endorserSequence != 0 }

func (e *addressEntry) isDormant(now time.Time) bool {
	return e.failureCount > 0 && now.Sub(e.failingSince) > dormancyThreshold
}

// addressBook holds the known addresses.
type addressBook struct {
	getValidators func() *chain.ValidatorSet

	mutex sync.Mutex
	// entries is in ascending ID. ranked is nil, or has the same entries as rankedBy orders them.
	entries, ranked []*addressEntry
	rankedBy        *chain.ValidatorSet
	// configured is in the order of the configuration.
	configured []*addressEntry
	// nextReplacementAt paces the dials beyond the best ranked entries.
	nextReplacementAt time.Time
	// lastReturnAt is when a failing address last worked again.
	lastReturnAt time.Time
	seedDialedAt time.Time
	// hasUnsavedRecords is set by each new record.
	hasUnsavedRecords bool
}

// rankEntries returns the entries in their order of preference as relays. It requires the mutex.
func (b *addressBook) rankEntries() []*addressEntry {
	if validators := b.getValidators(); b.ranked == nil || b.rankedBy != validators {
		b.ranked = RankCandidates(b.entries, validators, func(entry *addressEntry) Candidate { return entry.Candidate })
		b.rankedBy = validators
		// The rank of a seed is unknown until its record arrives, so those take their turns as configured.
		unranked := slices.DeleteFunc(slices.Clone(b.configured), (*addressEntry).hasRecord)
		for index, entry := range b.ranked {
			if entry.isConfigured && !entry.hasRecord() {
				b.ranked[index], unranked = unranked[0], unranked[1:]
			}
		}
	}
	return b.ranked
}

// countPreferred returns the entries whose last dial has not failed, and that rank before id. With
// includesUnranked, so does every seed whose record is unknown.
func (b *addressBook) countPreferred(id ID, includesUnranked bool) (count int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	isBefore := true
	for _, entry := range b.rankEntries() {
		isBefore = isBefore && entry.ID != id
		if entry.failureCount == 0 && (isBefore || includesUnranked && !entry.hasRecord()) {
			count++
		}
	}
	return count
}

// deleteEntries requires the mutex.
func (b *addressBook) deleteEntries(matches func(*addressEntry) bool) {
	if b.entries = slices.DeleteFunc(b.entries, matches); len(b.entries) != len(b.ranked) {
		b.ranked = nil
	}
}

func (b *addressBook) search(id ID) (int, bool) {
	return slices.BinarySearchFunc(b.entries, id, func(entry *addressEntry, id ID) int { return entry.ID.Compare(id) })
}

func (b *addressBook) getOrInsert(id ID) *addressEntry {
	index, found := b.search(id)
	if !found {
		b.entries, b.ranked = slices.Insert(b.entries, index, &addressEntry{Candidate: Candidate{ID: id}}), nil
	}
	return b.entries[index]
}

func (b *addressBook) addConfigured(id ID, address string, isPersistent bool) {
	entry := b.getOrInsert(id)
	if !entry.isConfigured {
		b.configured = append(b.configured, entry)
	}
	entry.address, entry.isConfigured, entry.isPersistent = address, true, isPersistent
}

// isNews reports whether record names an unknown node or a later address or endorsement of a known one.
func (b *addressBook) isNews(record *p2ppb.AddressRecord) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	index, found := b.search(ID(record.Id))
	return !found || b.entries[index].isSupersededBy(record) || b.entries[index].hasOlderEndorser(record)
}

func (e *addressEntry) hasOlderEndorser(record *p2ppb.AddressRecord) bool {
	var endorser chain.Address
	if endorsement, err := chain.DecodeEndorsement(record.Endorsement); err == nil {
		endorser = endorsement.Validator.Address()
	}
	return record.Sequence > e.endorserSequence && (endorser != e.Endorser || !e.hasRecord())
}

// isSupersededBy keeps a configured address while it works: it may be a private route to the node.
func (e *addressEntry) isSupersededBy(record *p2ppb.AddressRecord) bool {
	return record.Address != e.address && record.Sequence > e.sequence &&
		!e.isPersistent && (!e.isConfigured || e.failureCount > 0)
}

// addRecord stores record. A full book evicts its worst ranked learned entry.
func (b *addressBook) addRecord(record *verifiedRecord) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	entry := b.getOrInsert(record.ID)
	if entry.address == "" || entry.isSupersededBy(record.AddressRecord) {
		entry.address, entry.sequence, entry.failureCount = record.Address, record.Sequence, 0
	}
	if record.Sequence > entry.endorserSequence {
		entry.Endorser = record.Endorser
		entry.endorserSequence = record.Sequence
		entry.record = record.AddressRecord
		b.ranked = nil
		b.hasUnsavedRecords = true
	}
	if len(b.entries) <= len(b.configured)+maxLearnedAddresses {
		return
	}
	for _, evicted := range slices.Backward(b.rankEntries()) {
		if !evicted.isConfigured && !evicted.isNeighbor {
			b.deleteEntries(func(entry *addressEntry) bool { return entry == evicted })
			return
		}
	}
}

// recordResult notes that a dial of id, or a connection to it, has failed with err, or has succeeded.
func (b *addressBook) recordResult(id ID, err error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	index, found := b.search(id)
	if !found {
		return
	}
	entry, succeeded := b.entries[index], err == nil
	entry.hasStalled = errors.Is(err, errSilent) || errors.Is(err, errHandshakeTimeout)
	entry.timeoutCount = min(entry.timeoutCount+1, maxTimeoutDoublings)
	if !errors.Is(err, errHandshakeTimeout) {
		entry.timeoutCount = 0
	}
	if entry.failureCount == 0 {
		entry.failingSince = time.Now()
	} else if succeeded {
		b.lastReturnAt = time.Now()
	}
	entry.failureCount++
	if succeeded {
		entry.failureCount = 0
	}
	entry.isNeighbor = entry.isNeighbor && succeeded
	if entry.IsFailing == succeeded {
		entry.IsFailing = !succeeded
		b.ranked = nil
	}
}
