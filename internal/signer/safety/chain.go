package safety

import (
	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/proof"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

// Chain is the safety state that the keys of one chain share: how far the chain has provably come, and what the cluster
// has stored as an attester.
type Chain struct {
	AttesterState
	genesisHash chain.Hash
	// current is the highest proven height, and previous the one below it.
	current, previous heightProgress
	// lacksWindows is set if the rules of the highest proven height have no windows.
	lacksWindows bool
}

// heightProgress is what has been proven about one height.
type heightProgress struct {
	height             int64
	highestProvenRound int32
	// polkas has, by round, the block of a polka or of a commit, which implies one.
	polkas map[int32]chain.BlockID
}

// BindGenesis sets the chain's genesis hash, unless it has one.
func (c *Chain) BindGenesis(genesisHash chain.Hash) {
	if c.genesisHash.IsZero() {
		c.genesisHash = genesisHash
	}
}

// GetGenesisHash returns the chain's genesis hash, or zero if it is unknown.
func (c *Chain) GetGenesisHash() chain.Hash { return c.genesisHash }

// IsForeign reports whether genesisHash is known to be that of another chain.
func (c *Chain) IsForeign(genesisHash chain.Hash) bool {
	return !c.genesisHash.IsZero() && !genesisHash.IsZero() && c.genesisHash != genesisHash
}

// GetProvenHeight returns the highest height that this process has seen proven, or zero.
func (c *Chain) GetProvenHeight() int64 { return c.current.height }

// AddHeight reports whether height is above all earlier ones.
func (c *Chain) AddHeight(height *proof.Height) bool {
	number := height.Number()
	if number <= c.current.height {
		return false
	}
	c.BindGenesis(height.GenesisHash())
	assertInvariant(c.genesisHash == height.GenesisHash(), "all heights belong to one genesis")
	c.previous = c.current
	if c.previous.height != number-1 {
		c.previous = newHeightProgress(number - 1)
	}
	c.current, c.lacksWindows = newHeightProgress(number), !protocol.HasWindows(height.Rules())
	if commit := height.Commit(); commit != nil {
		c.previous.addQuorum(commit.Message)
	} else {
		// The heights below the first belong to the chain that this one continues, and are closed.
		c.previous = c.current
	}
	c.dropSettledClaims(height)
	return true
}

func newHeightProgress(height int64) heightProgress {
	return heightProgress{height: height, polkas: map[int32]chain.BlockID{}}
}

// AddCertificate reports whether certificate proves something new.
func (c *Chain) AddCertificate(certificate *proof.Certificate) bool {
	stored := certificate.Stored()
	progress := c.findProgress(stored.Height)
	switch {
	case progress == nil:
		return false
	case stored.Kind == protocol.KindRound:
		return progress.addRound(stored.Round)
	}
	return progress.addQuorum(certificate.Message())
}

func (c *Chain) findProgress(height int64) *heightProgress {
	switch height {
	case c.current.height:
		return &c.current
	case c.previous.height:
		return &c.previous
	}
	return nil
}

func (p *heightProgress) addRound(round int32) (isNew bool) {
	isNew = round > p.highestProvenRound
	p.highestProvenRound = max(p.highestProvenRound, round)
	return isNew
}

func (p *heightProgress) addQuorum(votes chain.Message) (isNew bool) {
	isNew = p.polkas[votes.Round] != votes.Block
	p.polkas[votes.Round] = votes.Block
	p.addRound(votes.Round)
	return isNew
}

// checkJustification requires a proof of the request's height and round, on which halt proofs rely, and of any polka
// that moves or overrides the lock.
func (c *Chain) checkJustification(request *protocol.AcceptRequest) Decision {
	if request.Height < c.previous.height {
		return refuse(protocol.OutcomeClosed)
	}
	progress := c.findProgress(request.Height)
	if progress == nil || request.Round > progress.highestProvenRound {
		return refuse(protocol.OutcomeNeedsCertificates)
	}
	if round := getPolkaRound(request); round >= 0 && progress.polkas[round] != request.Block {
		return refuse(protocol.OutcomeNeedsCertificates)
	}
	return allowed
}

// getPolkaRound returns the round of the polka that request relies on, or a negative number.
func getPolkaRound(request *protocol.AcceptRequest) int32 {
	switch {
	case request.Block.IsNil() || request.Step == chain.StepProposal:
		return -1
	case request.Step == chain.StepPrevote:
		return request.ProofOfLockRound
	}
	return request.Round
}
