// Package signature verifies many ed25519 signatures under the ZIP-215
// rules, with the same verdict for each as curve25519-voi's single
// verification. Unlike that library's BatchVerifier, it merges the terms of
// equal public keys, finds invalid signatures by bisection, and takes a Hint
// in place of two square roots (journal/transaction-signatures.md).
package signature

import (
	cryptorand "crypto/rand"
	"crypto/sha512"
	"math"
	"math/rand/v2"
	"slices"
	"sync"

	"filippo.io/edwards25519"
	fp "github.com/cloudflare/circl/math/fp25519"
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
	// weightBits bounds the chance that a sum hides an invalid signature by 2^-80. The weights are secret and used once,
	// so no computation improves that chance. With its sign bit, a weight is a whole number of digits of 9 bits.
	weightBits = 80
)

var basePoint = func() (point affinePoint) {
	encoded := (*[32]byte)(curve.ED25519_BASEPOINT_COMPRESSED)
	point.decode(encoded, recoverX(encoded))
	return point
}()

// entry is one signature (R, s) with its challenge k = H(R, A, message).
type entry struct {
	verdictIndex, keyIndex int
	encodedCommitment      [32]byte
	hint                   Hint
	commitment             affinePoint
	response, challenge    edwards25519.Scalar
	// weight is the secret random coefficient z of the batch equation.
	weight        edwards25519.Scalar
	encodedWeight [weightBits / 8]byte
}

// distinctKey is a public key A of a batch.
type distinctKey struct {
	Point
	// x is set if isDecoded is, and coefficient, that of the current sum, if isInSum is.
	x           fp.Elt
	coefficient edwards25519.Scalar
	isInSum     bool
}

// Batch collects signatures. It is not safe for concurrent use.
type Batch struct {
	// entries holds the signatures that may be valid, and commitmentXs the x coordinate of each R.
	entries      []entry
	commitmentXs []fraction
	valid        []bool
	keys         []distinctKey
	keyIndexes   map[[32]byte]int
	hashInput    []byte
	random       *rand.ChaCha8

	terms           []term
	multiplier      multiplier
	bisectionBudget int
	// remainingFailureCount is the number of further invalid signatures after which the search ends.
	remainingFailureCount int
}

var batchPool = sync.Pool{New: func() any {
	var seed [32]byte
	_, _ = cryptorand.Read(seed[:]) // never fails
	return &Batch{keyIndexes: map[[32]byte]int{}, random: rand.NewChaCha8(seed)}
}}

// NewBatch returns an empty batch with room for capacity signatures.
func NewBatch(capacity int) *Batch {
	batch := batchPool.Get().(*Batch)
	batch.entries, batch.commitmentXs = slices.Grow(batch.entries, capacity), slices.Grow(batch.commitmentXs, capacity)
	batch.valid = make([]bool, 0, capacity)
	batch.remainingFailureCount = math.MaxInt
	return batch
}

// LimitFailures bounds the cost of Verify: the verdicts after the first count false ones are arbitrary.
func (batch *Batch) LimitFailures(count int) { batch.remainingFailureCount = count }

// Add appends a signature over the concatenation of messageParts. A wrong hint makes it invalid.
func (batch *Batch) Add(publicKey *[32]byte, signature *[64]byte, hint *Hint, messageParts ...[]byte) {
	if hint.isReduced() && batch.addEntry(batch.addKey(publicKey), signature, messageParts...) {
		added := &batch.entries[len(batch.entries)-1]
		added.hint = *hint
		batch.commitmentXs = append(batch.commitmentXs, solveCommitmentX(publicKey, &added.encodedCommitment, hint))
	}
	batch.valid = append(batch.valid, false)
}

// addEntry appends the entry of the next verdict, without its point. It reports false if s is unreduced.
func (batch *Batch) addEntry(keyIndex int, signature *[64]byte, messageParts ...[]byte) bool {
	added := entry{verdictIndex: len(batch.valid), keyIndex: keyIndex, encodedCommitment: [32]byte(signature[:32])}
	if _, err := added.response.SetCanonicalBytes(signature[32:]); err != nil {
		return false
	}
	batch.hashInput = append(append(batch.hashInput[:0], signature[:32]...), batch.keys[keyIndex].encoded[:]...)
	for _, part := range messageParts {
		batch.hashInput = append(batch.hashInput, part...)
	}
	digest := sha512.Sum512(batch.hashInput)
	var weight [32]byte
	_, _ = batch.random.Read(weight[:weightBits/8]) // never fails
	added.encodedWeight = [weightBits / 8]byte(weight[:])
	// These two calls cannot fail for inputs of this length and range.
	_, _ = added.challenge.SetUniformBytes(digest[:])
	_, _ = added.weight.SetCanonicalBytes(weight[:])
	batch.entries = append(batch.entries, added)
	return true
}

