package node

import (
	"errors"
	"fmt"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/consensus"
	"github.com/haltsafe/haltsafe/internal/monitor"
	"github.com/haltsafe/haltsafe/internal/platform"
	"github.com/haltsafe/haltsafe/internal/signer/client"
	"github.com/haltsafe/haltsafe/internal/signer/proof/proofenc"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/session"
)

const maxRecentLatencies = 256

// signingState tracks this node's requests and the key's record.
type signingState struct {
	isHaltReported bool
	// requestTimes has an entry per open request. The session ends each one, if only by expiry.
	requestTimes        map[chain.Message]time.Duration
	recentLatencies     []time.Duration
	refused, unanswered uint64
	misses              monitor.MissLog
}

func (n *node) openSigner() error {
	signer, err := client.New(n.home, n.env, client.Options{
		Standby: n.config.Standby, Deliver: n.handleSignerOutput, Hooks: n.hooks.Signer,
		Links: proofenc.LinkSource{LoadAfter: n.loadLinkAfter, LoadRetained: n.loadRetainedLink},
	})
	if errors.Is(err, client.ErrNoCredential) {
		return nil
	}
	if err != nil {
		return err
	}
	if signer.ChainID() != n.genesis.ChainID {
		return fmt.Errorf("the signer credential is for chain %q, but genesis.json is for chain %q", signer.ChainID(),
			n.genesis.ChainID)
	}
	n.signer, n.publicKey, n.address = signer, new(signer.PublicKey()), signer.PublicKey().Address()
	n.signing.requestTimes = map[chain.Message]time.Duration{}
	return nil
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

func (n *node) requestSignature(request protocol.SignRequest) {
	n.signing.requestTimes[request.Message] = platform.ReadBootClock()
	n.signing.misses.ObserveRequest(request.Message)
	n.signer.Sign(request)
}

// publishView tells the signer session where the chain stands. It requires the mutex.
func (n *node) publishView() {
	// A deferred InitChain may still replace the validator set, and with it the proof of height 1.
	n.isViewWithheld = n.executor.GetMismatch() != nil && n.height.State.Height == 0
	if n.signer == nil || n.isViewWithheld {
		return
	}
	n.height.CaughtUp, n.height.MayBeSlow = !n.isCatchingUp, !n.signing.isHaltReported
	n.height.IsAtHaltHeight = n.isHaltHeight(n.height.State.Height)
	n.height.MayBeIsolated = n.lacksRespondents()
	n.signer.SetView(n.height.View)
}

// observeOwnVote reports this key's vote in a group of the current height, since a signature above
// the signer's record reveals a restore. It requires the mutex.
func (n *node) observeOwnVote(group *chain.VoteGroup) {
	if n.signer == nil || group.Height != n.height.getNumber() {
		return
	}
	if index, found := n.height.State.Validators.IndexOf(n.address); found {
		if vote, found := group.Get(index); found {
			n.signer.ObserveSignature(vote)
		}
	}
}

func (n *node) handleSignerOutput(output session.Output) {
	for _, recovery := range output.Recovery {
		if n.hooks.EditRecovery != nil {
			recovery.Payload = n.hooks.EditRecovery(recovery.Payload)
		}
		n.network.SendRecovery(recovery.To, recovery.Payload)
	}
	for _, claim := range output.Claims {
		if err := n.executor.SubmitClaim(claim); err != nil {
			n.env.Logger.Debug("custody claim is not admissible yet", "sequence", claim.Sequence, "error", err)
		}
	}
	n.runLocked(func() {
		var results []consensus.KeyResult
		for _, result := range output.Results {
			n.recordResult(result)
			results = append(results, consensus.KeyResult{Key: *n.publicKey, SignResult: result})
		}
		if len(results) > 0 {
			n.enqueueEvent(consensus.SignResults{Results: results})
		}
		if output.Record != nil {
			n.enqueueTick()
			n.enqueueEvent(consensus.SignerRecords{Records: []consensus.KeyRecord{{Key: *n.publicKey, Record: *output.Record}}})
		}
	})
}

func (n *node) recordResult(result protocol.SignResult) {
	signing := &n.signing
	signing.misses.ObserveResult(result)
	requestTime, found := signing.requestTimes[result.Requested]
	if !found {
		return
	}
	delete(signing.requestTimes, result.Requested)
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
	n.env.Logger.Debug("signing request ended", "request", result.Requested, "outcome", result.Outcome, "reason",
		result.Reason, "latency", latency)
}
