//go:build integration

package promises_test

import (
	"bufio"
	"bytes"
	"encoding/hex"
	"encoding/json"
	"errors"
	"io"
	"slices"
	"strings"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
)

// historyLine has the fields that the checks read from any record of a --history file.
type historyLine struct {
	signatureAnswer
	commitAnswer
	Type           string   `json:"type"`
	Time           int64    `json:"time"`
	Round          int64    `json:"round"`
	ValidatorsHash string   `json:"validators_hash"`
	Hash           string   `json:"hash"`
	Keys           [][]byte `json:"keys"`
	Powers         []int64  `json:"powers"`
	Description    string   `json:"description"`
}

// scenarioHistory holds the lines of a --history file by record type.
type scenarioHistory map[string][]historyLine

func readHistory(reader io.Reader) (scenarioHistory, error) {
	history, lines := scenarioHistory{}, bufio.NewReader(reader)
	for {
		text, err := lines.ReadBytes('\n')
		if errors.Is(err, io.EOF) {
			return history, nil // A kill can leave an incomplete last line, whose signature never left the process.
		} else if err != nil {
			return nil, err
		}
		var line historyLine
		// Other record types may give a field name another type.
		err = json.Unmarshal(text, &line)
		if line.Type == "" || slices.Contains([]string{"run", "signature", "commit", "validators", "event"}, line.Type) {
			if err != nil {
				return nil, err
			}
			history[line.Type] = append(history[line.Type], line)
		}
	}
}

// toRecord returns the commits, and the signatures of the keys for which isIncluded holds.
func (h scenarioHistory) toRecord(isIncluded func(publicKey string) bool) *record {
	result := &record{}
	for _, line := range h["signature"] {
		if isIncluded(string(line.PublicKey)) {
			result.signatures = append(result.signatures, line.signatureAnswer)
		}
	}
	for _, line := range h["commit"] {
		result.commits = append(result.commits, line.commitAnswer)
	}
	return result
}

// ballot is the content of a vote. blockHash is hexadecimal in upper case, and empty for nil.
type ballot struct {
	height, round int64
	step          cmtproto.SignedMsgType
	blockHash     string
}

type signedVote struct {
	ballot
	publicKey string
	time      int64
}

// tally holds every vote of a history, and the validator set of each committed height.
type tally struct {
	votes []signedVote
	// signingTimes holds the time of each key's first signature of a ballot.
	signingTimes map[ballot]map[string]int64
	validators   map[int64]historyLine
}

func newTally(history scenarioHistory) tally {
	result := tally{signingTimes: map[ballot]map[string]int64{}, validators: map[int64]historyLine{}}
	for _, line := range history["signature"] {
		// checkSignatures reports sign bytes that do not decode.
		if position, blockHash, err := decodeSlot(line.signatureAnswer); err == nil &&
			position.step != cmtproto.ProposalType {
			content := ballot{position.height, position.round, position.step, strings.ToUpper(hex.EncodeToString(blockHash))}
			if result.signingTimes[content] == nil {
				result.signingTimes[content] = map[string]int64{}
			}
			if first, exists := result.signingTimes[content][position.publicKey]; !exists || line.Time < first {
				result.signingTimes[content][position.publicKey] = line.Time
			}
			result.votes = append(result.votes, signedVote{content, position.publicKey, line.Time})
		}
	}
	for _, commit := range history["commit"] {
		if index := slices.IndexFunc(history["validators"],
			func(set historyLine) bool { return set.Hash == commit.ValidatorsHash }); index >= 0 {
			result.validators[commit.Height] = history["validators"][index]
		}
	}
	return result
}

// hasQuorum counts only the signatures from before a time, so that no vote justifies itself.
func (t tally) hasQuorum(content ballot, before int64) bool {
	var signedPower, totalPower int64
	set := t.validators[content.height]
	for index, key := range set.Keys {
		totalPower += set.Powers[index]
		if time, exists := t.signingTimes[content][string(key)]; exists && time < before {
			signedPower += set.Powers[index]
		}
	}
	return 3*signedPower > 2*totalPower
}

// checkQuorums verifies that the history has the precommits behind each commit, and the polka behind each honest
// precommit. So it is not free of double signatures merely because it lacks signatures.
func checkQuorums(history scenarioHistory, isHonest func(publicKey string) bool) (found violations) {
	tally := newTally(history)
	for _, commit := range history["commit"] {
		if !tally.hasQuorum(ballot{commit.Height, commit.Round, cmtproto.PrecommitType, strings.ToUpper(commit.BlockHash)},
			commit.Time) {
			found.addf("%s committed %d/%d without a quorum of recorded precommits", commit.Node, commit.Height, commit.Round)
		}
	}
	for _, vote := range tally.votes {
		_, isCommitted := tally.validators[vote.height]
		if isCommitted && vote.step == cmtproto.PrecommitType && vote.blockHash != "" && isHonest(vote.publicKey) &&
			!tally.hasQuorum(ballot{vote.height, vote.round, cmtproto.PrevoteType, vote.blockHash}, vote.time) {
			found.addf("key %X precommitted at %d/%d without a polka", vote.publicKey[:4], vote.height, vote.round)
		}
	}
	return found
}

// checkLocks verifies Tendermint's lock rule, on which promise 2 rests: after a precommit for one block, a key prevotes
// for another only if that has had a polka since. A rollback or clone between the two votes may erase a lock that no
// commit depends on.
func checkLocks(history scenarioHistory, isHonest func(publicKey string) bool) (found violations) {
	tally := newTally(history)
	type keyHeight struct {
		publicKey string
		height    int64
	}
	locks := map[keyHeight][]signedVote{}
	for _, vote := range tally.votes {
		if _, isCommitted := tally.validators[vote.height]; isCommitted &&
			vote.step == cmtproto.PrecommitType && vote.blockHash != "" && isHonest(vote.publicKey) {
			locks[keyHeight{vote.publicKey, vote.height}] = append(locks[keyHeight{vote.publicKey, vote.height}], vote)
		}
	}
	for _, prevote := range tally.votes {
		if prevote.step != cmtproto.PrevoteType || prevote.blockHash == "" {
			continue
		}
		for _, lock := range locks[keyHeight{prevote.publicKey, prevote.height}] {
			isAllowed := lock.round >= prevote.round ||
				lock.blockHash == prevote.blockHash || history.hasRollback(lock.time, prevote.time)
			for round := lock.round; !isAllowed && round <= prevote.round; round++ {
				isAllowed = tally.hasQuorum(ballot{prevote.height, round, cmtproto.PrevoteType, prevote.blockHash}, prevote.time)
			}
			if !isAllowed {
				found.addf("key %X prevoted at %d/%d against its lock of round %d", prevote.publicKey[:4], prevote.height,
					prevote.round, lock.round)
			}
		}
	}
	return found
}

// hasRollback reports whether a restore, wipe or clone began between two times.
func (h scenarioHistory) hasRollback(from, to int64) bool {
	return slices.ContainsFunc(h["event"], func(event historyLine) bool {
		action, _, _ := strings.Cut(event.Description, " ")
		return event.Time > from && event.Time < to && slices.Contains([]string{"restore", "wipe", "clone"}, action)
	})
}

func checkHistory(history scenarioHistory, equivocators [][]byte) violations {
	isHonest := func(publicKey string) bool {
		return !slices.ContainsFunc(equivocators, func(key []byte) bool { return bytes.Equal(key, []byte(publicKey)) })
	}
	honest := history.toRecord(isHonest)
	return slices.Concat(checkSignatures(honest), checkForks(honest), checkQuorums(history, isHonest),
		checkLocks(history, isHonest))
}
