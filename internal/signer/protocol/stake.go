package protocol

// maxStakeLag is the number of heights by which the validators that a key's node shows may trail its chain.
const maxStakeLag = 5

// SignedHeights has, by chain ID, the highest mark of a Haltsafe key that can sign.
type SignedHeights map[string]int64

// AddStatuses raises the heights to those of statuses.
func (h SignedHeights) AddStatuses(statuses []*KeyStatus) {
	for _, status := range statuses {
		if !status.Key.Stock && status.Fence == nil && status.NodeCount > 0 && status.Power > 0 {
			h[status.Key.ChainID] = max(h[status.Key.ChainID], status.HighWaterMark.Height)
		}
	}
}

// AwaitsStake reports whether the key is known never to have signed, and is no validator at ProvenHeight. Without an
// intact record, its node or signedHeights must show that this height is current: a staked key whose node is behind
// looks the same.
func (s *KeyStatus) AwaitsStake(signedHeights SignedHeights) bool {
	return s.TotalPower > 0 && s.Power == 0 && s.Claims.Latest == nil && s.HighWaterMark.Height == 0 &&
		(s.State >= StateIntact || s.NodeReportsNoStake || s.hasCurrentValidators(signedHeights))
}

// IsInactive reports whether the key has signed, but has neither a node nor power at a height that signedHeights shows
// to be current. That is the state of the old key after a rotation. A jailed key without a node looks the same.
func (s *KeyStatus) IsInactive(signedHeights SignedHeights) bool {
	return s.TotalPower > 0 && s.Power == 0 && s.NodeCount == 0 && s.HighWaterMark.Height > 0 &&
		s.hasCurrentValidators(signedHeights)
}

// IsInService reports whether the key is expected to sign here, so that its fence is a fault.
func (s *KeyStatus) IsInService(signedHeights SignedHeights) bool {
	isUnused := !s.Key.Stock && s.NodeCount == 0 && s.HighWaterMark.Height == 0 && s.State >= StateIntact && s.Power == 0
	return !isUnused && !s.HasMoved() && !s.IsStopPlanned && !s.AwaitsStake(signedHeights) && !s.IsInactive(signedHeights)
}

func (s *KeyStatus) hasCurrentValidators(signedHeights SignedHeights) bool {
	signedHeight := signedHeights[s.Key.ChainID]
	return signedHeight > 0 && s.ProvenHeight+maxStakeLag >= signedHeight
}
