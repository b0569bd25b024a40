package admin

import (
	"crypto/ed25519"

	"github.com/haltsafe/haltsafe/internal/chain"
)

// ProvePossession signs the statement that owner may register the named key as a validator.
func (a *Admin) ProvePossession(name string, owner chain.Address) (chain.Signature, error) {
	key, err := a.GetRegistry().FindKey(name)
	if err != nil {
		return chain.Signature{}, err
	}
	privateKey, err := a.home.GetPrivateKey(key.PublicKey)
	if err != nil {
		return chain.Signature{}, err
	}
	return chain.Signature(ed25519.Sign(ed25519.PrivateKey(privateKey), chain.GetPossessionSignBytes(owner))), nil
}
