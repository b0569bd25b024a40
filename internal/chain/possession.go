package chain

// GetPossessionSignBytes returns what a consensus key signs to let the account owner register it as a
// validator. It names no chain, because the owner's transaction does.
func GetPossessionSignBytes(owner Address) []byte {
	return append(NewSigningDomain("possession/1", ""), owner[:]...)
}
