package signature

import (
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
	"github.com/stretchr/testify/require"
)

var zip215 = &ed25519.Options{Verify: ed25519.VerifyOptionsZIP_215}

type signedMessage struct {
	publicKey [32]byte
	signature [64]byte
	message   []byte
	hint      Hint
}

// addHints gives each message the hint of its key and signature.
func addHints(messages []signedMessage) []signedMessage {
	hinted := slices.Clone(messages)
	for index := range hinted {
		hinted[index].hint = ComputeHint(&hinted[index].publicKey, &hinted[index].signature)
	}
	return hinted
}

// signMessages draws senders from keyCount keys, approximately by Zipf's law.
func signMessages(random *rand.Rand, count, keyCount int) []signedMessage {
	messages := make([]signedMessage, count)
	for index := range messages {
		var seed [32]byte
		binary.BigEndian.PutUint64(seed[:], uint64(0.56*math.Pow(float64(keyCount)/0.56, random.Float64())+0.5))
		privateKey := ed25519.NewKeyFromSeed(seed[:])
		message := binary.BigEndian.AppendUint64(make([]byte, 160), random.Uint64())
		messages[index] = signedMessage{
			[32]byte(privateKey[32:]), [64]byte(ed25519.Sign(privateKey, message)), message, Hint{},
		}
	}
	return addHints(messages)
}

func verifyMessages(messages []signedMessage) []bool { return newMessageBatch(messages).Verify() }

func newMessageBatch(messages []signedMessage) *Batch {
	batch := NewBatch(len(messages))
	for index := range messages {
		batch.Add(&messages[index].publicKey, &messages[index].signature, &messages[index].hint, messages[index].message)
	}
	return batch
}

func decompressSenders(messages []signedMessage) (keys []Point) {
	for _, signed := range messages {
		keys = append(keys, DecompressPoint(signed.publicKey))
	}
	return keys
}

func verifyWithoutHints(keys []Point, messages []signedMessage) []bool {
	return VerifyUnhinted(len(messages), func(index int) (*Point, *[64]byte, []byte) {
		return &keys[index], &messages[index].signature, messages[index].message
	})
}

// requireSingleVerdicts returns the number of valid signatures.
func requireSingleVerdicts(t *testing.T, messages []signedMessage) (validCount int) {
	t.Helper()
	verdicts := verifyMessages(addHints(messages))
	require.Equal(t, verdicts, verifyWithoutHints(decompressSenders(messages), messages))
	require.Len(t, verdicts, len(messages))
	for index, signed := range messages {
		expected := ed25519.VerifyWithOptions(signed.publicKey[:], signed.message, signed.signature[:], zip215)
		require.Equal(t, expected, verdicts[index], "index %d: key %x, signature %x", index, signed.publicKey,
			signed.signature)
		if expected {
			validCount++
		}
	}
	return validCount
}

func TestVerdictsMatchSingleVerification(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, count := range []int{0, 1, 2, 3, 7, 8, 9, 33, 200, 1100} {
		for _, corruptedShare := range []float64{0, 0.01, 0.3, 1} {
			messages, corruptedCount := signMessages(random, count, 100), 0
			for index := range messages {
				if random.Float64() < corruptedShare {
					field := [][]byte{
						messages[index].publicKey[:], messages[index].signature[:], messages[index].message,
					}[random.IntN(3)]
					field[random.IntN(len(field))] ^= 1 << random.IntN(8)
					corruptedCount++
				}
			}
			require.Equal(t, count-corruptedCount, requireSingleVerdicts(t, messages))
		}
	}
}

// listSmallOrderEncodings returns the 14 encodings of ZIP-215's test vectors:
// the 8 points of small order, and their 6 non-canonical encodings.
func listSmallOrderEncodings(t testing.TB) (encodings [][32]byte) {
	for _, point := range curve.EIGHT_TORSION {
		encodings = append(encodings, *curve.NewCompressedEdwardsY().SetEdwardsPoint(point))
	}
	ones := "ffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff"
	for _, text := range []string{
		"01" + fmt.Sprintf("%060d", 0) + "80", "ec" + ones + "ff", "ed" + ones + "7f", "ed" + ones + "ff", "ee" + ones + "7f",
		"ee" + ones + "ff",
	} {
		decoded, err := hex.DecodeString(text)
		require.NoError(t, err)
		encodings = append(encodings, [32]byte(decoded))
	}
	return encodings
}

