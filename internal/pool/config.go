package pool

import (
	"fmt"

	"github.com/haltsafe/haltsafe/internal/stream"
)

// Config is the [mempool] table of node.toml. The pool limits cover the transactions submitted to
// this node; those of other nodes have their own.
type Config struct {
	MaxTransactions     int `toml:"max_transactions"`
	MaxBytes            int `toml:"max_bytes"`
	MaxTransactionBytes int `toml:"max_transaction_bytes"`
	// ReplayCheckHeight is the lowest block that the node must know to accept an external application's transactions.
	ReplayCheckHeight int64 `toml:"replay_check_height,omitempty"`
}

// DefaultConfig holds about 30 seconds of the full load.
func DefaultConfig() Config {
	return Config{MaxTransactions: 100_000, MaxBytes: 32 << 20, MaxTransactionBytes: stream.MaxTransactionBytes}
}

// Validate checks the range of each limit.
func (c Config) Validate() error {
	switch {
	case c.MaxTransactions < 1:
		return fmt.Errorf("mempool.max_transactions is %d, expected at least 1", c.MaxTransactions)
	case c.MaxTransactionBytes < 1 || c.MaxTransactionBytes > stream.MaxTransactionBytes:
		return fmt.Errorf("mempool.max_transaction_bytes is %d, expected 1 to %d", c.MaxTransactionBytes,
			stream.MaxTransactionBytes)
	case c.ReplayCheckHeight < 0:
		return fmt.Errorf("mempool.replay_check_height is %d, expected at least 0", c.ReplayCheckHeight)
	case c.MaxBytes < c.MaxTransactionBytes:
		return fmt.Errorf("mempool.max_bytes is %d, expected at least max_transaction_bytes (%d)", c.MaxBytes,
			c.MaxTransactionBytes)
	}
	return nil
}
