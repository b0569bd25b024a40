package p2p

import (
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
	// sequence is that of the record that supplied address, and endorserSequence likewise.
	sequence, endorserSequence int64
	// isConfigured entries are never evicted.
	isConfigured, isPersistent bool

	phase        dialPhase
	failureCount int
	// attemptedAt is when the last dial began, and failingSince when the current run of failures did.
	attemptedAt, failingSince time.Time
}

func (entry *addressEntry) hasRecord() bool { return entry.endorserSequence != 0 }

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
}

// rankEntries returns the entries in their order of preference as relays. It requires the mutex.
func (book *addressBook) rankEntries() []*addressEntry {
	if validators := book.getValidators(); book.ranked == nil || book.rankedBy != validators {
		book.ranked = RankCandidates(book.entries, validators, func(entry *addressEntry) Candidate { return entry.Candidate })
		book.rankedBy = validators
		// The rank of a seed is unknown until its record arrives, so those take their turns as configured.
		unranked := slices.DeleteFunc(slices.Clone(book.configured), (*addressEntry).hasRecord)
		for index, entry := range book.ranked {
			if entry.isConfigured && !entry.hasRecord() {
				book.ranked[index], unranked = unranked[0], unranked[1:]
			}
		}
	}
	return book.ranked
}

// countPreferred returns the entries whose last dial has not failed, and that rank before id. With
// includesUnranked, so does every seed whose record is unknown.
func (book *addressBook) countPreferred(id ID, includesUnranked bool) (count int) {
	book.mutex.Lock()
	defer book.mutex.Unlock()
	isBefore := true
	for _, entry := range book.rankEntries() {
		isBefore = isBefore && entry.ID != id
		if entry.failureCount == 0 && (isBefore || includesUnranked && !entry.hasRecord()) {
			count++
		}
	}
	return count
}

// deleteEntries requires the mutex.
func (book *addressBook) deleteEntries(matches func(*addressEntry) bool) {
	if book.entries = slices.DeleteFunc(book.entries, matches); len(book.entries) != len(book.ranked) {
		book.ranked = nil
	}
}

func (book *addressBook) search(id ID) (int, bool) {
	return slices.BinarySearchFunc(book.entries, id, func(entry *addressEntry, id ID) int { return entry.ID.Compare(id) })
}

func (book *addressBook) getOrInsert(id ID) *addressEntry {
	index, found := book.search(id)
	if !found {
		book.entries, book.ranked = slices.Insert(book.entries, index, &addressEntry{Candidate: Candidate{ID: id}}), nil
	}
	return book.entries[index]
}

func (book *addressBook) addConfigured(id ID, address string, isPersistent bool) {
	entry := book.getOrInsert(id)
	if !entry.isConfigured {
		book.configured = append(book.configured, entry)
	}
	entry.address, entry.isConfigured, entry.isPersistent = address, true, isPersistent
}

// isNews reports whether record names an unknown node or a later address or endorsement of a known one.
func (book *addressBook) isNews(record *p2ppb.AddressRecord) bool {
	book.mutex.Lock()
	defer book.mutex.Unlock()
	index, found := book.search(ID(record.Id))
	return !found || book.entries[index].isSupersededBy(record) || book.entries[index].hasOlderEndorser(record)
}

func (entry *addressEntry) hasOlderEndorser(record *p2ppb.AddressRecord) bool {
	var endorser chain.Address
	if endorsement, err := chain.DecodeEndorsement(record.Endorsement); err == nil {
		endorser = endorsement.Validator.Address()
	}
	return record.Sequence > entry.endorserSequence && (endorser != entry.Endorser || !entry.hasRecord())
}

// isSupersededBy keeps a configured address while it works: it may be a private route to the node.
func (entry *addressEntry) isSupersededBy(record *p2ppb.AddressRecord) bool {
	return record.Address != entry.address && record.Sequence > entry.sequence &&
		!entry.isPersistent && (!entry.isConfigured || entry.failureCount > 0)
}

// addRecord stores record. A full book evicts its worst ranked learned entry.
func (book *addressBook) addRecord(record *verifiedRecord) {
	book.mutex.Lock()
	defer book.mutex.Unlock()
	entry := book.getOrInsert(record.ID)
	if entry.address == "" || entry.isSupersededBy(record.AddressRecord) {
		entry.address, entry.sequence, entry.failureCount = record.Address, record.Sequence, 0
	}
	if record.Sequence > entry.endorserSequence {
		entry.Endorser, entry.endorserSequence, book.ranked = record.Endorser, record.Sequence, nil
	}
	if len(book.entries) <= len(book.configured)+maxLearnedAddresses {
		return
	}
	for _, evicted := range slices.Backward(book.rankEntries()) {
		if !evicted.isConfigured {
			book.deleteEntries(func(entry *addressEntry) bool { return entry == evicted })
			return
		}
	}
}

// recordResult notes that a dial of id, or a connection to it, has succeeded or failed.
func (book *addressBook) recordResult(id ID, succeeded bool) {
	book.mutex.Lock()
	defer book.mutex.Unlock()
	index, found := book.search(id)
	if !found {
		return
	}
	entry := book.entries[index]
	if entry.failureCount == 0 {
		entry.failingSince = time.Now()
	}
	entry.failureCount++
	if succeeded {
		entry.failureCount = 0
	}
}
