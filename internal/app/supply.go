package app

// tableSums holds the sums of the two tables of funds that users can enlarge without bound. It is neither hashed
// nor stored. Each write to those tables updates it, so that QuerySupply does not scan them.
type tableSums struct {
	balances, unbonding uint64
}

func (s *state) computeTableSums() (sums tableSums) {
	for position := range s.accounts.Len() {
		sums.balances += accountValue(s.accounts.Value(position)).balance()
	}
	for _, entry := range s.unbondings.Select(nil) {
		sums.unbonding += entry.Amount
	}
	return sums
}

// newSupplyView derives no part from the total, so that a client can check conservation.
func (s *state) newSupplyView() SupplyView {
	view := SupplyView{
		Total: s.TotalSupply, Balances: s.sums.balances, Unbonding: s.sums.unbonding, Burned: s.Burned,
		RewardReserve: s.RewardReserve, FeePool: s.FeePool, UnclaimedRewards: s.UnclaimedRewards,
	}
	for _, record := range s.validators.Select(nil) {
		view.Staked += record.Stake
	}
	return view
}
