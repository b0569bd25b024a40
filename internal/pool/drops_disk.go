package pool

import (
	"encoding/json"
	"fmt"
	"slices"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/stream/streamlog"
)

// dropDirectoryName holds the remembered drops. A record is the transaction's hash, and then its Drop as JSON.
const dropDirectoryName = "stream-drops"

// savedDrop has the key of its record in dropLog.dropRecords.
type savedDrop struct {
	Drop
	logKey streamlog.Key
}

// saveDrop starts its write at once, since any later write of the pool's log removes the transaction.
func (d *dropLog) saveDrop(hash chain.Hash, drop Drop) {
	encoded, _ := json.Marshal(drop) // It has only strings and an integer.
	d.recentDrops.Remove(hash)
	d.recentDrops.Add(hash, savedDrop{drop, d.dropRecords.Add(slices.Concat(hash[:], encoded), 0)})
	d.dropRecords.StartCommit()
}

// loadDrops precedes loadItems. Of several records for one hash, the last counts.
func (l *ledger) loadDrops() error {
	records, ignoredBytes, err := l.dropRecords.Load()
	if err != nil {
		return fmt.Errorf("load the reports of dropped transactions: %w", err)
	}
	if ignoredBytes > 0 {
		l.options.Logger.Warn("some reports of dropped transactions are damaged", "ignored_bytes", ignoredBytes)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, record := range records {
		var hash chain.Hash
		loaded := savedDrop{logKey: record.Key}
		if json.Unmarshal(record.Transaction[copy(hash[:], record.Transaction):], &loaded.Drop) != nil {
			l.dropRecords.Remove(record.Key)
			continue
		}
		l.recentDrops.Remove(hash)
		l.recentDrops.Add(hash, loaded)
	}
	return nil
}
