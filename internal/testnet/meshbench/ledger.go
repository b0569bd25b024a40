//go:build virtualtime

package meshbench

import (
	cryptorand "crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/haltsafe/haltsafe/internal/app/transaction"
	"github.com/haltsafe/haltsafe/internal/stream"
	"github.com/haltsafe/haltsafe/internal/testnet/conditions"
)

const (
	numberBytes   = 4
	blockInterval = time.Second
	maxBlockBytes = 4 << 20
	// capacityBytes is above what small machines carry, so that the lanes must find their own limit.
	capacityBytes = maxBlockBytes
)

// record is the history of one transaction. Its times are nanoseconds since the start of the nodes, or zero.
type record struct {
	offeredAt time.Duration
	// previous is the number of the transaction that the origin took before this one, or zero.
	previous int
	// acceptedAt is when the origin could answer, quorumAt when two thirds of the power had received the transaction,
	// and lastAt when the last of the nodes that must receive it did so.
	acceptedAt, quorumAt, lastAt atomic.Int64
	arrivedWeight                atomic.Int64
	isRefused, isCommitted       atomic.Bool
}

// blockItem is a committed transaction, with the entry in which it reached the quorum.
type blockItem struct {
	number, size int
	entry        stream.ID
}

// ledger is the observer of all nodes, and the model of the chain: a transaction commits in the first block with room
// after it has reached a quorum.
type ledger struct {
	startedAt time.Time
	// records is indexed by transaction number, from 1.
	records     []record
	totalWeight int64
	height      atomic.Int64
	// These count arrivals, over all nodes.
	misorderedCount, duplicateCount atomic.Int64

	mutex       sync.Mutex
	uncommitted []blockItem
	// counters holds the increase of each field of tree.Counters in this window, over all nodes.
	counters map[string]float64
}

// encodeTransaction returns what compresses like a transfer of package load: its fields, and then random bytes for the
// memo, the hint and the signature. The number replaces the last of those.
func (b *bench) encodeTransaction(number, sender int) []byte {
	senderKey, target := sha256.Sum256(fmt.Append(nil, sender)), sha256.Sum256(fmt.Append(nil, -b.sampler.DrawAccount()-1))
	b.nonces[sender]++
	fields := binary.BigEndian.AppendUint64(append([]byte("\x01\x01mesh"), senderKey[:]...), b.nonces[sender])
	fields = append(binary.BigEndian.AppendUint64(fields, 1+b.random.Uint64N(10)), target[:transaction.AddressSize]...)
	encoded := make([]byte, min(max(b.sampler.DrawSize(), transaction.TransferSize), stream.MaxTransactionBytes))
	_, _ = cryptorand.Read(encoded) // It never fails.
	copy(encoded, binary.BigEndian.AppendUint64(fields, 1+b.random.Uint64N(1000)))
	binary.BigEndian.PutUint32(encoded[len(encoded)-numberBytes:], uint32(number))
	return encoded
}

func decodeNumber(encoded []byte) int {
	return int(binary.BigEndian.Uint32(encoded[len(encoded)-numberBytes:]))
}

func (l *ledger) getTime() time.Duration { return time.Since(l.startedAt) }

func (l *ledger) hasQuorum(weight int64) bool { return 3*weight > 2*l.totalWeight }

// recordArrival takes the first arrival of a transaction at a node.
func (l *ledger) recordArrival(receiver *member, item blockItem, now time.Duration) {
	arrived := &l.records[item.number]
	if receiver.mustReceive(arrived) {
		conditions.StoreMaximum(&arrived.lastAt, int64(now))
	}
	if weight := arrived.arrivedWeight.Add(receiver.weight); l.hasQuorum(weight) && !l.hasQuorum(weight-receiver.weight) {
		arrived.quorumAt.Store(int64(now))
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.uncommitted = append(l.uncommitted, item)
	}
}

func (l *ledger) commitBlock() (height int64, block []blockItem) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	count := 0
	for size := 0; count < len(l.uncommitted) && size+l.uncommitted[count].size <= maxBlockBytes; count++ {
		size += l.uncommitted[count].size
		l.records[l.uncommitted[count].number].isCommitted.Store(true)
	}
	block, l.uncommitted = l.uncommitted[:count], l.uncommitted[count:]
	return l.height.Add(1), block
}
