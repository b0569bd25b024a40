// Package transaction defines the wire format of the built-in application's
// transactions. The layout is fixed-width, so decoding allocates nothing and
// each transaction has exactly one encoding:
//
//	version 1 | kind 1 | chain tag 4 | sender key 32 | nonce 8 | fee 8 |
//	body | memo length 2 | memo | hint 32 | signature 64
//
// Integers are big-endian. The signature covers the chain's Domain followed
// by every byte before the hint, which is a function of the key and the signature (see
// signature.Hint).
package transaction

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signature"
)

// Sizes and limits of the format.
const (
	Version = 1
	// SignatureSize is the length of the hint and the signature.
	SignatureSize = signature.HintSize + ed25519.SignatureSize
	// TransferSize is the length of a transfer with an empty memo.
	TransferSize = headerSize + AddressSize + 8 + memoLengthSize + SignatureSize
	MaxMemoSize  = math.MaxUint16
	MaxNameSize  = 32
	// BasisPointsPerUnit is 100% in basis points.
	BasisPointsPerUnit = 10_000

	headerSize     = 54
	memoLengthSize = 2
)

// ErrMalformed is the cause of every decoding and validation error.
var ErrMalformed = errors.New("malformed transaction")

// Kind selects the operation and the layout of the body.
type Kind uint8

// The operations, each with the fields of its body.
const (
	KindTransfer        Kind = iota + 1 // Target (recipient), Amount
	KindCreateValidator                 // ConsensusKey, Amount, CommissionBasisPoints, Name, PossessionProof
	KindDelegate                        // Target (validator), Amount
	KindUndelegate                      // Target (validator), Amount
	KindWithdrawRewards                 // Target (validator)
	KindUnjail                          // Target (validator)
	// The following kinds need rules version 2.
	KindSetCommission // Target (validator), CommissionBasisPoints
	KindSetOwner      // Target (validator), Owner
	KindRotateKey     // Target (validator), ConsensusKey, PossessionProof
	// KindVoteBlockSize needs rules version 4. An Amount of zero withdraws the vote.
	KindVoteBlockSize // Target (validator), Amount (max_block_bytes)
)

var bodySizes = [...]int{
	KindTransfer:        AddressSize + 8,
	KindCreateValidator: 32 + 8 + 2 + MaxNameSize + ed25519.SignatureSize,
	KindDelegate:        AddressSize + 8,
	KindUndelegate:      AddressSize + 8,
	KindWithdrawRewards: AddressSize,
	KindUnjail:          AddressSize,
	KindSetCommission:   AddressSize + 2,
	KindSetOwner:        2 * AddressSize,
	KindRotateKey:       AddressSize + 32 + ed25519.SignatureSize,
	KindVoteBlockSize:   AddressSize + 8,
}

func (k Kind) isKnown() bool { return k >= KindTransfer && k <= KindVoteBlockSize }

// Domain binds a signature to one chain and to this format.
type Domain [sha256.Size]byte

// ChainTag is the start of a Domain. It is sent with the transaction only so
// that a wrong chain ID gets its own error.
type ChainTag [4]byte

// NewDomain returns the signing domain of chainID.
func NewDomain(chainID string) Domain {
	return sha256.Sum256([]byte("haltsafe/transaction/v1/" + chainID))
}

// Tag returns the chain tag of the domain.
func (d Domain) Tag() ChainTag { return ChainTag(d[:4]) }

// Name is a validator's display name, padded with zero bytes.
type Name [MaxNameSize]byte

// ParseName accepts up to MaxNameSize bytes of printable UTF-8.
func ParseName(text string) (Name, error) {
	var name Name
	isUnprintable := func(character rune) bool { return !unicode.IsPrint(character) }
	if len(text) > MaxNameSize || !utf8.ValidString(text) || strings.ContainsFunc(text, isUnprintable) {
		return name, fmt.Errorf("name %.80q is not printable UTF-8 of at most %d bytes", text, MaxNameSize)
	}
	copy(name[:], text)
	return name, nil
}

