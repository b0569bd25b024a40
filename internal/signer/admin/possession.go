package admin

import (
	"crypto/ed25519"

	"github.com/haltsafe/haltsafe/internal/chain"
)

// ProvePossession signs the statement that owner may register the named key as a validator.
func (admin *Admin) ProvePossession(name string, owner chain.Address) (chain.Signature, error) {
	key, err := admin.GetRegistry().FindKey(name)
	if err != nil {
		return chain.Signature{}, err
	}
	privateKey, err := admin.home.GetPrivateKey(key.PublicKey)
	if err != nil {
		return chain.Signature{}, err
	}
	return chain.Signature(ed25519.Sign(ed25519.PrivateKey(privateKey), chain.GetPossessionSignBytes(owner))), nil
}
