package node

import (
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/consensus"
	"github.com/haltsafe/haltsafe/internal/platform"
	"github.com/haltsafe/haltsafe/internal/routing"
	"github.com/haltsafe/haltsafe/internal/signer/client"
	"github.com/haltsafe/haltsafe/internal/signer/proof/proofenc"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

const (
	maxRecentLatencies = 256
	// maxOpenRequests per key are timed. The signer client ends each request, unless the key's credential is removed.
	maxOpenRequests = 256
)

// signingState tracks this node's keys and their requests.
type signingState struct {
	isHaltReported bool
	// publicKeys lists keys in ascending order. It is replaced, and never changed in place.
	publicKeys []chain.PublicKey
	keys       map[chain.PublicKey]*ownKey
	// unresponsiveKeys are those of the latest core.Condition.
	unresponsiveKeys    []chain.PublicKey
	recentLatencies     []time.Duration
	refused, unanswered uint64
}

// loadLinkAfter returns nil on any error. The signer's status then asks for a pin.
func (n *node) loadLinkAfter(height int64) *proofenc.Link {
	link, _ := n.store.LoadLinkAfter(height)
	return (*proofenc.Link)(link)
}

// loadRetainedLink returns nil unless the store has the blocks at height and above it.
func (n *node) loadRetainedLink(height int64) *proofenc.Link {
	next, _, err := n.store.LoadBlockSummary(height + 1)
	if err != nil {
		return nil
	}
	link, _ := n.store.BuildLink(next)
	return (*proofenc.Link)(link)
}

func (n *node) requestSignatures(requests []consensus.KeyRequest) {
	now := platform.ReadBootClock()
	batch := make([]client.Request, len(requests))
	for index, request := range requests {
		batch[index] = client.Request(request)
		if key := n.signing.keys[request.Key]; key != nil {
			if len(key.requestTimes) == maxOpenRequests {
				clear(key.requestTimes)
			}
			key.requestTimes[request.Message] = now
			key.misses.ObserveRequest(request.Message)
		}
	}
	n.signer.Sign(batch...)
}

// publishView tells the signer session where the chain stands. It requires the mutex.
func (n *node) publishView() {
	// A deferred InitChain may still replace the validator set, and with it the proof of the first height.
	n.isViewWithheld = n.executor.GetMismatch() != nil && n.height.State.IsGenesis()
	if n.isViewWithheld {
		return
	}
	n.height.CaughtUp, n.height.MayBeSlow = !n.isCatchingUp, !n.signing.isHaltReported
	n.height.IsAtHaltHeight = n.isHaltHeight(n.height.State.Height)
	n.height.MayBeIsolated, n.height.HasChainContinued = n.lacksRespondents(), n.hasChainContinued()
	n.signer.SetView(n.height.View)
}

// observeOwnVotes reports the votes of this node's keys in a group of the current height, since a signature above
// the signer's record reveals a restore. It requires the mutex.
func (n *node) observeOwnVotes(group *chain.VoteGroup) {
	if group.Height == n.height.getNumber() {
		n.signer.ObserveVotes(n.height.State.Validators, group)
	}
}

func (n *node) handleSignerOutput(output client.Output) {
	if output.HaveKeysChanged {
		n.observeLaunchSignatures()
		n.reloadKeys()
	}
	if err := n.saveLaunchSignatures(output); err != nil {
		n.runLocked(func() { n.startTask(func() error { return err }) })
		return
	}
	for _, recovery := range output.Recovery {
		if n.hooks.EditRecovery != nil {
			recovery.Payload = n.hooks.EditRecovery(recovery.Payload)
		}
		n.network.SendMessage(routing.Message{
			Topic: routing.RecoveryTopic, From: recovery.From, To: recovery.To, Payload: recovery.Payload,
			IsVeto: recovery.IsVeto,
		})
	}
	for _, claim := range output.Claims {
		if err := n.executor.SubmitClaim(claim); err != nil {
			n.env.Logger.Debug("custody claim is not admissible yet", "sequence", claim.Sequence, "error", err)
		}
	}
	n.runLocked(func() {
		if len(output.Results) > 0 {
			results := make([]consensus.KeyResult, len(output.Results))
			for index, result := range output.Results {
				n.recordResult(result)
				results[index] = consensus.KeyResult(result)
			}
			n.enqueueEvent(consensus.SignResults{Results: results})
		}
		n.publishExtensions(output.Extensions)
		if len(output.Records) > 0 {
			records := make([]consensus.KeyRecord, len(output.Records))
			for index, record := range output.Records {
				records[index] = consensus.KeyRecord{Key: record.Key, Record: *record.Record}
			}
			n.enqueueTick()
			n.enqueueEvent(consensus.SignerRecords{Records: records})
		}
	})
}

func (n *node) recordResult(result client.Result) {
	signing, key := &n.signing, n.signing.keys[result.Key]
	if key == nil {
		return
	}
	key.misses.ObserveResult(result.SignResult)
	requestTime, found := key.requestTimes[result.Requested]
	if !found {
		return
	}
	delete(key.requestTimes, result.Requested)
	latency, outcome := platform.ReadBootClock()-requestTime, platform.SignOutcomeRefused
	switch {
	case result.Outcome == protocol.OutcomeExpired:
		outcome = platform.SignOutcomeUnanswered
		signing.unanswered++
	case result.Outcome == protocol.OutcomeSigned && result.Signed.Message == result.Requested:
		outcome = platform.SignOutcomeSigned
		signing.recentLatencies = append(signing.recentLatencies[max(0, len(signing.recentLatencies)+1-maxRecentLatencies):],
			latency)
		n.metrics.signLatency.Observe(latency.Seconds())
	default:
		// Losing a slot to the key's other node is a refusal too, although it returns that node's vote.
		signing.refused++
	}
	n.metrics.signRequests.WithLabelValues(signOutcomeLabels[outcome]).Inc()
	n.env.Observer.ObserveSignRequest(result.Requested.Position, outcome, latency)
	n.env.Logger.Debug("signing request ended", "validator", key.address, "request", result.Requested,
		"outcome", result.Outcome, "reason", result.Reason, "latency", latency)
}
