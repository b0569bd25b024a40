package node

import (
	"errors"
	"fmt"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/consensus"
	"github.com/haltsafe/haltsafe/internal/platform"
	"github.com/haltsafe/haltsafe/internal/signer/client"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/session"
)

const maxRecentLatencies = 256

// signingState tracks this node's requests and the key's record.
type signingState struct {
	// requestTimes has an entry per open request. The session ends each one, if only by expiry.
	requestTimes        map[chain.Message]time.Duration
	recentLatencies     []time.Duration
	refused, unanswered uint64
	// history merges the records that the signer has returned with this node's own precommit requests.
	history   protocol.History
	hasRecord bool
}

func (node *node) openSigner() error {
	signer, err := client.New(node.home, node.env, client.Options{Standby: node.config.Standby, Deliver: node.handleSignerOutput})
	if errors.Is(err, client.ErrNoCredential) {
		return nil
	}
	if err != nil {
		return err
	}
	if signer.ChainID() != node.genesis.ChainID {
		return fmt.Errorf("the signer credential is for chain %q, but genesis.json is for chain %q", signer.ChainID(), node.genesis.ChainID)
	}
	node.signer, node.publicKey, node.address = signer, new(signer.PublicKey()), signer.PublicKey().Address()
	node.signing.requestTimes = map[chain.Message]time.Duration{}
	return nil
}

func (node *node) requestSignature(request protocol.SignRequest) {
	node.signing.requestTimes[request.Message] = node.getUptime()
	if vote := request.Message; vote.Step == chain.StepPrecommit && !vote.Block.IsNil() {
		node.signing.history = node.signing.history.Merge(protocol.History{Lock: protocol.Lock{Height: vote.Height, Round: vote.Round, Block: vote.Block}})
		node.gossip.SetWitness(false)
	}
	node.signer.Sign(request)
}

// publishView tells the signer session where the chain stands. It requires the mutex.
func (node *node) publishView() {
	if node.signer == nil {
		return
	}
	height := &node.height
	node.signer.SetView(protocol.View{
		State: height.state, Round: height.round, LastCommit: height.lastCommit, RecordedCommit: height.recordedCommit,
		Polka: height.polka, Reachable: height.reachable, CaughtUp: !node.isCatchingUp,
	})
}

// observeOwnVote reports this key's vote in a group of the current height, since a signature above
// the signer's record reveals a restore. It requires the mutex.
func (node *node) observeOwnVote(group *chain.VoteGroup) {
	if node.signer == nil || group.Height != node.height.getNumber() {
		return
	}
	if index, found := node.height.state.Validators.IndexOf(node.address); found {
		if vote, found := group.Get(index); found {
			node.signer.ObserveSignature(vote)
		}
	}
}

func (node *node) handleSignerOutput(output session.Output) {
	for _, recovery := range output.Recovery {
		if node.hooks.EditRecovery != nil {
			recovery.Payload = node.hooks.EditRecovery(recovery.Payload)
		}
		node.gossip.SendRecovery(recovery.To, recovery.Payload)
	}
	for _, claim := range output.Claims {
		if err := node.executor.SubmitClaim(claim); err != nil {
			node.env.Logger.Debug("custody claim is not admissible yet", "sequence", claim.Sequence, "error", err)
		}
	}
	node.runLocked(func() {
		for _, result := range output.Results {
			node.recordResult(result)
			node.enqueueEvent(consensus.SignResult{Result: result})
		}
		if output.Record != nil {
			node.signing.history, node.signing.hasRecord = node.signing.history.Merge(output.Record.History), true
			node.checkProgress()
			node.enqueueEvent(consensus.SignerRecord{Record: *output.Record})
		}
	})
}

func (node *node) recordResult(result protocol.SignResult) {
	signing := &node.signing
	requestTime, found := signing.requestTimes[result.Requested]
	if !found {
		return
	}
	delete(signing.requestTimes, result.Requested)
	latency, outcome := node.getUptime()-requestTime, platform.SignOutcomeRefused
	switch {
	case result.Outcome == protocol.OutcomeExpired:
		outcome = platform.SignOutcomeUnanswered
		signing.unanswered++
	case result.Outcome == protocol.OutcomeSigned && result.Signed.Message == result.Requested:
		outcome = platform.SignOutcomeSigned
		signing.recentLatencies = append(signing.recentLatencies[max(0, len(signing.recentLatencies)+1-maxRecentLatencies):], latency)
		node.metrics.signLatency.Observe(latency.Seconds())
	default:
		// Losing a slot to the key's other node is a refusal too, although it returns that node's vote.
		signing.refused++
	}
	node.metrics.signRequests.WithLabelValues(signOutcomeLabels[outcome]).Inc()
	node.env.Observer.ObserveSignRequest(result.Requested.Position, outcome, latency)
	node.env.Logger.Debug("signing request ended", "request", result.Requested, "outcome", result.Outcome, "reason", result.Reason, "latency", latency)
}
