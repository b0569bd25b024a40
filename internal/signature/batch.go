// Package signature verifies many ed25519 signatures under the ZIP-215
// rules, with the same verdict for each as curve25519-voi's single
// verification. Unlike that library's BatchVerifier, it merges the terms of
// equal public keys, finds invalid signatures by bisection, and takes a Hint
// in place of a square root.
package signature

import (
	cryptorand "crypto/rand"
	"crypto/sha512"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
)

const (
	// maxSingleCount is the largest number of signatures that are verified one by one.
	maxSingleCount = 2
	// bisectionBudgetFactor bounds the signatures summed during bisection, as a
	// multiple of the batch size. One invalid signature needs a factor of 1.
	// Past the budget, single verification is cheaper.
	bisectionBudgetFactor = 3
)

// entry is one signature (R, s) with its challenge k = H(R, A, message).
type entry struct {
	keyIndex   int
	commitment curve.CompressedEdwardsY
	hint       *Hint
	response   scalar.Scalar
	challenge  scalar.Scalar
	// weight is the secret random 128-bit coefficient z of the batch equation.
	weight scalar.Scalar
}

// Batch collects signatures. It is not safe for concurrent use.
type Batch struct {
	entries    []entry
	valid      []bool
	keys       []curve.CompressedEdwardsY
	keyIndexes map[[32]byte]int
	hashInput  []byte
	random     *rand.ChaCha8

	keyPoints        []curve.EdwardsPoint
	keyValid         []bool
	commitmentPoints []curve.EdwardsPoint
	keyCoefficients  []scalar.Scalar
	keyUsed          []bool
	candidates       []int
	termScalars      []*scalar.Scalar
	termPoints       []*curve.EdwardsPoint
	bisectionBudget  int
}

var batchPool = sync.Pool{New: func() any {
	var seed [32]byte
	_, _ = cryptorand.Read(seed[:]) // never fails
	return &Batch{keyIndexes: map[[32]byte]int{}, random: rand.NewChaCha8(seed)}
}}

// NewBatch returns an empty batch.
func NewBatch() *Batch { return batchPool.Get().(*Batch) }

// Add appends a signature over the concatenation of messageParts. hint may be nil. A wrong one makes the signature invalid.
func (batch *Batch) Add(publicKey *[32]byte, signature *[64]byte, hint *Hint, messageParts ...[]byte) {
	keyIndex, found := batch.keyIndexes[*publicKey]
	if !found {
		keyIndex = len(batch.keys)
		batch.keyIndexes[*publicKey] = keyIndex
		batch.keys = append(batch.keys, *publicKey)
	}
	batch.hashInput = append(append(batch.hashInput[:0], signature[:32]...), publicKey[:]...)
	for _, part := range messageParts {
		batch.hashInput = append(batch.hashInput, part...)
	}
	digest := sha512.Sum512(batch.hashInput)
	var weight [32]byte
	_, _ = batch.random.Read(weight[:16]) // never fails

	batch.entries = append(batch.entries, entry{keyIndex: keyIndex, commitment: [32]byte(signature[:32]), hint: hint})
	added := &batch.entries[len(batch.entries)-1]
	// These three calls fail only for an input of the wrong length.
	_, _ = added.challenge.SetBytesModOrderWide(digest[:])
	_, _ = added.weight.SetBits(weight[:])
	_, _ = added.response.SetBits(signature[32:])
	batch.valid = append(batch.valid, scalar.ScMinimalVartime(signature[32:]))
}

// Verify returns one verdict for each added signature, in order, and recycles
// the batch, which must not be used again.
func (batch *Batch) Verify() []bool {
	batch.decompressPoints()
	batch.bisectionBudget = bisectionBudgetFactor * len(batch.candidates)
	if len(batch.candidates) <= maxSingleCount {
		batch.verifySingly(batch.candidates)
	} else {
		batch.bisect(batch.candidates, batch.sumResiduals(batch.candidates))
	}
	valid := batch.valid
	clear(batch.entries) // Their hints point into the caller's memory.
	batch.entries, batch.keys, batch.valid = batch.entries[:0], batch.keys[:0], nil
	clear(batch.keyIndexes)
	batchPool.Put(batch)
	return valid
}

