package session

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
)

// Each wave costs the whole network two broadcasts, so a slow network must not multiply the collectors.
// Nodes derive one order of candidates from the height and the wall clock. An asker walks down that
// order while it hears nothing, and a candidate that hears a better one passes its asks on.
const (
	// minTerm and termWaveCount give the time for which an order holds, and so the longest delay by a faulty collector.
	minTerm        = 8 * time.Second
	termWaveCount  = 16
	candidateCount = 32
	// maxWaveExtension is the number of wave periods for which late answers can keep a wave open.
	maxWaveExtension = 4
)

type election struct {
	term uint64
	// candidates are validator indexes, best first.
	candidates []int
	// activeRank is that of the best candidate whose challenge has been heard. It holds until activeDeadline.
	activeRank     int
	activeDeadline time.Duration
	// askedRank is the candidate that this node asks while none is active. It is replaced at askedDeadline.
	askedRank     int
	askedDeadline time.Duration
}

// getElection returns the election of the current term.
func (session *Session) getElection() *election {
	current := &session.recovery.election
	termLength := max(minTerm, termWaveCount*session.getWavePeriod())
	term := uint64(session.config.WallOrigin.Add(session.now).UnixNano() / int64(termLength))
	if current.candidates == nil || current.term != term {
		*current = election{term: term, askedRank: -1}
		for draw := range uint64(candidateCount) {
			if index := session.drawCandidate(term, draw); !slices.Contains(current.candidates, index) {
				current.candidates = append(current.candidates, index)
			}
		}
	}
	return current
}

// drawCandidate picks a validator pseudo-randomly, weighted by power.
func (session *Session) drawCandidate(term, draw uint64) int {
	var seed []byte
	for _, value := range []uint64{uint64(session.getHeight()), term, draw} {
		seed = binary.BigEndian.AppendUint64(seed, value)
	}
	digest, validators := sha256.Sum256(seed), session.view.State.Validators
	remaining := int64(binary.BigEndian.Uint64(digest[:]) % uint64(validators.TotalPower()))
	index := 0
	for ; remaining >= validators.At(index).Power; index++ {
		remaining -= validators.At(index).Power
	}
	return index
}

// getRank returns a validator's index among the candidates, or their number if it is none.
func (session *Session) getRank(address []byte) int {
	candidates := session.getElection().candidates
	index, found := session.findAttester(address)
	if rank := slices.Index(candidates, index); found && rank >= 0 {
		return rank
	}
	return len(candidates)
}

func (session *Session) getCandidate(rank int) chain.Address {
	return session.view.State.Validators.At(session.getElection().candidates[rank]).Address
}

// noteCollector records that a challenge of collector has been heard.
func (session *Session) noteCollector(collector []byte) {
	rank, election := session.getRank(collector), session.getElection()
	if rank < len(election.candidates) && (rank <= election.activeRank || session.now >= election.activeDeadline) {
		election.activeRank, election.activeDeadline = rank, session.now+(maxWaveExtension+1)*session.getWavePeriod()
	}
}

// findBetterCollector returns an active collector that ranks above this node's validator.
func (session *Session) findBetterCollector() (chain.Address, bool) {
	election := session.getElection()
	if session.now < election.activeDeadline && election.activeRank < session.getRank(session.address[:]) {
		return session.getCandidate(election.activeRank), true
	}
	return chain.Address{}, false
}

// chooseCollector returns the active collector, or else the first candidate not known or found to be silent.
func (session *Session) chooseCollector() chain.Address {
	election := session.getElection()
	if session.now < election.activeDeadline {
		return session.getCandidate(election.activeRank)
	}
	if session.now >= election.askedDeadline {
		for range election.candidates {
			election.askedRank = (election.askedRank + 1) % len(election.candidates)
			if reachable := session.view.Reachable; reachable == nil || reachable.Has(election.candidates[election.askedRank]) {
				break
			}
		}
		election.askedDeadline = session.now + 2*session.getWavePeriod()
	}
	return session.getCandidate(election.askedRank)
}
