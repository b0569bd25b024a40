package protocol

// AwaitsStake reports whether the key is known never to have signed, and is no validator at ProvenHeight.
func (s *KeyStatus) AwaitsStake() bool {
	return s.TotalPower > 0 && s.Power == 0 && s.Claims.Latest == nil && s.HighWaterMark.Height == 0 &&
		s.State >= StateIntact
}
