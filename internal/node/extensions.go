package node

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/consensus"
	"github.com/haltsafe/haltsafe/internal/execution"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/store"
)

// Consensus counts a precommit without its vote extension, so the node collects those afterwards. Every validator
// extends the decided block, even if it has not precommitted it, so that no minority can withhold the quorum of
// extensions that the next proposal needs. docs/design/vote-extensions.md has the rules.
const (
	// executionWaitTimeout is how long the execution of a decided block waits for a quorum of accepted extensions.
	executionWaitTimeout = 500 * time.Millisecond
	// A proposer waits for the extension of every precommit until lateExtensionTimeout, for those of a quorum of the
	// precommits until matchingQuorumTimeout, and for any quorum until anyQuorumTimeout.
	lateExtensionTimeout  = 150 * time.Millisecond
	matchingQuorumTimeout = 500 * time.Millisecond
	anyQuorumTimeout      = 5 * time.Second
	// From fallbackRound on, a proposer needs no quorum of extensions, and the application decides.
	fallbackRound = 10
)

var errMissingExtensions = errors.New("accepted vote extensions hold two thirds of the power or less")

// extendPrecommits has the extensions of requests signed beside the precommits. It requires the mutex.
func (n *node) extendPrecommits(requests []consensus.KeyRequest) {
	height := n.height.getNumber()
	if !n.height.State.Params.HasVoteExtensions(height) || n.lastExtensions.Load().Accepted.Height == height {
		return // collectExtensions repeats the stored ones.
	}
	keysByPrecommit := map[chain.Message][]chain.PublicKey{}
	for _, request := range requests {
		if message := request.Message; message.Height == height && message.Step == chain.StepPrecommit {
			keysByPrecommit[message] = append(keysByPrecommit[message], request.Key)
		}
	}
	for precommit, keys := range keysByPrecommit {
		if held := n.height.blocks[precommit.Block]; held != nil && held.valid {
			n.startTask(func() error {
				own, err := n.executor.ExtendVote(n.ctx, held.block, precommit, keys)
				if err == nil {
					n.signer.SignExtension(own.Keys, precommit, own.Data)
				}
				return err
			})
		}
	}
}

// publishExtensions spreads what the signer has signed. It requires the mutex.
func (n *node) publishExtensions(extensions []protocol.SignedExtension) {
	for _, signed := range extensions {
		if validators := n.height.State.GetSigners(signed.Height); validators != nil {
			if index, isValidator := validators.IndexOf(signed.Key.Address()); isValidator {
				n.network.PublishExtensions(chain.ExtensionGroup{
					Height: signed.Height, Round: signed.Round, Extensions: map[int]chain.Extension{index: signed.Extension},
				})
			}
		}
	}
}

// findOwnValidators returns the node's keys in validators, by index.
func (n *node) findOwnValidators(validators *chain.ValidatorSet) map[int]chain.PublicKey {
	keys := map[int]chain.PublicKey{}
	for _, key := range n.listKeys() {
		if index, isValidator := validators.IndexOf(key.Address()); isValidator {
			keys[index] = key
		}
	}
	return keys
}

// signMissingExtensions has own signed by each of its keys that is in validators, and has no extension for commit yet.
func (n *node) signMissingExtensions(
	validators *chain.ValidatorSet, commit *chain.VoteGroup, own execution.OwnExtension,
) {
	group, _ := n.network.GetExtensions(commit)
	signers := group.ListSigners()
	n.signer.SignExtension(slices.DeleteFunc(slices.Clone(own.Keys), func(key chain.PublicKey) bool {
		index, isValidator := validators.IndexOf(key.Address())
		return !isValidator || signers.Has(index)
	}), commit.Message, own.Data)
}

// extensionSource gives the application's answers for the extensions of one block.
type extensionSource interface {
	ExtendVote(ctx context.Context, keys []chain.PublicKey) (execution.OwnExtension, error)
	VerifyExtension(ctx context.Context, index int, data []byte) (bool, error)
}

// storedAnswers repeats the answers from before a FinalizeBlock that did not succeed. The application that executes the
// block again may be a new version, which cannot read the state before its migration in that block.
type storedAnswers struct{ *store.Extensions }

func (s storedAnswers) ExtendVote(_ context.Context, keys []chain.PublicKey) (execution.OwnExtension, error) {
	if !s.HasOwnData {
		keys = nil
	}
	return execution.OwnExtension{Data: s.OwnData, Keys: keys}, nil
}

// VerifyExtension treats an extension without a verdict like one that arrives after FinalizeBlock.
func (s storedAnswers) VerifyExtension(_ context.Context, index int, _ []byte) (bool, error) {
	return !s.Rejected.Has(index), nil
}

func selectExtensionSource(extender execution.VoteExtender, stored *store.Extensions) extensionSource {
	if stored.Accepted.Height == extender.State.Height+1 {
		return storedAnswers{stored}
	}
	return extender
}

// collectExtensions runs before the application executes a decided block, which ends its calls for that height. It
// stores the result, so that a crash of every node loses no extension. A node without keys does too, since it
// needs a restart to take over those of a lost one.
func (n *node) collectExtensions(ctx context.Context, extender execution.VoteExtender, commit *chain.VoteGroup) error {
	n.network.SetExtensionRound(commit)
	validators, stored := extender.State.Validators, n.lastExtensions.Load()
	source := selectExtensionSource(extender, stored)
	if stored.Accepted.Height == commit.Height {
		n.network.PublishExtensions(stored.Accepted)
	}
	record := &store.Extensions{
		Accepted: chain.ExtensionGroup{Height: commit.Height, Round: commit.Round, Extensions: map[int]chain.Extension{}},
	}
	if keys := slices.Collect(maps.Values(n.findOwnValidators(validators))); len(keys) > 0 {
		own, err := source.ExtendVote(ctx, keys)
		if err != nil {
			return err
		}
		record.OwnData, record.HasOwnData = own.Data, len(own.Keys) == len(keys)
		n.signMissingExtensions(validators, commit, own)
	}
	if err := n.verifyExtensions(ctx, source, validators, commit, record); err != nil {
		return err
	}
	n.lastExtensions.Store(record)
	return n.store.SaveExtensions(record)
}

