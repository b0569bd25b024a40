//go:build integration

package admin_test

import (
	"cmp"
	"encoding/json"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/signer/admin"
)

const (
	// remedyDelay is how long a problem must last before the operator acts on it, and again.
	remedyDelay = 2 * time.Second
	// haltDelay is how long the outsider's height must stay the same before the operator calls the chain halted.
	haltDelay = 5 * time.Second
	// recoveryDelay is how long no replica must answer before the operator gives the cluster up.
	recoveryDelay = 30 * time.Second
	repairTimeout = 3 * time.Minute
	moveTimeout   = 2 * time.Minute
	// maxElectionBlockCount covers an election in which the nodes get many blocks too late to precommit them.
	// It usually takes 110 to 200.
	maxElectionBlockCount = 350
)

var (
	replicaPattern = regexp.MustCompile(`cannot reach replica (\w+)`)
	heightPattern  = regexp.MustCompile(`--height (\d+)`)
)

// followStatus does what the cluster's status prints, and nothing else, until that is ready and the chain has a new
// precommit of the key. reviveReplica, if set, stands in for starting a replica, whose machine may be lost.
func (d *deployment) followStatus(cluster string, reviveReplica func(name string)) {
	d.t.Helper()
	if reviveReplica == nil {
		reviveReplica = func(name string) { d.startWithoutWaiting(name) }
	}
	hasPrecommit, getHaltedHeight := d.watchPrecommits(), d.watchHalt()
	problemTimes, timer := map[admin.Problem]time.Time{}, d.startRepairTimer()
	for ; timer.elapsed < repairTimeout; time.Sleep(250 * time.Millisecond) {
		cluster = cmp.Or(d.recoveryTargets[cluster], cluster)
		status := d.getStatus(cluster)
		timer.addStatus(status)
		if hasPrecommit() && status.Ready && status.Keys[0].Signing {
			clear(d.lostLogs)
			clear(d.movedLogs)
			d.hasSilentRollback = false
			return
		}
		previousTimes, haltedHeight := problemTimes, getHaltedHeight()
		timer.endRunAtLostLogHalt(cluster, status, haltedHeight)
		problemTimes = map[admin.Problem]time.Time{}
		for _, problem := range status.Problems {
			problemTimes[problem] = cmp.Or(previousTimes[problem], time.Now())
			confirmed := problem
			if time.Since(problemTimes[problem]) > remedyDelay && confirmHeight(&confirmed, haltedHeight) {
				d.applyRemedy(cluster, confirmed, reviveReplica)
				delete(problemTimes, problem)
			}
		}
	}
	screen, _ := d.Try("haltsafe signer status --home " + cluster + "/admin")
	require.FailNow(d.t, "following the status did not end with the key signing", screen)
}

// repairTimer leaves out the time in which a stock key's election advances, and bounds that in blocks instead.
type repairTimer struct {
	*deployment
	elapsed                        time.Duration
	lastTime                       time.Time
	lastHeight, electionBlockCount int64
	// refusedSince is the time from which every status has shown a halt that no resume may end, or zero.
	refusedSince time.Time
}

// endRunAtLostLogHalt ends the test, and so runs its deferred checks, if the chain needs a stock key that no resume may
// unfence. Only the loss or move of two logs may cause that.
func (r *repairTimer) endRunAtLostLogHalt(cluster string, status admin.Status, haltedHeight string) {
	isRefused := haltedHeight != "" && slices.ContainsFunc(status.Problems, func(problem admin.Problem) bool {
		return strings.Contains(problem.Summary, "the chain is waiting for this cluster's keys") &&
			strings.Contains(problem.Remedy, "A halt after lost logs")
	})
	for _, replica := range status.Replicas {
		isRefused = isRefused && replica.Reachable
	}
	if !isRefused {
		r.refusedSince = time.Time{}
	} else if r.refusedSince = cmp.Or(r.refusedSince, time.Now()); time.Since(r.refusedSince) > 2*haltDelay {
		require.Greater(r.t, len(r.lostLogs)+len(r.movedLogs), 1, "a majority has its logs, but may not resume")
		r.requireFailure(fmt.Sprintf("haltsafe signer resume --home %s/admin --chain-id %s --height %s",
			cluster, chainID, haltedHeight), "expected a majority")
		r.requireFailure("haltsafe key export validator --format cometbft --key-file refused-key.json "+
			"--state-file refused-state.json --home "+cluster+"/admin", "incomplete")
		r.t.Skip("the run ends in the documented halt after lost logs")
	}
}

