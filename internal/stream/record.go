package stream

// Key identifies a record in its node's log. Keys start at 1, and rise in the order of addition.
type Key uint64

// Record is a pending transaction.
type Record struct {
	Key Key
	// No block up to Height holds the transaction.
	Height      int64
	Transaction []byte
}
