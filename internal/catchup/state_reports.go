package catchup

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
)

const (
	// A request is a height, and its answer adds the hash of the engine state after that height.
	stateRequestBytes = 8
	stateReportBytes  = stateRequestBytes + sha256.Size
	// A node that lacks the current validator set accepts 20 routed messages a second from each peer.
	stateRequestInterval = time.Second
	maxStateRequests     = 20
)

// stateReports holds the engine state that each validator claims for the block after before.
type stateReports struct {
	mutex       sync.Mutex
	before      *chain.State
	hashes      map[chain.Address]chain.Hash
	requestTime time.Time
	// ownHash is that of ownState, which can take a megabyte.
	ownState *chain.State
	ownHash  chain.Hash
}

func hashState(state *chain.State) chain.Hash {
	return sha256.Sum256(chain.MustMarshal(state.ToProto()))
}

// takeTargets collects reports on the block after before from now on, and returns the validators to ask next.
func (r *stateReports) takeTargets(before *chain.State) (targets []chain.Address) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.before == nil || r.before.Height != before.Height {
		r.before, r.hashes = before, map[chain.Address]chain.Hash{}
	}
	if time.Since(r.requestTime) < stateRequestInterval {
		return nil
	}
	r.requestTime = time.Now()
	for _, index := range rand.Perm(before.Validators.Len()) {
		address := before.Validators.At(index).Address
		if _, hasReported := r.hashes[address]; !hasReported && len(targets) < maxStateRequests {
			targets = append(targets, address)
		}
	}
	return targets
}

func (r *stateReports) addReport(validator chain.Address, height int64, hash chain.Hash) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.before != nil && height == r.before.Height+1 && r.before.Validators.GetPower(validator) > 0 {
		r.hashes[validator] = hash
	}
}

// sumPower requires the mutex.
func (r *stateReports) sumPower(hash chain.Hash) (agreeingPower, dissentingPower int64) {
	for validator, reported := range r.hashes {
		if power := r.before.Validators.GetPower(validator); reported == hash {
			agreeingPower += power
		} else {
			dissentingPower += power
		}
	}
	return agreeingPower, dissentingPower
}

// isProven reports whether over a third of the power has reported hash. It must follow takeTargets.
func (r *stateReports) isProven(hash chain.Hash) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	power, _ := r.sumPower(hash)
	return r.before.Validators.ExceedsOneThird(power)
}

// sumReports is execution.KnownOutcome.SumReports.
func (r *stateReports) sumReports(state *chain.State) (agreeingPower, dissentingPower int64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.before == nil || r.before.Height+1 != state.Height {
		return 0, 0
	}
	return r.sumPower(hashState(state))
}

func (r *stateReports) hashOwnState(state *chain.State) chain.Hash {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.ownState != state {
		r.ownState, r.ownHash = state, hashState(state)
	}
	return r.ownHash
}

// requestStateReports also reaches validators that are no direct peers.
func (s *Syncer) requestStateReports(before *chain.State) {
	for _, validator := range s.reports.takeTargets(before) {
		if s.hasKey() { // An answer is routed by its recipient's key.
			s.config.SendToValidator(validator, binary.BigEndian.AppendUint64(nil, uint64(before.Height+1)))
		}
	}
}

// HandleRoutedMessage processes what a node of the authenticated validator origin has passed to SendToValidator.
func (s *Syncer) HandleRoutedMessage(origin chain.Address, payload []byte) error {
	if len(payload) != stateRequestBytes && len(payload) != stateReportBytes {
		return fmt.Errorf("catch-up message has %d bytes, expected %d or %d", len(payload), stateRequestBytes,
			stateReportBytes)
	}
	height, state := int64(binary.BigEndian.Uint64(payload)), s.config.Executor.State()
	switch {
	case len(payload) == stateReportBytes:
		s.reports.addReport(origin, height, chain.Hash(payload[stateRequestBytes:]))
	case height == state.Height && state.Validators.GetPower(origin) > 0:
		hash := s.reports.hashOwnState(state)
		s.config.SendToValidator(origin, append(payload, hash[:]...))
	}
	return nil
}