// String returns the name without its padding.
func (n Name) String() string { return string(bytes.TrimRight(n[:], "\x00")) }

// Transaction is one operation of one account.
type Transaction struct {
	Kind Kind
	// ChainTag and SenderKey are set by Decode and ignored by Sign.
	ChainTag  ChainTag
	SenderKey [32]byte
	Nonce     uint64
	Fee       uint64

	Target                Address
	Owner                 Address
	Amount                uint64
	ConsensusKey          [32]byte
	CommissionBasisPoints uint16
	Name                  Name
	// PossessionProof is the signature by ConsensusKey that names the sender as its owner.
	PossessionProof *[ed25519.SignatureSize]byte

	Memo []byte
}

// Validate checks the rules that need no state.
func (t *Transaction) Validate() error {
	switch {
	case !t.Kind.isKnown():
		return fmt.Errorf("%w: unknown kind %d", ErrMalformed, t.Kind)
	case len(t.Memo) > MaxMemoSize:
		return fmt.Errorf("%w: memo has %d bytes, limit %d", ErrMalformed, len(t.Memo), MaxMemoSize)
	case (t.Kind == KindCreateValidator || t.Kind == KindRotateKey) && t.PossessionProof == nil:
		return fmt.Errorf("%w: a new consensus key has no proof of possession", ErrMalformed)
	case t.CommissionBasisPoints > BasisPointsPerUnit:
		return fmt.Errorf("%w: commission is %d basis points, limit %d", ErrMalformed, t.CommissionBasisPoints,
			BasisPointsPerUnit)
	case t.Kind == KindVoteBlockSize && t.Amount != 0 &&
		(t.Amount < chain.MinBlockBytesLimit || t.Amount > chain.MaxBlockBytesLimit):
		return fmt.Errorf("%w: max_block_bytes is %d, expected %d to %d, or 0 to withdraw a vote", ErrMalformed, t.Amount,
			chain.MinBlockBytesLimit, chain.MaxBlockBytesLimit)
	case t.Kind != KindCreateValidator:
		return nil
	}
	if _, err := ParseName(t.Name.String()); err != nil {
		return fmt.Errorf("%w: %w", ErrMalformed, err)
	}
	return nil
}

// Sign returns the signed encoding of a transaction that passes Validate.
// privateKey is a 64-byte ed25519 key: the seed, then the public key.
func (t *Transaction) Sign(domain Domain, privateKey []byte) []byte {
	return t.encodeSigned(domain, privateKey, false)
}

// SignUnique is Sign with a randomized signature, so that no two calls return the same transaction.
func (t *Transaction) SignUnique(domain Domain, privateKey []byte) []byte {
	return t.encodeSigned(domain, privateKey, true)
}

func (t *Transaction) encodeSigned(domain Domain, privateKey ed25519.PrivateKey, isRandomized bool) []byte {
	tag := domain.Tag()
	message := make([]byte, 0, len(domain)+headerSize+bodySizes[t.Kind]+memoLengthSize+len(t.Memo)+SignatureSize)
	message = append(message, domain[:]...)
	message = append(message, Version, byte(t.Kind))
	message = append(message, tag[:]...)
	message = append(message, privateKey[ed25519.SeedSize:]...)
	message = binary.BigEndian.AppendUint64(message, t.Nonce)
	message = binary.BigEndian.AppendUint64(message, t.Fee)
	message = t.appendBody(message)
	message = binary.BigEndian.AppendUint16(message, uint16(len(t.Memo)))
	message = append(message, t.Memo...)
	signatureBytes, err := privateKey.Sign(nil, message, &ed25519.Options{AddedRandomness: isRandomized})
	if err != nil {
		panic(err) // As ed25519.Sign does, for a key of the wrong size.
	}
	hint := signature.ComputeHint((*[32]byte)(privateKey[ed25519.SeedSize:]),
		(*[ed25519.SignatureSize]byte)(signatureBytes))
	return slices.Clip(append(append(message, hint[:]...), signatureBytes...)[len(domain):])
}