func TestAcceptZIP215Vectors(t *testing.T) {
	messages := signMessages(rand.New(rand.NewPCG(3, 4)), 20, 5)
	for _, publicKey := range listSmallOrderEncodings(t) {
		for _, commitment := range listSmallOrderEncodings(t) {
			messages = append(messages, signedMessage{
				publicKey, [64]byte(slices.Concat(commitment[:], make([]byte, 32))), []byte("Zcash"), Hint{},
			})
		}
	}
	require.Equal(t, 20+14*14, requireSingleVerdicts(t, messages))
}

func TestRejectUnreducedScalar(t *testing.T) {
	messages := signMessages(rand.New(rand.NewPCG(5, 6)), 20, 5)
	var order [32]byte
	require.NoError(t, scalar.BASEPOINT_ORDER.ToBytes(order[:]))
	carry := 0
	for index, digit := range order {
		carry += int(messages[7].signature[32+index]) + int(digit)
		messages[7].signature[32+index], carry = byte(carry), carry>>8
	}
	require.Equal(t, 19, requireSingleVerdicts(t, messages))
}

// Without independent weights, two errors of opposite sign would cancel.
func TestRejectCancellingSignatures(t *testing.T) {
	messages := signMessages(rand.New(rand.NewPCG(7, 8)), 20, 1)
	messages[0].signature[32], messages[1].signature[32] = messages[1].signature[32], messages[0].signature[32]
	require.Equal(t, 18, requireSingleVerdicts(t, messages))
}

func FuzzVerify(f *testing.F) {
	valid := signMessages(rand.New(rand.NewPCG(9, 10)), 11, 4)
	f.Add(valid[0].publicKey[:], valid[0].signature[:], valid[0].message)
	for _, encoding := range listSmallOrderEncodings(f) {
		f.Add(encoding[:], encoding[:], []byte{})
	}
	f.Fuzz(func(t *testing.T, publicKey, signature, message []byte) {
		fuzzed := signedMessage{message: message}
		copy(fuzzed.publicKey[:], publicKey)
		copy(fuzzed.signature[:], signature)
		requireSingleVerdicts(t, slices.Insert(slices.Clone(valid), len(message)%len(valid), fuzzed))
	})
}

func BenchmarkVerify(b *testing.B) {
	for _, count := range []int{1, 4, 12, maxInterleavedCount, 200, 667, 3000} {
		messages := signMessages(rand.New(rand.NewPCG(1, 1)), count, 100_000)
		run := func(name string, verify func()) {
			b.Run(fmt.Sprintf("count=%d/%s", count, name), func(b *testing.B) {
				for b.Loop() {
					verify()
				}
				b.ReportMetric(b.Elapsed().Seconds()*1e6/float64(b.N*count), "us/signature")
			})
		}
		verifyWithLibrary := func() {
			batch := ed25519.NewBatchVerifierWithCapacity(count).ForceNoPublicKeyExpansion()
			for index := range messages {
				batch.AddWithOptions(messages[index].publicKey[:], messages[index].message, messages[index].signature[:], zip215)
			}
			batch.Verify(nil)
		}
		run("library", verifyWithLibrary)
		run("valid", func() { verifyMessages(messages) })
		keys := decompressSenders(messages)
		run("unhinted", func() { verifyWithoutHints(keys, messages) })
		messages[count/3].signature[32] ^= 1
		run("library-one-invalid", verifyWithLibrary)
		run("one-invalid", func() { verifyMessages(messages) })
		for index := range messages {
			messages[index].signature[33] ^= 1
		}
		run("all-invalid", func() { verifyMessages(messages) })
	}
}
