package chainwatch

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/safety/lease"
)

const (
	// consensusStateTimeout is short because a node that waits for a signature holds the mutex that the method needs.
	consensusStateTimeout = 2 * time.Second
	// The numbers of three steps of CometBFT's consensus.
	roundStepNewRound  = 2
	roundStepPrevote   = 4
	roundStepPrecommit = 6
)

// Report is what one RPC shows of the end of a chain. Nothing in it is verified, so it may only restrict a key.
type Report struct {
	Address      string `json:"address"`
	IsReference  bool   `json:"reference,omitempty"`
	Height       int64  `json:"height"`
	IsCatchingUp bool   `json:"catching_up,omitempty"`
	// HasVotes means that the node has shown the votes that it holds for the next height.
	HasVotes bool `json:"has_votes,omitempty"`
	// VotesError is the reason if it has not.
	VotesError string `json:"votes_error,omitempty"`
	// Progress changes with the node's round, step and number of votes.
	Progress string `json:"progress,omitempty"`
	// RoundHeight is the height at which the node has begun a round, and so the replay of its consensus log, or zero.
	RoundHeight int64 `json:"round_height,omitempty"`
	// AttachedKeys are those that the replica serves to this RPC's node.
	AttachedKeys []chain.PublicKey `json:"attached_keys,omitempty"`
	// DueVote is the last vote that a validator's node in this state has cast, or zero before the round's prevote.
	DueVote chain.Position `json:"due_vote,omitzero"`
	// Shown has the position of each key's highest vote.
	Shown Positions `json:"shown,omitempty"`
	// EarlierShown, in one report of each replica, has the highest votes that any of its RPCs has shown since its start.
	EarlierShown Positions `json:"earlier_shown,omitempty"`
	// Locks and EarlierLocks are the same for precommits for a block.
	Locks        Locks  `json:"locks,omitempty"`
	EarlierLocks Locks  `json:"earlier_locks,omitempty"`
	Error        string `json:"error,omitempty"`

	// prevotes are those of every round, in their text form.
	prevotes []string
}

// Positions has one position for each key.
type Positions map[chain.PublicKey]chain.Position

func (p Positions) raise(key chain.PublicKey, position chain.Position) {
	if position.Compare(p[key]) > 0 {
		p[key] = position
	}
}

// Locks has the last precommit for a block of each key.
type Locks map[chain.PublicKey]lease.Polka

// CheckHalt fails unless some RPC responds and none has a block above height.
func CheckHalt(reports []Report, height int64) error {
	hasAnswer := false
	errs := []error{errors.New("no RPC of the chain responds; start the node, and attach it with --rpc")}
	for _, report := range reports {
		if report.Height > height {
			return fmt.Errorf("RPC %s shows block %d, so the chain is not halted at height %d",
				report.Address, report.Height, height)
		}
		hasAnswer = hasAnswer || report.Error == ""
		errs = append(errs, fmt.Errorf("RPC %s: %s", report.Address, report.Error))
	}
	if !hasAnswer {
		return errors.Join(errs...)
	}
	return nil
}

// SetAttachedKeys gives each source's Report.AttachedKeys.
func (w *Watcher) SetAttachedKeys(attachedKeys map[Source][]chain.PublicKey) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.attachedKeys = attachedKeys
}

// InspectSources asks every source now.
func (w *Watcher) InspectSources(ctx context.Context) []Report {
	w.mutex.Lock()
	keys, attachedKeys, endpoints := w.keys, w.attachedKeys, slices.Collect(maps.Values(w.endpoints))
	w.mutex.Unlock()
	startTime := time.Now()
	reports := make([]Report, len(endpoints))
	var calls sync.WaitGroup
	for index, asked := range endpoints {
		calls.Go(func() {
			reports[index] = Report{
				Address: asked.name, IsReference: asked.IsReference, AttachedKeys: attachedKeys[asked.Source],
				Shown: Positions{}, Locks: Locks{},
			}
			if err := asked.rpc.fillReport(ctx, keys, &reports[index]); err != nil {
				reports[index].Error = fmt.Sprintf("%.300v", err)
			}
		})
	}
	calls.Wait()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.reports = reports
	w.inspectionTime = startTime
	for _, report := range reports {
		w.notePolka(report)
		if report.DueVote.Compare(w.dueVote) > 0 {
			w.dueVote = report.DueVote
		}
		for key, position := range report.Shown {
			w.shown.raise(key, position)
		}
		for key, lock := range report.Locks {
			w.locks[key] = w.locks[key].Merge(lock)
		}
	}
	if len(reports) > 0 {
		reports[0].EarlierShown = maps.Clone(w.shown)
		reports[0].EarlierLocks = maps.Clone(w.locks)
	}
	return reports
}

