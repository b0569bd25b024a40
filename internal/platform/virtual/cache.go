//go:build virtualtime

package virtual

import (
	"cmp"
	"crypto/sha256"
	"hash/maphash"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"unique"
	"unsafe"
)

const (
	// A bucket fills one cache line.
	bucketSize  = 8
	bucketCount = 1 << 19
	// defaultResultCount covers the blocks that nodes work on at one time.
	defaultResultCount = 32
)

var (
	fingerprintSeed = maphash.MakeSeed()
	// validSignatures is a set-associative cache.
	validSignatures [bucketCount][bucketSize]atomic.Uint64
)

// fingerprint identifies the input of a pure function. It has 64 bits, which suffices only for a test network.
type fingerprint uint64

// addParts returns the fingerprint of the input so far, followed by parts.
func (f fingerprint) addParts(parts [][]byte) fingerprint {
	const multiplier = 0x9e3779b97f4a7c15
	for _, part := range parts {
		f = f*multiplier + fingerprint(maphash.Bytes(fingerprintSeed, part))
	}
	return f*multiplier + fingerprint(len(parts))
}

func computeFingerprint(parts [][]byte) fingerprint { return fingerprint(0).addParts(parts) }

func isSignatureValid(signature fingerprint) bool {
	bucket := &validSignatures[signature%bucketCount]
	for index := range bucket {
		if bucket[index].Load() == uint64(signature) {
			return true
		}
	}
	return false
}

func markSignatureValid(signature fingerprint) {
	validSignatures[signature%bucketCount][rand.IntN(bucketSize)].Store(uint64(signature))
}

// VerifyOnce returns the verdict of verify, which depends only on inputs. It skips verify if any process has found
// the same inputs valid.
func VerifyOnce(verify func() bool, inputs ...[]byte) bool {
	signature := computeFingerprint(inputs)
	if isSignatureValid(signature) {
		return true
	}
	isValid := verify()
	if isValid {
		markSignatureValid(signature)
	}
	return isValid
}

// BatchVerdicts is VerifyOnce for the signatures of one batch. The zero value is ready, as is one after Publish.
type BatchVerdicts struct{ pending []pendingVerdict }

type pendingVerdict struct {
	index     int
	signature fingerprint
}

// IsKnownValid reports whether any process has found the signature with the same messageParts and inputs valid. If
// not, the caller verifies it, and its verdict has the given index in the argument of Publish.
func (b *BatchVerdicts) IsKnownValid(index int, messageParts [][]byte, inputs ...[]byte) bool {
	signature := computeFingerprint(inputs).addParts(messageParts)
	if isSignatureValid(signature) {
		return true
	}
	b.pending = append(b.pending, pendingVerdict{index, signature})
	return false
}

// Publish shares the true verdicts with all processes if areExact is set, and ends the batch.
func (b *BatchVerdicts) Publish(verdicts []bool, areExact bool) {
	for _, pending := range b.pending {
		if areExact && verdicts[pending.index] {
			markSignatureValid(pending.signature)
		}
	}
	b.pending = b.pending[:0]
}

// Cache shares the latest results of a pure function between processes. The zero value is empty.
type Cache[Value any] struct {
	// MaxCount bounds the results. Zero stands for defaultResultCount.
	MaxCount int

	mutex   sync.Mutex
	results map[fingerprint]func() (Value, error)
	// inputs has the keys of results, oldest first.
	inputs []fingerprint
}

// Get returns the result of compute, which depends only on inputs. The result must not be modified. Charges within
// compute are ignored, so the caller charges for the work.
func (c *Cache[Value]) Get(compute func() (Value, error), inputs ...[]byte) (Value, error) {
	state := getGoroutineState()
	defer func(process *Process) { state.process = process }(state.process)
	state.process = nil
	return c.findOrAddResult(computeFingerprint(inputs), compute)()
}

func (c *Cache[Value]) findOrAddResult(input fingerprint, compute func() (Value, error)) func() (Value, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if known := c.results[input]; known != nil {
		return known
	}
	if c.results == nil {
		c.results = map[fingerprint]func() (Value, error){}
	} else if len(c.inputs) == cmp.Or(c.MaxCount, defaultResultCount) {
		delete(c.results, c.inputs[0])
		c.inputs = c.inputs[1:]
	}
	c.results[input], c.inputs = sync.OnceValues(compute), append(c.inputs, input)
	return c.results[input]
}

var digestCache = Cache[[sha256.Size]byte]{MaxCount: BatchResultCount}

// SumSHA256 is sha256.Sum256 for kilobytes that many processes hash. The caller charges for the work.
func SumSHA256(data []byte) [sha256.Size]byte {
	digest, _ := digestCache.Get(func() ([sha256.Size]byte, error) { return sha256.Sum256(data), nil }, data)
	return digest
}

// CloneReadOnly returns a copy of data that other processes may share. It must not be modified.
func CloneReadOnly(data []byte) []byte {
	// unique.Make copies a string that it stores.
	shared := unique.Make(unsafe.String(unsafe.SliceData(data), len(data))).Value()
	return unsafe.Slice(unsafe.StringData(shared), len(shared))
}

// ShareReadOnly returns data, or an equal slice of another process. Neither may be modified afterwards.
func ShareReadOnly(data []byte) []byte {
	shared, _ := sharedData.Get(func() ([]byte, error) { return data, nil }, data)
	return shared
}

var sharedData Cache[[]byte]
