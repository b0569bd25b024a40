//go:build !virtualtime

package virtual

import (
	"bytes"
	"context"
	"crypto/sha256"
	"net"
	"runtime"
	"time"
)

// IsEnabled is false in a production build, so the compiler removes the code that depends on it.
const IsEnabled = false

// Charge does nothing in a production build.
func Charge(Work, int) {}

// GetThreadCount returns GOMAXPROCS.
func GetThreadCount() int { return runtime.GOMAXPROCS(0) }

// IsKilled is false in a production build.
func IsKilled() bool { return false }

// GetClientDialer returns nil, which selects the default dialer of an http.Transport.
func GetClientDialer() func(ctx context.Context, network, address string) (net.Conn, error) {
	return nil
}

// Cache stores nothing in a production build.
type Cache[Value any] struct{ MaxCount int }

// Get calls compute.
func (*Cache[Value]) Get(compute func() (Value, error), _ ...[]byte) (Value, error) { return compute() }

// VerifyOnce calls verify.
func VerifyOnce(verify func() bool, _ ...[]byte) bool { return verify() }

// BatchVerdicts stores nothing in a production build.
type BatchVerdicts struct{}

// IsKnownValid is false in a production build.
func (*BatchVerdicts) IsKnownValid(int, [][]byte, ...[]byte) bool { return false }

// Publish does nothing in a production build.
func (*BatchVerdicts) Publish([]bool, bool) {}

// ChargeTransfer does nothing in a production build.
func ChargeTransfer(_, _, _ int) {}

// CloneReadOnly is bytes.Clone.
func CloneReadOnly(data []byte) []byte { return bytes.Clone(data) }

// ShareReadOnly returns data in a production build.
func ShareReadOnly(data []byte) []byte { return data }

// SumSHA256 is sha256.Sum256.
func SumSHA256(data []byte) [sha256.Size]byte { return sha256.Sum256(data) }

// GetChargedTime is zero in a production build.
func GetChargedTime() time.Duration { return 0 }
