package runner

import (
	"cmp"
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/haltsafe/haltsafe/client"
	"github.com/haltsafe/haltsafe/internal/app"
	"github.com/haltsafe/haltsafe/internal/rpc/rpcclient"
	"github.com/haltsafe/haltsafe/internal/testnet/history"
	"github.com/haltsafe/haltsafe/internal/testnet/layout"
	"github.com/haltsafe/haltsafe/internal/testnet/localnet"
	"github.com/haltsafe/haltsafe/internal/testnet/scenario"
	"github.com/haltsafe/haltsafe/internal/testnet/supervisor"
)

const (
	requestTimeout = 5 * time.Second
	// statusInterval is the time between status requests to each node during a halted window.
	statusInterval = 3 * time.Second
	// auditTime is how long the load may go on reading balances after the end of the scenario.
	auditTime          = 15 * time.Second
	stakeQueryAttempts = 3
)

// sampleHaltedWindows records what every running node reports during each halted window.
func (r *run) sampleHaltedWindows(ctx context.Context) {
	var requests sync.WaitGroup
	defer requests.Wait()
	for _, window := range r.network.Manifest.Scenario.Expect {
		if window.Check != scenario.CheckHalted {
			continue
		}
		requests.Go(func() {
			from, to := r.start.Add(window.From.Duration()), r.start.Add(window.To.Duration())
			for instant := from.Add(min(time.Second,
				to.Sub(from)/2)); instant.Before(to); instant = instant.Add(statusInterval) {
				if sleepUntil(ctx, instant) != nil {
					return
				}
				for _, member := range r.network.ListRunningNodes() {
					requests.Go(func() { r.recordStatus(ctx, member) })
				}
			}
		})
	}
}

func (r *run) recordStatus(ctx context.Context, member *localnet.Member) {
	before := member.Supervised.GetStatus()
	record := history.Status{Node: member.Name, Uptime: before.Uptime, AppliedHeight: member.Conditions.Height.Load()}
	requestContext, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	rpc := rpcclient.New(member.GetURL())
	defer rpc.Close()
	status, err := rpc.GetStatus(requestContext)
	after := member.Supervised.GetStatus()
	if ctx.Err() != nil || before.State != supervisor.StateRunning || after.Uptime < before.Uptime ||
		after.PID != before.PID {
		return // The run ended, or an event stopped or froze the node meanwhile.
	}
	if record.Time = history.GetCurrentTime(); err != nil {
		record.Error = err.Error()
	} else {
		record.Height, record.Halted, record.CatchingUp = status.SyncInfo.LatestBlockHeight, status.Liveness.Halted,
			status.SyncInfo.CatchingUp
	}
	r.network.Record(record)
}

// recordStakes records which validators were punished. If no node answers, the checker fails any equivocator.
func (r *run) recordStakes(ctx context.Context) {
	validators, err := r.queryValidators(ctx)
	if err != nil {
		r.network.RecordEvent(history.Event{Description: "no node reported the final stakes: " + err.Error()})
		return
	}
	manifest, views := r.network.Manifest, map[string]app.ValidatorView{}
	for _, validator := range validators {
		views[validator.ConsensusAddress.String()] = validator
	}
	for index, power := range manifest.Scenario.ListPowers() {
		view := views[manifest.Keys[index].Address().String()]
		stake := history.Stake{
			PublicKey: manifest.Keys[index], Tombstoned: view.Tombstoned,
			Slashed: view.Stake < uint64(power)*app.NewGenesisState().Params.StakePerPower,
		}
		r.network.Record(stake)
	}
}

// queryValidators asks a node of this machine, and then a few others: the load's host may have none.
func (r *run) queryValidators(ctx context.Context) (validators []app.ValidatorView, err error) {
	nodes := r.network.Manifest.Filter((*layout.Process).IsNode)
	url := cmp.Or(r.network.GetRPCURL(), nodes[0].GetURL())
	for range stakeQueryAttempts {
		requestContext, cancel := context.WithTimeout(ctx, requestTimeout)
		validators, err = client.New(url).GetValidators(requestContext)
		if cancel(); err == nil {
			break
		}
		url = nodes[rand.IntN(len(nodes))].GetURL()
	}
	return validators, err
}
