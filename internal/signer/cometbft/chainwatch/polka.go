package chainwatch

import (
	"fmt"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/safety/lease"
)

type fingerprint = [lease.FingerprintSize]byte

// findPolka returns the latest polka for a block at the height after observation, or the zero value. prevotes are in
// the text form of consensus_state. Validators whose keys are not ed25519 do not count.
func findPolka(prevotes []string, observation *lease.Observation) (latest lease.Polka) {
	powers, sums := map[fingerprint]int64{}, map[lease.Polka]int64{}
	for key, power := range observation.Powers {
		address := key.Address()
		powers[fingerprint(address[:])] = power
	}
	for _, text := range prevotes {
		var address, block []byte
		position := chain.Position{Step: chain.StepPrevote}
		_, err := fmt.Sscanf(text, "Vote{%d:%X %d/%d/%s %X",
			new(int), &address, &position.Height, &position.Round, new(string), &block)
		if err != nil || len(address) != lease.FingerprintSize || len(block) != lease.FingerprintSize ||
			position.Height != observation.Height+1 || fingerprint(block) == (fingerprint{}) {
			continue
		}
		polka := lease.Polka{Position: position, Block: fingerprint(block)}
		sums[polka] += powers[fingerprint(address)]
		if 3*sums[polka] > 2*observation.TotalPower && position.Compare(latest.Position) > 0 {
			latest = polka
		}
	}
	return latest
}

// notePolka trusts only an attached node, which could as well move a key's lock by asking for a precommit.
func (w *Watcher) notePolka(report Report) {
	if report.IsReference || w.published == nil {
		return
	}
	polka := findPolka(report.prevotes, w.published)
	if w.polka.Position.Height != w.published.Height+1 || polka.Position.Compare(w.polka.Position) > 0 {
		w.polka = polka
	}
}
