package lane

import "github.com/haltsafe/haltsafe/internal/stream"

// GetResendBytes implements Service. Resent entries precede those of the node's clients, so they get no more than the
// backlog that an origin admits.
func (l *Lanes) GetResendBytes() int {
	if minPrice, err := l.origin.getMinPrice(); err != nil || minPrice > 0 {
		return 0
	}
	return max(int(l.table.capacity.rateLimit*maxBacklogDelay.Seconds())-l.origin.byteCount, 0)
}

// ResendTransactions implements Service.
func (l *Lanes) ResendTransactions(transactions [][]byte, price Price, height int64) {
	resent := stream.NewOrigin(l.table.mesh.Random.Uint64())
	for _, transaction := range transactions {
		resent.Append(transaction)
	}
	for _, sealed := range resent.Seal(height) {
		l.origin.addEntry(&outgoingEntry{Entry: encodeEntry(sealed), price: price, lastSequence: l.origin.sealedSequence})
	}
	l.origin.scheduleFlush()
}

func encodeEntry(sealed stream.Entry) Entry {
	encoded := sealed.AppendEncoding(make([]byte, 0, sealed.ComputeSize()))
	return Entry{Entry: sealed, ID: stream.ComputeID(encoded), Encoded: encoded}
}