// decompressPoints decodes every A and R, and lists the entries that remain possibly valid.
func (batch *Batch) decompressPoints() {
	batch.keyPoints = resize(batch.keyPoints, len(batch.keys))
	batch.keyValid = resize(batch.keyValid, len(batch.keys))
	for index := range batch.keys {
		batch.keyValid[index] = sharedKeyCache.decompressKey(&batch.keyPoints[index], &batch.keys[index])
	}
	batch.commitmentPoints = resize(batch.commitmentPoints, len(batch.entries))
	batch.candidates = batch.candidates[:0]
	for index := range batch.entries {
		entry := &batch.entries[index]
		batch.valid[index] = batch.valid[index] && batch.keyValid[entry.keyIndex] && decompressPoint(&batch.commitmentPoints[index], &entry.commitment, entry.hint)
		if batch.valid[index] {
			batch.candidates = append(batch.candidates, index)
		}
	}
}

// bisect marks the invalid entries among indexes, whose residuals add up to
// sum. The sum is linear, so the second half's costs one subtraction.
func (batch *Batch) bisect(indexes []int, sum *curve.EdwardsPoint) {
	if sum.IsSmallOrder() {
		return
	}
	half := len(indexes) / 2
	if len(indexes) <= maxSingleCount || batch.bisectionBudget < half {
		batch.verifySingly(indexes)
		return
	}
	batch.bisectionBudget -= half
	firstSum := batch.sumResiduals(indexes[:half])
	batch.bisect(indexes[:half], firstSum)
	batch.bisect(indexes[half:], new(curve.EdwardsPoint).Sub(sum, firstSum))
}

// sumResiduals returns the sum of z(R + kA - sB) over indexes, up to a point of small order.
func (batch *Batch) sumResiduals(indexes []int) *curve.EdwardsPoint {
	batch.keyCoefficients = resize(batch.keyCoefficients, len(batch.keys))
	batch.keyUsed = resize(batch.keyUsed, len(batch.keys))
	clear(batch.keyUsed)
	var baseCoefficient, product scalar.Scalar
	batch.termScalars = append(batch.termScalars[:0], &baseCoefficient)
	batch.termPoints = append(batch.termPoints[:0], curve.ED25519_BASEPOINT_POINT)
	for _, index := range indexes {
		entry := &batch.entries[index]
		baseCoefficient.Sub(&baseCoefficient, product.Mul(&entry.weight, &entry.response))
		batch.termScalars = append(batch.termScalars, &entry.weight)
		batch.termPoints = append(batch.termPoints, &batch.commitmentPoints[index])
		coefficient := &batch.keyCoefficients[entry.keyIndex]
		if !batch.keyUsed[entry.keyIndex] {
			batch.keyUsed[entry.keyIndex] = true
			batch.termScalars = append(batch.termScalars, coefficient.Zero())
			batch.termPoints = append(batch.termPoints, &batch.keyPoints[entry.keyIndex])
		}
		coefficient.Add(coefficient, product.Mul(&entry.weight, &entry.challenge))
	}
	return new(curve.EdwardsPoint).MultiscalarMulVartime(batch.termScalars, batch.termPoints)
}

// verifySingly checks that sB - kA - R has small order for each of indexes.
func (batch *Batch) verifySingly(indexes []int) {
	var negatedKey, residual curve.EdwardsPoint
	for _, index := range indexes {
		entry := &batch.entries[index]
		negatedKey.Neg(&batch.keyPoints[entry.keyIndex])
		residual.TripleScalarMulBasepointVartime(&entry.challenge, &negatedKey, &entry.response, &batch.commitmentPoints[index])
		batch.valid[index] = residual.IsSmallOrder()
	}
}

// resize returns a slice of the given length with unspecified contents.
func resize[Element any](buffer []Element, length int) []Element {
	return slices.Grow(buffer[:0], length)[:length]
}
