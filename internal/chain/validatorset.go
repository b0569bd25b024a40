package chain

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	cmted25519 "github.com/cometbft/cometbft/crypto/ed25519"
	cmttypes "github.com/cometbft/cometbft/types"

	"github.com/haltsafe/haltsafe/internal/chain/chainpb"
	"github.com/haltsafe/haltsafe/internal/signature"
)

// MaxValidators bounds a validator set, and with it every bitmap and certificate.
const MaxValidators = 10_000

// Validator is a consensus key with its voting power.
type Validator struct {
	PublicKey PublicKey
	Address   Address
	Power     int64
}

// ValidatorSet is the immutable set of one height, ordered by descending power and then by address.
// It is safe for concurrent use.
type ValidatorSet struct {
	*membership
	priorities []int64
	// getEncoding returns the marshaled ToProto, which is part of three consecutive consensus hashes.
	getEncoding func() []byte

	mutex sync.Mutex
	// proposers lists the proposer index of each round computed so far; cursor has the priorities of the last.
	proposers []int
	cursor    []int64
}

// membership is shared between consecutive sets that differ only in proposer priorities.
type membership struct {
	validators []Validator
	indexes    map[Address]int
	totalPower int64
	hash       Hash
	calculator priorityCalculator
	// getPoints returns the decompressed public keys.
	getPoints func() []signature.Point
}

// NewValidatorSet returns the set of the first height. It ignores the Address fields.
func NewValidatorSet(validators []Validator) (*ValidatorSet, error) {
	if len(validators) == 0 {
		return nil, errors.New("validator set is empty")
	}
	return advanceCometSet(&cmttypes.ValidatorSet{}, validators)
}

// Advance returns the set of the following height, after updates. An update with zero power removes its key.
func (set *ValidatorSet) Advance(updates []Validator) (*ValidatorSet, error) {
	if len(updates) > 0 {
		return advanceCometSet(set.ToComet(), updates)
	}
	priorities := slices.Clone(set.priorities)
	return set.newSet(priorities, set.calculator.incrementPriorities(priorities)), nil
}

func advanceCometSet(comet *cmttypes.ValidatorSet, updates []Validator) (*ValidatorSet, error) {
	changes := make([]*cmttypes.Validator, len(updates))
	for index, update := range updates {
		changes[index] = cmttypes.NewValidator(cmted25519.PubKey(update.PublicKey[:]), update.Power)
	}
	if err := comet.UpdateWithChangeSet(changes); err != nil {
		return nil, fmt.Errorf("apply %d validator updates: %w", len(updates), err)
	}
	comet.IncrementProposerPriority(1)
	return wrapCometSet(comet)
}

// wrapCometSet takes ownership of comet.
func wrapCometSet(comet *cmttypes.ValidatorSet) (*ValidatorSet, error) {
	if comet.Size() > MaxValidators {
		return nil, fmt.Errorf("validator set has %d members, limit is %d", comet.Size(), MaxValidators)
	}
	totalPower, err := comet.TotalVotingPowerSafe()
	if err != nil {
		return nil, fmt.Errorf("sum voting power: %w", err)
	}
	members := &membership{
		indexes: make(map[Address]int, comet.Size()), totalPower: totalPower, hash: Hash(comet.Hash()),
		calculator: priorityCalculator{comet: comet},
	}
	members.getPoints = sync.OnceValue(members.decompressKeys)
	for index, validator := range comet.Validators {
		address := Address(validator.Address)
		members.validators = append(members.validators, Validator{
			PublicKey(validator.PubKey.Bytes()), address, validator.VotingPower,
		})
		members.indexes[address] = index
	}
	if len(members.indexes) != comet.Size() {
		return nil, errors.New("validator set lists a key twice")
	}
	priorities := make([]int64, comet.Size())
	readPriorities(priorities, comet)
	return members.newSet(priorities, Address(comet.Proposer.Address)), nil
}