func (d *deployment) startRepairTimer() *repairTimer {
	return &repairTimer{deployment: d, lastTime: time.Now()}
}

func (r *repairTimer) addStatus(status admin.Status) {
	height := r.lastHeight
	if result, err := r.rpc.Status(r.t.Context()); err == nil {
		height = result.SyncInfo.LatestBlockHeight
	}
	isElecting := slices.ContainsFunc(status.Problems, func(problem admin.Problem) bool {
		return strings.Contains(problem.Summary, "a lease, which the key claims")
	})
	if isElecting && r.lastHeight > 0 && height > r.lastHeight {
		r.electionBlockCount += height - r.lastHeight
		require.LessOrEqual(r.t, r.electionBlockCount, int64(maxElectionBlockCount), "the key has claimed no lease")
	} else {
		r.elapsed += time.Since(r.lastTime)
	}
	r.lastTime, r.lastHeight = time.Now(), height
}

func (d *deployment) getStatus(cluster string) (status admin.Status) {
	output, _ := d.Try("haltsafe signer status --json --home " + cluster + "/admin")
	require.NoError(d.t, json.Unmarshal([]byte(output), &status))
	return status
}

// confirmHeight does what a remedy with a height asks for: it takes the height from a node outside the operator's own.
// It returns false if that node shows no halt.
func confirmHeight(problem *admin.Problem, haltedHeight string) bool {
	needsHeight := heightPattern.MatchString(problem.Command)
	problem.Command = heightPattern.ReplaceAllString(problem.Command, "--height "+haltedHeight)
	return !needsHeight || haltedHeight != ""
}

// watchHalt returns a function that returns the outsider's height if that has not changed for haltDelay, or else "".
func (d *deployment) watchHalt() func() string {
	height, changed := int64(-1), time.Now()
	return func() string {
		status, err := d.rpc.Status(d.t.Context())
		if err == nil && status.SyncInfo.LatestBlockHeight != height {
			height = status.SyncInfo.LatestBlockHeight
			changed = time.Now()
		}
		if err != nil || time.Since(changed) < haltDelay {
			return ""
		}
		return fmt.Sprint(height)
	}
}

func (d *deployment) applyRemedy(cluster string, problem admin.Problem, reviveReplica func(name string)) {
	nodes := slices.DeleteFunc(slices.Clone(operatorNodes), func(name string) bool {
		return strings.Contains(problem.Summary, "stock node") &&
			!strings.Contains(problem.Summary, d.processes[name].host+":")
	})
	switch remedy := problem.Remedy; {
	case problem.Command != "":
		match := heightPattern.FindStringSubmatch(problem.Command)
		if match != nil && len(d.lostLogs) > 1 && d.hasSilentRollback {
			height, err := strconv.ParseInt(match[1], 10, 64)
			require.NoError(d.t, err)
			d.findLostVotes(height + 1)
		}
		d.tryLogged("timeout 30 " + problem.Command)
	case strings.HasPrefix(remedy, "Start it with"):
		reviveReplica(cluster + "/" + replicaPattern.FindStringSubmatch(problem.Summary)[1])
	case strings.HasPrefix(remedy, "Restart the node"):
		d.stop(nodes...)
		d.startWithoutWaiting(nodes...)
	case strings.Contains(remedy, "with a current credential"):
		d.tryLogged("haltsafe signer credential issue primary standby --key validator --node-home 'nodes/{name}' --home " +
			cluster + "/admin")
		d.startWithoutWaiting(nodes...)
	case strings.HasPrefix(remedy, "Start the node"), strings.HasPrefix(remedy, "Check that the node runs"):
		for _, name := range nodes {
			// CometBFT exits if no signer connects at its start.
			if _, err := d.Try("flock --nonblock " + name + ".lock true"); err == nil && d.isStock {
				d.stop(name)
			}
		}
		d.startWithoutWaiting(nodes...)
	default:
		return
	}
	d.logf("followed: %s: %s", problem.Summary, problem.Remedy)
}

func (d *deployment) logf(format string, arguments ...any) {
	d.t.Helper()
	d.t.Logf("%s %.600s", time.Now().Format("15:04:05.000"), fmt.Sprintf(format, arguments...))
}

// tryLogged runs a script that may be refused, and reports whether it succeeded.
func (d *deployment) tryLogged(script string) bool {
	d.t.Helper()
	_, err := d.Try(script)
	d.logf("%v", cmp.Or[any](err, script))
	return err == nil
}
