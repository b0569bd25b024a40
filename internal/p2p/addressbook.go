package p2p

import (
	"slices"
	"sync"
	"time"

	"github.com/haltsafe/haltsafe/internal/p2p/p2ppb"
)

// maxLearnedAddresses bounds the entries that do not come from the configuration.
const maxLearnedAddresses = 1024

type addressEntry struct {
	id       ID
	address  string
	sequence int64
	// isConfigured entries are never evicted.
	isConfigured, isPersistent bool

	phase        dialPhase
	failureCount int
	// attemptedAt is when the last dial began, and failingSince when the current run of failures did.
	attemptedAt, failingSince time.Time
}

// addressBook holds the known addresses in ascending ID, which is the order of preference as relays.
type addressBook struct {
	mutex           sync.Mutex
	entries         []*addressEntry
	configuredCount int
	// nextReplacementAt paces the dials beyond the lowest IDs.
	nextReplacementAt time.Time
}

func (book *addressBook) search(id ID) (int, bool) {
	return slices.BinarySearchFunc(book.entries, id, func(entry *addressEntry, id ID) int { return entry.id.Compare(id) })
}

func (book *addressBook) getOrInsert(id ID) *addressEntry {
	index, found := book.search(id)
	if !found {
		book.entries = slices.Insert(book.entries, index, &addressEntry{id: id})
	}
	return book.entries[index]
}

func (book *addressBook) addConfigured(id ID, address string, isPersistent bool) {
	entry := book.getOrInsert(id)
	entry.address, entry.isConfigured, entry.isPersistent = address, true, isPersistent
	book.configuredCount++
}

// isNews reports whether record names an unknown node or a later address of a known one.
func (book *addressBook) isNews(record *p2ppb.AddressRecord) bool {
	book.mutex.Lock()
	defer book.mutex.Unlock()
	index, found := book.search(ID(record.Id))
	return !found || book.entries[index].isSupersededBy(record)
}

// isSupersededBy keeps a configured address while it works: it may be a private route to the node.
func (entry *addressEntry) isSupersededBy(record *p2ppb.AddressRecord) bool {
	return record.Address != entry.address && record.Sequence > entry.sequence &&
		!entry.isPersistent && (!entry.isConfigured || entry.failureCount > 0)
}

// addRecord stores a verified record. A full book evicts its highest learned ID.
func (book *addressBook) addRecord(record *p2ppb.AddressRecord) {
	book.mutex.Lock()
	defer book.mutex.Unlock()
	if entry := book.getOrInsert(ID(record.Id)); entry.address == "" || entry.isSupersededBy(record) {
		entry.address, entry.sequence, entry.failureCount = record.Address, record.Sequence, 0
	}
	for index := len(book.entries) - 1; len(book.entries) > book.configuredCount+maxLearnedAddresses; index-- {
		if !book.entries[index].isConfigured {
			book.entries = slices.Delete(book.entries, index, index+1)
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
