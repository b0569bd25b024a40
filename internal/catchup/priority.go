package catchup

import (
	"context"
	"time"

	"github.com/haltsafe/haltsafe/internal/execution"
)

const (
	// A node that is over minYieldingLag blocks, and as many seconds, behind the chain cannot vote in time, so it yields
	// its core to the processes that can.
	minYieldingLag = 4
	// It does so only while it advances minYieldingSpeed times as fast as the chain has, so that every catch-up ends.
	minYieldingSpeed = 3
)

// progress describes a catch-up at the block that it applies next.
type progress struct {
	// blockAge is the time since that block, and laterCount the number of blocks that peers claim after it.
	blockAge   time.Duration
	laterCount int64
	// coveredTime is the chain's time since the block at which the catch-up has started, elapsedTime ago.
	coveredTime, elapsedTime time.Duration
}

func (p progress) mayYield() bool {
	return p.laterCount > minYieldingLag && p.blockAge > minYieldingLag*time.Second &&
		p.coveredTime >= minYieldingSpeed*p.elapsedTime
}

// applyDecision applies an old block as background work, unless a halted chain may be waiting for this node.
func (p *blockPipeline) applyDecision(ctx context.Context, decision execution.Decision) (err error) {
	apply := func() { err = p.config.Executor.ApplyBlock(ctx, decision) }
	blockTime := decision.Block.Header.Time
	current := progress{
		blockAge: p.config.Now().Sub(blockTime), laterCount: p.peers.getMaxHeight() - decision.Commit.Height,
		coveredTime: blockTime.Sub(p.startBlockTime), elapsedTime: time.Since(p.startTime),
	}
	if decision.CatchingUp && current.mayYield() && !p.mayBlockChain() {
		p.config.RunInBackground(apply)
	} else {
		apply()
	}
	return err
}