func (m *membership) newSet(priorities []int64, proposer Address) *ValidatorSet {
	set := &ValidatorSet{membership: m, priorities: priorities, proposers: []int{m.indexes[proposer]}}
	set.getEncoding = sync.OnceValue(func() []byte { return MustMarshal(set.ToProto()) })
	return set
}

// Len returns the number of validators.
func (set *ValidatorSet) Len() int { return len(set.validators) }

// At returns the validator at index.
func (set *ValidatorSet) At(index int) Validator { return set.validators[index] }

// IndexOf returns the index of the validator with address.
func (set *ValidatorSet) IndexOf(address Address) (int, bool) {
	index, found := set.indexes[address]
	return index, found
}

// Hash returns the value of a header's ValidatorsHash. It covers keys and powers, not priorities.
func (set *ValidatorSet) Hash() Hash { return set.hash }

// TotalPower returns the sum of all voting power.
func (set *ValidatorSet) TotalPower() int64 { return set.totalPower }

// SumPower returns the voting power of signers. Indexes outside the set count as zero.
func (set *ValidatorSet) SumPower(signers Bitmap) int64 {
	var power int64
	for index := range signers.All() {
		if index < len(set.validators) {
			power += set.validators[index].Power
		}
	}
	return power
}

// HasQuorum reports whether power is strictly more than two thirds of the total.
func (set *ValidatorSet) HasQuorum(power int64) bool { return 3*power > 2*set.totalPower }

// ExceedsOneThird reports whether power is strictly more than one third of the total.
func (set *ValidatorSet) ExceedsOneThird(power int64) bool { return 3*power > set.totalPower }

// ProposerAt returns the index of the proposer of round. The first call for a round costs time
// linear in it, so callers bound rounds that come from the network.
func (set *ValidatorSet) ProposerAt(round int32) int {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	for len(set.proposers) <= int(round) {
		if set.cursor == nil {
			set.cursor = slices.Clone(set.priorities)
		}
		set.proposers = append(set.proposers, set.indexes[set.calculator.incrementPriorities(set.cursor)])
	}
	return set.proposers[round]
}

// ToComet returns a copy of the set as CometBFT's type, with proposer priorities.
func (set *ValidatorSet) ToComet() *cmttypes.ValidatorSet {
	return set.calculator.copySet(set.priorities, set.ProposerAt(0))
}

// ToProto converts the set to its wire form. A nil set gives nil.
func (set *ValidatorSet) ToProto() *chainpb.ValidatorSet {
	if set == nil {
		return nil
	}
	wire := &chainpb.ValidatorSet{
		ProposerIndex: uint32(set.ProposerAt(0)), Validators: make([]*chainpb.Validator, set.Len()),
	}
	entries := make([]chainpb.Validator, set.Len())
	for index := range entries {
		entry, validator := &entries[index], &set.validators[index]
		entry.PublicKey, entry.Power, entry.Priority = validator.PublicKey[:], validator.Power, set.priorities[index]
		wire.Validators[index] = entry
	}
	return wire
}

// ValidatorSetFromProto checks and converts a wire set.
func ValidatorSetFromProto(wire *chainpb.ValidatorSet) (*ValidatorSet, error) {
	if int(wire.GetProposerIndex()) >= len(wire.GetValidators()) {
		return nil, fmt.Errorf("proposer index %d is outside a set of %d validators", wire.GetProposerIndex(),
			len(wire.GetValidators()))
	}
	comet := &cmttypes.ValidatorSet{}
	for index, entry := range wire.GetValidators() {
		var key PublicKey
		if err := CopyExact("validator public key", key[:], entry.GetPublicKey()); err != nil {
			return nil, err
		}
		if entry.GetPower() <= 0 {
			return nil, fmt.Errorf("validator %d has power %d, expected a positive value", index, entry.GetPower())
		}
		validator := cmttypes.NewValidator(cmted25519.PubKey(key[:]), entry.GetPower())
		validator.ProposerPriority = entry.GetPriority()
		comet.Validators = append(comet.Validators, validator)
	}
	comet.Proposer = comet.Validators[wire.GetProposerIndex()]
	return wrapCometSet(comet)
}
