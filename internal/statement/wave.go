package statement

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/mesh"
	"github.com/haltsafe/haltsafe/internal/mesh/identity"
)

const (
	// waveLifetime bounds the age of a beacon that proves a wave, and then the time for which statements answer it.
	waveLifetime = 16 * time.Second
	// maxPathBytes covers 16 hops between nodes of up to 63 peers.
	maxPathBytes = 16 * 6 * sha256.Size
	// Each validator may start its share by power of stakedWavesPerSecond, which no other can use up. All nodes share
	// sharedWavesPerSecond beyond that.
	stakedWavesPerSecond = 8
	stakedWaveBurst      = 2
	sharedWavesPerSecond = 2
	sharedWaveBurst      = 8
	// maxWaves bounds the retained waves. The oldest is dropped.
	maxWaves = 256
	// A wave leaves at once for waveFanout peers. For the others it waits for a packet that leaves anyway.
	waveFanout = 8
)

// wave is a root that is known to depend on a recent nonce of this node.
type wave struct {
	root       chain.Hash
	admittedAt time.Duration
	// signedAfter is the drawnAt of the latest own beacon on which root is known to depend.
	signedAfter time.Duration
	// forwardedPathBytes is the size of the shortest path that was passed on.
	forwardedPathBytes int
	beginsRound        bool
	answers
}

func (p *Protocol) getWaveSignBytes(root chain.Hash) []byte {
	return append(chain.NewSigningDomain("wave/1", p.mesh.Self.ChainID), root[:]...)
}

func (p *Protocol) findWave(root chain.Hash) *wave {
	for _, known := range slices.Backward(p.waves) {
		if known.root == root && p.mesh.Now()-known.admittedAt <= waveLifetime {
			return known
		}
	}
	return nil
}

func (p *Protocol) startWave() {
	own := p.renewBeacon()
	if p.findWave(own.root) == nil {
		p.forwardWave(nil, p.directory.Own, p.mesh.Sign(p.getWaveSignBytes(own.root)), own, nil)
		p.addWave(own.root, own, 0)
	}
}

func (p *Protocol) handleWave(
	from *mesh.Peer, starter *identity.Identity, signature chain.Signature, body []byte,
) error {
	if len(body) == 0 || len(body)%sha256.Size != 0 || len(body) > sha256.Size+maxPathBytes {
		return fmt.Errorf("wave has %d bytes of hashes, expected a multiple of %d up to %d", len(body), sha256.Size,
			sha256.Size+maxPathBytes)
	}
	own, path := p.findBeacon(chain.Hash(body)), body[sha256.Size:]
	if own == nil {
		return nil
	}
	root := followPath(own.root, path)
	known, budget := p.findWave(root), (*rate.Limiter)(nil)
	if known != nil {
		known.signedAfter = max(known.signedAfter, own.drawnAt)
		// A peer can be first with a path so long that the next hops would exceed maxPathBytes.
		if known.forwardedPathBytes <= maxPathBytes/2 || len(path) > maxPathBytes/2 {
			return nil
		}
	}
	if !starter.IsAffordable(p.directory.State) {
		return nil
	}
	if known == nil {
		if budget = p.selectWaveBudget(starter); budget == nil {
			return nil
		}
	}
	if !p.directory.VerifySignature(starter, p.getWaveSignBytes(root), signature) {
		return fmt.Errorf("wave has an invalid signature or endorsement of node %v", starter.Node)
	}
	p.forwardWave(from, starter, signature, own, path)
	if known != nil {
		known.forwardedPathBytes = len(path)
		return nil
	}
	budget.AllowN(p.mesh.GetClock(), 1)
	p.addWave(root, own, len(path))
	return nil
}

// selectWaveBudget returns a limiter that has a token for starter, or nil.
func (p *Protocol) selectWaveBudget(starter *identity.Identity) *rate.Limiter {
	now, validators := p.mesh.GetClock(), p.directory.State.Validators
	for _, validator := range starter.Validators {
		power := validators.GetPower(validator)
		if power == 0 {
			continue
		}
		if p.waveBudgets[validator] == nil {
			if len(p.waveBudgets) > 2*validators.Len() { // Most have left the set.
				clear(p.waveBudgets)
			}
			p.waveBudgets[validator] = rate.NewLimiter(stakedWavesPerSecond, stakedWaveBurst)
		}
		budget := p.waveBudgets[validator]
		budget.SetLimitAt(now, stakedWavesPerSecond*rate.Limit(power)/rate.Limit(validators.TotalPower()))
		if budget.TokensAt(now) >= 1 {
			return budget
		}
	}
	if p.sharedWaveBudget.TokensAt(now) >= 1 {
		return p.sharedWaveBudget
	}
	return nil
}

// forwardWave extends path, which leads from own to the root, to each peer whose beacon own covers. A peer passes on
// its first path, so those with the latest beacons get it first: the paths that spread then prove recent nonces.
func (p *Protocol) forwardWave(
	from *mesh.Peer, starter *identity.Identity, signature chain.Signature, own *beacon, path []byte,
) {
	levels, arrivalTimes := buildTree(own.leaves), slices.Sorted(slices.Values(own.receivedAt))
	for _, to := range p.mesh.GetPeers() {
		index := 1 + to.Index
		if to == from || !canSend(to) || index >= len(own.leaves) || own.leaves[index] == (chain.Hash{}) ||
			own.createdAt < p.peers[to.Index].firstBeaconAt {
			continue
		}
		if siblings := encodePath(levels, index); len(siblings)+len(path) <= maxPathBytes {
			var delay time.Duration
			if own.receivedAt[to.Index] < arrivalTimes[max(0, len(arrivalTimes)-waveFanout)] {
				delay = mesh.MaxStatusInterval
			}
			item := p.appendItem(nil, to, starter, slices.Concat(signature[:], own.leaves[index][:], siblings, path))
			p.mesh.SendUrgent(to, mesh.ProtocolStatements, delay, []byte{kindWave}, item)
		}
	}
}

// canSend is false for a peer that is so far behind that further floods would get it disconnected.
func canSend(to *mesh.Peer) bool { return to.GetUnacknowledgedBytes() < mesh.MaxUnacknowledgedBytes/4 }

// expireWaves leaves room for one.
func (p *Protocol) expireWaves() {
	now := p.mesh.Now()
	for len(p.waves) >= maxWaves || len(p.waves) > 0 && now-p.waves[0].admittedAt > waveLifetime {
		p.waves[0], p.waves = nil, p.waves[1:]
	}
	for _, earlier := range p.waves {
		if now-earlier.admittedAt > repairPeriod+time.Second {
			earlier.statements = nil
		}
	}
}

func (p *Protocol) addWave(root chain.Hash, own *beacon, pathBytes int) {
	p.expireWaves()
	added := &wave{
		root: root, admittedAt: p.mesh.Now(), signedAfter: own.drawnAt, forwardedPathBytes: pathBytes,
		answers: newAnswers(p.directory.State.Validators.Len()),
	}
	p.waves = append(p.waves, added)
	added.beginsRound = p.observeWave(added)
	p.queueRoot(root, added.beginsRound)
	if p.options.ClaimsAllReachable != nil && p.options.ClaimsAllReachable() {
		p.forgeStatements(root)
	}
}
