package app

// tableSums holds the sums of the two tables of funds that users can enlarge without bound. It is neither hashed
// nor stored. Each write to those tables updates it, so that QuerySupply does not scan them.
type tableSums struct {
	balances, unbonding uint64
}

func (state *state) computeTableSums() (sums tableSums) {
	for position := range state.accounts.Len() {
		sums.balances += accountValue(state.accounts.Value(position)).balance()
	}
	for _, entry := range state.unbondings.Select(nil) {
		sums.unbonding += entry.Amount
	}
	return sums
}

// newSupplyView derives no part from the total, so that a client can check conservation.
func (state *state) newSupplyView() SupplyView {
	view := SupplyView{
		Total: state.TotalSupply, Balances: state.sums.balances, Unbonding: state.sums.unbonding, Burned: state.Burned,
		RewardReserve: state.RewardReserve, FeePool: state.FeePool, UnclaimedRewards: state.UnclaimedRewards,
	}
	for _, record := range state.validators.Select(nil) {
		view.Staked += record.Stake
	}
	return view
}