// addKey returns the index of encoded in batch.keys.
func (batch *Batch) addKey(encoded *[32]byte) int {
	index, found := batch.keyIndexes[*encoded]
	if !found {
		index = len(batch.keys)
		batch.keyIndexes[*encoded], batch.keys = index, append(batch.keys, distinctKey{Point: Point{encoded: *encoded}})
	}
	return index
}

// Verify returns one verdict for each added signature, in order, and recycles
// the batch, which must not be used again.
func (batch *Batch) Verify() []bool {
	batch.decodePoints()
	return batch.verifyDecoded()
}

// verifyDecoded is Verify for a batch whose entries have their points and are marked as valid.
func (batch *Batch) verifyDecoded() []bool {
	batch.bisectionBudget = bisectionBudgetFactor * len(batch.entries)
	if len(batch.entries) <= maxSingleCount {
		batch.verifySingly(batch.entries)
	} else {
		batch.bisect(batch.entries, batch.sumResiduals(batch.entries))
	}
	valid := batch.valid
	batch.entries, batch.commitmentXs, batch.keys, batch.valid = batch.entries[:0], batch.commitmentXs[:0], batch.keys[:0], nil
	clear(batch.keyIndexes)
	batchPool.Put(batch)
	return valid
}

// decodePoints checks the coordinates that each hint gives for A and R. It marks the entries that
// pass as valid, and removes the others.
func (batch *Batch) decodePoints() {
	divideFractions(batch.commitmentXs)
	for index := range batch.entries {
		entry, commitmentX := &batch.entries[index], &batch.commitmentXs[index].numerator
		var keyX fp.Elt
		fp.Sub(&keyX, (*fp.Elt)(&entry.hint), commitmentX)
		fp.Modp(&keyX)
		key := &batch.keys[entry.keyIndex]
		if !key.isDecoded {
			key.x, key.isDecoded = keyX, key.affine.decode(&key.encoded, keyX)
		}
		batch.valid[entry.verdictIndex] = key.isDecoded && key.x == keyX && entry.commitment.decode(&entry.encodedCommitment, *commitmentX)
	}
	batch.entries = slices.DeleteFunc(batch.entries, func(entry entry) bool { return !batch.valid[entry.verdictIndex] })
}

// bisect marks the invalid ones among entries, whose residuals add up to
// sum. The sum is linear, so the second half's costs one subtraction.
func (batch *Batch) bisect(entries []entry, sum extendedPoint) {
	if batch.remainingFailureCount == 0 || sum.isSmallOrder() {
		return
	}
	half := len(entries) / 2
	if len(entries) <= maxSingleCount || batch.bisectionBudget < half {
		batch.verifySingly(entries)
		return
	}
	batch.bisectionBudget -= half
	firstSum := batch.sumResiduals(entries[:half])
	batch.bisect(entries[:half], firstSum)
	firstSum.negate()
	sum.add(&firstSum)
	batch.bisect(entries[half:], sum)
}

// sumResiduals returns the sum of z(R + kA - sB) over entries, up to a point of small order.
func (batch *Batch) sumResiduals(entries []entry) extendedPoint {
	terms := slices.Grow(batch.terms[:0], len(entries)+len(batch.keys)+1)
	var responseSum edwards25519.Scalar
	for index := range entries {
		entry, key := &entries[index], &batch.keys[entries[index].keyIndex]
		terms = append(terms, newTerm(entry.encodedWeight[:], &entry.commitment))
		responseSum.MultiplyAdd(&entry.weight, &entry.response, &responseSum)
		key.coefficient.MultiplyAdd(&entry.weight, &entry.challenge, &key.coefficient)
		key.isInSum = true
	}
	for index := range entries {
		if key := &batch.keys[entries[index].keyIndex]; key.isInSum {
			terms = append(terms, newTerm(key.coefficient.Bytes(), &key.affine))
			key.coefficient, key.isInSum = edwards25519.Scalar{}, false
		}
	}
	batch.terms = append(terms, newTerm(responseSum.Negate(&responseSum).Bytes(), &basePoint))
	return batch.multiplier.sumTerms(batch.terms)
}

// verifySingly checks with curve25519-voi that sB - kA - R has small order for each of entries.
func (batch *Batch) verifySingly(entries []entry) {
	var key, commitment, residual curve.EdwardsPoint
	var challenge, response scalar.Scalar
	for index := 0; index < len(entries) && batch.remainingFailureCount > 0; index++ {
		entry := &entries[index]
		// Both points are known to be on the curve, and both scalars have the right length.
		_, _ = key.SetCompressedY((*curve.CompressedEdwardsY)(&batch.keys[entry.keyIndex].encoded))
		_, _ = commitment.SetCompressedY((*curve.CompressedEdwardsY)(&entry.encodedCommitment))
		_, _ = challenge.SetBits(entry.challenge.Bytes())
		_, _ = response.SetBits(entry.response.Bytes())
		residual.TripleScalarMulBasepointVartime(&challenge, key.Neg(&key), &response, &commitment)
		if !residual.IsSmallOrder() {
			batch.valid[entry.verdictIndex] = false
			batch.remainingFailureCount--
		}
	}
}
