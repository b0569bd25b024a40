package transaction

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"strings"
)

// AddressSize is the length of an Address in bytes.
const AddressSize = 20

// Address identifies an account or a validator. As in CometBFT, it is the
// start of the SHA-256 hash of an ed25519 public key.
type Address [AddressSize]byte

// DeriveAddress returns the address of publicKey.
func DeriveAddress(publicKey [32]byte) Address {
	hash := sha256.Sum256(publicKey[:])
	return Address(hash[:AddressSize])
}

// ParseAddress decodes 40 hexadecimal digits in either letter case, with an
// optional 0x prefix and surrounding white space.
func ParseAddress(text string) (Address, error) {
	decoded, err := hex.DecodeString(strings.TrimPrefix(strings.ToLower(strings.TrimSpace(text)), "0x"))
	if err != nil || len(decoded) != AddressSize {
		return Address{}, fmt.Errorf("address %.80q is not %d hexadecimal digits", text, 2*AddressSize)
	}
	return Address(decoded), nil
}

// String returns the address in uppercase hexadecimal.
func (a Address) String() string {
	return strings.ToUpper(hex.EncodeToString(a[:]))
}

// MarshalText implements encoding.TextMarshaler.
func (a Address) MarshalText() ([]byte, error) {
	return []byte(a.String()), nil
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (a *Address) UnmarshalText(text []byte) (err error) {
	*a, err = ParseAddress(string(text))
	return err
}