func (c *client) fillReport(ctx context.Context, keys []chain.PublicKey, report *Report) error {
	// The status comes last, so that it covers a block that was committed during the wait for the votes.
	if err := c.readRoundVotes(ctx, keys, report); err != nil {
		report.VotesError = fmt.Sprintf("%.300v", err)
	}
	report.HasVotes = report.VotesError == ""
	status, err := c.getStatus(ctx)
	if err != nil {
		return err
	}
	report.Height, report.IsCatchingUp = status.LatestHeight, status.IsCatchingUp
	if report.Height <= 0 {
		return nil
	}
	signed, err := c.getSignedHeader(ctx, report.Height)
	if err != nil {
		return err
	}
	for _, key := range keys {
		if findPrecommit(signed.Commit, key).IsPresent {
			report.Shown.raise(key, chain.Position{Height: report.Height, Round: signed.Commit.Round, Step: chain.StepPrecommit})
		}
	}
	return nil
}

// readRoundVotes reads consensus_state, which has votes as "Vote{INDEX:ADDRESS HEIGHT/ROUND/TYPE BLOCK ...".
func (c *client) readRoundVotes(ctx context.Context, keys []chain.PublicKey, report *Report) error {
	ctx, cancel := context.WithTimeout(ctx, consensusStateTimeout)
	defer cancel()
	var result struct {
		State struct {
			Position string `json:"height/round/step"`
			Rounds   []struct {
				Prevotes   []string `json:"prevotes"`
				Precommits []string `json:"precommits"`
			} `json:"height_vote_set"`
		} `json:"round_state"`
	}
	if err := c.call(ctx, "consensus_state", nil, &result); err != nil {
		return err
	}
	keysByFingerprint := map[string]chain.PublicKey{}
	for _, key := range keys {
		address := key.Address()
		keysByFingerprint[fmt.Sprintf("%X", address[:lease.FingerprintSize])] = key
	}
	voteCount := 0
	for _, round := range result.State.Rounds {
		report.prevotes = append(report.prevotes, round.Prevotes...)
		steps := map[chain.Step][]string{chain.StepPrevote: round.Prevotes, chain.StepPrecommit: round.Precommits}
		for step, votes := range steps {
			for _, vote := range votes {
				_, text, isVote := strings.Cut(vote, ":")
				if isVote {
					voteCount++
				}
				fingerprint, text, _ := strings.Cut(text, " ")
				key, isOwn := keysByFingerprint[fingerprint]
				if !isOwn {
					continue
				}
				position := chain.Position{Step: step}
				var block []byte
				if _, err := fmt.Sscanf(text, "%d/%d/%s %X", &position.Height, &position.Round, new(string), &block); err != nil {
					return fmt.Errorf("parse vote %.200q of consensus_state: %w", vote, err)
				}
				report.Shown.raise(key, position)
				lock := lease.Polka{Position: position}
				if copy(lock.Block[:], block); step == chain.StepPrecommit && lock.Block != [lease.FingerprintSize]byte{} {
					report.Locks[key] = report.Locks[key].Merge(lock)
				}
			}
		}
	}
	report.Progress = fmt.Sprintf("%.60s with %d votes", result.State.Position, voteCount)
	due, step := chain.Position{Step: chain.StepPrevote}, 0
	_, err := fmt.Sscanf(result.State.Position, "%d/%d/%d", &due.Height, &due.Round, &step)
	if step >= roundStepNewRound {
		report.RoundHeight = due.Height
	}
	if step >= roundStepPrecommit {
		due.Step = chain.StepPrecommit
	}
	if step >= roundStepPrevote {
		report.DueVote = due
	}
	return err
}
