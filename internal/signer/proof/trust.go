package proof

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"math"
	"slices"

	cmttypes "github.com/cometbft/cometbft/types"

	"github.com/haltsafe/haltsafe/internal/chain"
)

// ErrUntrusted means that too few of the validators that the verifier trusts have signed a proof.
var ErrUntrusted = errors.New("proof does not follow from the trust root")

// TrustRoot is a height of a chain that needs no proof. No proof follows from a root without validators.
type TrustRoot struct {
	GenesisHash chain.Hash `json:"genesis_hash,omitzero"`
	// Height is the one that Validators sign.
	Height int64 `json:"height,omitempty"`
	// Hash is that of the header at Height-1, or at the first height a digest of the genesis state.
	Hash chain.Hash `json:"hash,omitzero"`
	// Expiry is the Unix time in nanoseconds until which Validators can be punished.
	Expiry     int64           `json:"expiry,omitempty,string"`
	Validators []RootValidator `json:"validators,omitempty"`
}

// IsReplacedBy reports whether other belongs to another chain than r. One genesis file has another hash at height 1
// once InitChain has changed its state.
func (r TrustRoot) IsReplacedBy(other TrustRoot) bool {
	return r.GenesisHash != other.GenesisHash || r.Height == other.Height && r.Hash != other.Hash
}

// NewValidatorSet returns the set that signs Height.
func (r TrustRoot) NewValidatorSet() (*chain.ValidatorSet, error) {
	validators := make([]chain.Validator, len(r.Validators))
	for index, validator := range r.Validators {
		validators[index] = chain.Validator{PublicKey: validator.PublicKey, Power: validator.Power}
	}
	return chain.NewValidatorSet(validators)
}

// RootValidator is a member of a trusted validator set.
type RootValidator struct {
	PublicKey chain.PublicKey `json:"public_key"`
	Power     int64           `json:"power"`
}

// NewTrustRoot returns the root that trusts the height after state.
func NewTrustRoot(state *chain.State) TrustRoot {
	trusted := anchor{
		genesisHash: state.GenesisHash, number: state.Height + 1, hash: state.LastBlockID.Hash,
		expiry: computeExpiry(state.LastBlockID.Time, state.Params), validators: state.Validators,
	}
	if state.IsGenesis() {
		trusted.hash = hashGenesisState(state)
	}
	return trusted.TrustRoot()
}

// NewHeaderTrustRoot returns the root that trusts the height after header. validators, in any order, sign that height.
func NewHeaderTrustRoot(
	genesisHash chain.Hash, params chain.Params, header *cmttypes.Header, validators []chain.Validator,
) (TrustRoot, error) {
	set, err := chain.NewValidatorSet(validators)
	if err != nil {
		return TrustRoot{}, err
	}
	if hash := set.Hash(); !bytes.Equal(hash[:], header.NextValidatorsHash) {
		return TrustRoot{}, fmt.Errorf("validator set has hash %v, expected %v", hash, header.NextValidatorsHash)
	}
	trusted := anchor{
		genesisHash: genesisHash, number: header.Height + 1, hash: (&chain.Block{Header: *header}).Hash(),
		expiry: computeExpiry(header.Time.UnixNano(), params), validators: set,
	}
	return trusted.TrustRoot(), nil
}

// anchor is a TrustRoot with a decoded validator set.
type anchor struct {
	genesisHash chain.Hash
	number      int64
	hash        chain.Hash
	// parentHash is that of the header before the one with hash, or zero if it is unknown.
	parentHash chain.Hash
	expiry     int64
	validators *chain.ValidatorSet
}

// TrustRoot returns the root from which a verifier can continue after a restart.
func (a *anchor) TrustRoot() TrustRoot {
	root := TrustRoot{GenesisHash: a.genesisHash, Height: a.number, Hash: a.hash, Expiry: a.expiry}
	for index := range a.validators.Len() {
		validator := a.validators.At(index)
		root.Validators = append(root.Validators, RootValidator{validator.PublicKey, validator.Power})
	}
	return root
}

// chooseAnchor returns the highest of root and known. The validators of a lower one may have left since.
func chooseAnchor(root TrustRoot, known []*Height) (*anchor, error) {
	highest := &anchor{genesisHash: root.GenesisHash, number: root.Height, hash: root.Hash, expiry: root.Expiry}
	for _, height := range known {
		if height.number >= highest.number {
			highest = &height.anchor
		}
	}
	if highest.validators != nil {
		return highest, nil
	}
	var err error
	highest.validators, err = root.NewValidatorSet()
	if err != nil {
		return nil, fmt.Errorf("the signer has no valid trust root for the chain; run `haltsafe signer pin`: %w", err)
	}
	return highest, nil
}

// hashGenesisState leaves out the application hash, which an administrator cannot derive from the genesis file.
func hashGenesisState(state *chain.State) chain.Hash {
	params, validators, claims := state.Params.Hash(), state.Validators.Hash(), state.Claims.Hash()
	domain := chain.NewSigningDomain(fmt.Sprintf("genesis-state/%d", state.Rules), state.ChainID)
	return sha256.Sum256(slices.Concat(domain, state.GenesisHash[:], params[:], validators[:], claims[:],
		chain.MustMarshal(state.LastBlockID.ToProto())))
}

func computeExpiry(blockTime int64, params chain.Params) int64 {
	return blockTime + min(int64(params.GetEvidencePeriod()), math.MaxInt64-max(blockTime, 0))
}
