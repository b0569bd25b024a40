package app

// The views are the JSON values of queries. Amounts are strings, because
// JavaScript numbers are exact only up to 2^53.

// AccountView is the value of QueryAccount.
type AccountView struct {
	Address Address `json:"address"`
	Balance uint64  `json:"balance,string"`
	// Nonce is the nonce of the account's next transaction.
	Nonce uint64 `json:"nonce,string"`
}

// ValidatorView is the value of QueryValidator, and an element of QueryValidators.
type ValidatorView struct {
	ConsensusAddress      Address `json:"consensus_address"`
	ConsensusKey          []byte  `json:"consensus_key"`
	Owner                 Address `json:"owner"`
	Name                  string  `json:"name"`
	Stake                 uint64  `json:"stake,string"`
	Power                 int64   `json:"power,string"`
	CommissionBasisPoints uint16  `json:"commission_basis_points"`
	UnclaimedCommission   uint64  `json:"unclaimed_commission,string"`
	Jailed                bool    `json:"jailed"`
	JailedUntilHeight     int64   `json:"jailed_until_height,string"`
	Tombstoned            bool    `json:"tombstoned"`
	MissedBlockCount      int64   `json:"missed_block_count"`
	// BlockSizeVote is the max_block_bytes for which the validator has voted, or zero.
	BlockSizeVote int64 `json:"block_size_vote,omitempty"`
	// NextKeyAddress is the address of the key that a pending rotation waits for.
	NextKeyAddress *Address `json:"next_key_address,omitempty"`
}

// DelegationsView is the value of QueryDelegations.
type DelegationsView struct {
	Delegations []DelegationView `json:"delegations"`
	Unbondings  []UnbondingView  `json:"unbondings"`
}

// DelegationView is one account's stake with one validator.
type DelegationView struct {
	Validator       Address `json:"validator"`
	Stake           uint64  `json:"stake,string"`
	UnclaimedReward uint64  `json:"unclaimed_reward,string"`
}

// UnbondingView is stake that returns to the balance at CompletionHeight.
type UnbondingView struct {
	Validator        Address `json:"validator"`
	Amount           uint64  `json:"amount,string"`
	CompletionHeight int64   `json:"completion_height,string"`
}

// FeesView is the value of QueryFees.
type FeesView struct {
	MinimumFee uint64 `json:"minimum_fee,string"`
	// RecordFee is the lowest fee, in the next block, of a transaction that enlarges the state.
	RecordFee uint64 `json:"record_fee,string"`
}

// SupplyView is the value of QuerySupply. The other fields add up to Total.
type SupplyView struct {
	Total            uint64 `json:"total,string"`
	Balances         uint64 `json:"balances,string"`
	Staked           uint64 `json:"staked,string"`
	Unbonding        uint64 `json:"unbonding,string"`
	RewardReserve    uint64 `json:"reward_reserve,string"`
	FeePool          uint64 `json:"fee_pool,string"`
	UnclaimedRewards uint64 `json:"unclaimed_rewards,string"`
	Burned           uint64 `json:"burned,string"`
}