func (t *Transaction) appendBody(buffer []byte) []byte {
	switch t.Kind {
	case KindCreateValidator:
		buffer = append(buffer, t.ConsensusKey[:]...)
		buffer = binary.BigEndian.AppendUint64(buffer, t.Amount)
		buffer = binary.BigEndian.AppendUint16(buffer, t.CommissionBasisPoints)
		return append(append(buffer, t.Name[:]...), t.PossessionProof[:]...)
	case KindSetCommission:
		return binary.BigEndian.AppendUint16(append(buffer, t.Target[:]...), t.CommissionBasisPoints)
	case KindSetOwner:
		return slices.Concat(buffer, t.Target[:], t.Owner[:])
	case KindRotateKey:
		return slices.Concat(buffer, t.Target[:], t.ConsensusKey[:], t.PossessionProof[:])
	case KindWithdrawRewards, KindUnjail:
		return append(buffer, t.Target[:]...)
	default:
		return binary.BigEndian.AppendUint64(append(buffer, t.Target[:]...), t.Amount)
	}
}

// Decode parses encoded without verifying its signature. Memo and PossessionProof alias encoded.
func Decode(encoded []byte) (transaction Transaction, err error) {
	if len(encoded) < headerSize {
		return transaction, fmt.Errorf("%w: %d bytes are less than the header's %d", ErrMalformed, len(encoded), headerSize)
	}
	transaction.Kind = Kind(encoded[1])
	if encoded[0] != Version || !transaction.Kind.isKnown() {
		return transaction, fmt.Errorf("%w: unknown version %d or kind %d", ErrMalformed, encoded[0], encoded[1])
	}
	memoOffset := headerSize + bodySizes[transaction.Kind] + memoLengthSize
	memoSize := len(encoded) - memoOffset - SignatureSize
	if memoSize < 0 || memoSize != int(binary.BigEndian.Uint16(encoded[memoOffset-memoLengthSize:])) {
		return transaction, fmt.Errorf("%w: length %d does not match kind %d and the memo length", ErrMalformed, len(encoded),
			encoded[1])
	}
	transaction.ChainTag = ChainTag(encoded[2:])
	transaction.SenderKey = [32]byte(encoded[6:])
	transaction.Nonce = binary.BigEndian.Uint64(encoded[38:])
	transaction.Fee = binary.BigEndian.Uint64(encoded[46:])
	transaction.decodeBody(encoded[headerSize:])
	transaction.Memo = encoded[memoOffset : memoOffset+memoSize]
	return transaction, transaction.Validate()
}

func (t *Transaction) decodeBody(body []byte) {
	switch t.Kind {
	case KindCreateValidator:
		t.ConsensusKey = [32]byte(body)
		t.Amount = binary.BigEndian.Uint64(body[32:])
		t.CommissionBasisPoints = binary.BigEndian.Uint16(body[40:])
		t.Name = Name(body[42:])
		t.PossessionProof = (*[ed25519.SignatureSize]byte)(body[42+MaxNameSize:])
	case KindSetCommission:
		t.Target = Address(body)
		t.CommissionBasisPoints = binary.BigEndian.Uint16(body[AddressSize:])
	case KindSetOwner:
		t.Target = Address(body)
		t.Owner = Address(body[AddressSize:])
	case KindRotateKey:
		t.Target = Address(body)
		t.ConsensusKey = [32]byte(body[AddressSize:])
		t.PossessionProof = (*[ed25519.SignatureSize]byte)(body[AddressSize+32:])
	case KindWithdrawRewards, KindUnjail:
		t.Target = Address(body)
	default:
		t.Target = Address(body)
		t.Amount = binary.BigEndian.Uint64(body[AddressSize:])
	}
}

// SplitSignature separates a transaction that Decode accepts into the bytes
// that are signed after the Domain, the hint and the signature.
func SplitSignature(encoded []byte) (signed []byte, hint *signature.Hint, signatureBytes *[ed25519.SignatureSize]byte) {
	offset := len(encoded) - SignatureSize
	return encoded[:offset], (*signature.Hint)(encoded[offset:]),
		(*[ed25519.SignatureSize]byte)(encoded[offset+signature.HintSize:])
}
