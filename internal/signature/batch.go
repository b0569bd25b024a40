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

	"filippo.io/edwards25519"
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
	response   edwards25519.Scalar
	challenge  edwards25519.Scalar
	// weight is the secret random coefficient z of the batch equation, and termWeight its other form.
	weight     edwards25519.Scalar
	termWeight scalar.Scalar
}

// keyTerm is the coefficient of one public key in a sum.
type keyTerm struct {
	isUsed      bool
	sum         edwards25519.Scalar
	coefficient scalar.Scalar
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
	keyTerms         []keyTerm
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
	weight[15] >>= 1                      // The top bit would carry into a 17th signed digit, and cost one more addition.

	batch.entries = append(batch.entries, entry{keyIndex: keyIndex, commitment: [32]byte(signature[:32]), hint: hint})
	added := &batch.entries[len(batch.entries)-1]
	// These three calls cannot fail for inputs of this length and range.
	_, _ = added.challenge.SetUniformBytes(digest[:])
	_, _ = added.weight.SetCanonicalBytes(weight[:])
	_, _ = added.termWeight.SetBits(weight[:])
	_, err := added.response.SetCanonicalBytes(signature[32:])
	batch.valid = append(batch.valid, err == nil)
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
	batch.keyTerms = resize(batch.keyTerms, len(batch.keys))
	clear(batch.keyTerms)
	batch.termScalars, batch.termPoints = batch.termScalars[:0], batch.termPoints[:0]
	addTerm := func(coefficient *scalar.Scalar, point *curve.EdwardsPoint) {
		batch.termScalars, batch.termPoints = append(batch.termScalars, coefficient), append(batch.termPoints, point)
	}
	var responseSum edwards25519.Scalar
	for _, index := range indexes {
		entry := &batch.entries[index]
		addTerm(&entry.termWeight, &batch.commitmentPoints[index])
		responseSum.MultiplyAdd(&entry.weight, &entry.response, &responseSum)
		term := &batch.keyTerms[entry.keyIndex]
		term.isUsed = true
		term.sum.MultiplyAdd(&entry.weight, &entry.challenge, &term.sum)
	}
	for keyIndex := range batch.keyTerms {
		if term := &batch.keyTerms[keyIndex]; term.isUsed {
			addTerm(convertScalar(&term.coefficient, &term.sum), &batch.keyPoints[keyIndex])
		}
	}
	addTerm(convertScalar(new(scalar.Scalar), responseSum.Negate(&responseSum)), curve.ED25519_BASEPOINT_POINT)
	return new(curve.EdwardsPoint).MultiscalarMulVartime(batch.termScalars, batch.termPoints)
}

// verifySingly checks that sB - kA - R has small order for each of indexes.
func (batch *Batch) verifySingly(indexes []int) {
	var negatedKey, residual curve.EdwardsPoint
	var challenge, response scalar.Scalar
	for _, index := range indexes {
		entry := &batch.entries[index]
		negatedKey.Neg(&batch.keyPoints[entry.keyIndex])
		residual.TripleScalarMulBasepointVartime(convertScalar(&challenge, &entry.challenge), &negatedKey, convertScalar(&response, &entry.response), &batch.commitmentPoints[index])
		batch.valid[index] = residual.IsSmallOrder()
	}
}

// convertScalar returns target, set to source. Scalar arithmetic is several times faster in edwards25519.
func convertScalar(target *scalar.Scalar, source *edwards25519.Scalar) *scalar.Scalar {
	_, _ = target.SetBits(source.Bytes()) // fails only for an input of the wrong length
	return target
}

// resize returns a slice of the given length with unspecified contents.
func resize[Element any](buffer []Element, length int) []Element {
	return slices.Grow(buffer[:0], length)[:length]
}