// verifyExtensions adds the application's verdicts to record, until it has accepted a quorum or the timeout expires.
func (n *node) verifyExtensions(
	ctx context.Context, source extensionSource, validators *chain.ValidatorSet, commit *chain.VoteGroup,
	record *store.Extensions,
) error {
	ownKeys, timeout := n.findOwnValidators(validators), time.After(executionWaitTimeout)
	var isDecided bool // A catch-up does not wait.
	n.runLocked(func() { isDecided = n.decidedHeight == commit.Height })
	for {
		group, changed := n.network.GetExtensions(commit)
		for index := range group.ListSigners().Without(record.Accepted.ListSigners()).Without(record.Rejected).All() {
			extension := group.Extensions[index]
			_, isOwnKey := ownKeys[index]
			isAccepted := isOwnKey && record.HasOwnData && bytes.Equal(extension.Data, record.OwnData)
			if !isAccepted {
				var err error
				if isAccepted, err = source.VerifyExtension(ctx, index, extension.Data); err != nil {
					return err
				}
			}
			if isAccepted {
				record.Accepted.Extensions[index] = extension
			} else {
				record.Rejected.Set(index)
			}
		}
		if !isDecided || validators.HasQuorum(validators.SumPower(record.Accepted.ListSigners())) {
			return nil
		}
		select {
		case <-changed:
		case <-timeout:
			return nil
		}
	}
}

// getLastExtensions returns what collectExtensions has stored for commit, or an empty record.
func (n *node) getLastExtensions(commit *chain.VoteGroup) *store.Extensions {
	record := n.lastExtensions.Load()
	if record.Accepted.Height == commit.Height && record.Accepted.Round == commit.Round {
		return record
	}
	return &store.Extensions{}
}

// restoreExtensions spreads the extensions of the last commit, which the network lacks after a start or a catch-up. It
// requires the mutex.
func (n *node) restoreExtensions() {
	state, commit := n.height.State, n.height.LastCommit
	if commit == nil || !state.Params.HasVoteExtensions(state.Height) {
		return
	}
	record := n.getLastExtensions(commit)
	n.network.PublishExtensions(record.Accepted)
	if record.HasOwnData {
		n.startTask(func() error {
			n.signMissingExtensions(state.LastValidators, commit,
				execution.OwnExtension{Data: record.OwnData, Keys: n.listKeys()})
			return nil
		})
	}
}

// describeMissingExtensions returns an empty string unless the next proposal lacks a quorum of vote extensions.
func (n *node) describeMissingExtensions() string {
	head := n.store.Head()
	if head.Commit == nil || !head.State.Params.HasVoteExtensions(head.State.Height) {
		return ""
	}
	group, changed := n.network.GetExtensions(head.Commit)
	validators := head.State.LastValidators
	power := validators.SumPower(group.ListSigners())
	if changed == nil || validators.HasQuorum(power) {
		return ""
	}
	return fmt.Sprintf("the vote extensions of block %d have only %d of %d power; if a validator has lost its data/ "+
		"since that block, empty the data of both its node and its application, so that it extends the block again",
		head.State.Height, power, validators.TotalPower())
}

// addLastExtensions gives the request for a block in round the extensions of its last commit. If a quorum of that
// commit has one, it removes the other precommits, so that the application sees the same validators in both.
func (n *node) addLastExtensions(
	request *execution.BuildRequest, validators *chain.ValidatorSet, decided *chain.VoteGroup, round int32,
) error {
	if request.LastCommit.Round != decided.Round {
		request.LastCommit = decided
	}
	commit, rejected, startTime := request.LastCommit, n.getLastExtensions(decided).Rejected, time.Now()
	hasQuorum := func(signers chain.Bitmap) bool { return validators.HasQuorum(validators.SumPower(signers)) }
	for {
		group, changed := n.network.GetExtensions(commit)
		if changed == nil {
			return execution.ErrStaleHeight
		}
		signers := group.ListSigners()
		usable, elapsed := signers.Without(rejected), time.Since(startTime)
		isComplete, timeout := commit.Signers.Without(signers).Count() == 0, anyQuorumTimeout
		matching := usable.Intersect(commit.Signers)
		switch {
		case hasQuorum(matching) && isComplete:
			usable, timeout = matching, 0
		case hasQuorum(matching):
			usable, timeout = matching, lateExtensionTimeout
		case hasQuorum(usable) || round >= fallbackRound:
			timeout = matchingQuorumTimeout
		case elapsed >= timeout:
			return errMissingExtensions
		}
		if elapsed >= timeout {
			maps.DeleteFunc(group.Extensions, func(index int, _ chain.Extension) bool { return !usable.Has(index) })
			request.Extensions = &group
			if hasQuorum(matching) {
				request.LastCommit = commit.Select(matching)
			}
			return nil
		}
		select {
		case <-changed:
		case <-time.After(timeout - elapsed):
		case <-n.ctx.Done():
			return n.ctx.Err()
		}
	}
}
