//go:build integration

package admin_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/test/shell"
)

var (
	firstSeed    = flag.Uint64("first-seed", 0, "first seed of TestRandomAdministration")
	seedCount    = flag.Uint64("seeds", 4, "number of seeds; four in a row cover both kinds of node and of power")
	episodeCount = flag.Int("episodes", 2, "number of fault sequences per seed, each followed by a repair")
)

// TestRandomAdministration applies random commands, kills and restores. Nothing may sign twice, and doing what the
// status prints must always end with the key signing. A seed fixes the sequence, but not the processes' timing.
func TestRandomAdministration(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			run := &randomRun{
				deployment: newDeployment(t), random: rand.New(rand.NewPCG(seed, 0)),
				cluster: "main", isLost: map[string]bool{},
			}
			run.isStock = seed%2 == 1
			run.isRecording = true
			run.startCluster("main", replicaNames...)
			run.configureChain([]int{minorPower, blockingPower}[seed/2%2])
			run.start("outsider", "primary", "standby")
			defer run.requireNoDoubleSignature()
			run.followStatus("main", nil)
			run.saveReplicas()
			for range *episodeCount {
				run.runEpisode()
			}
			if run.isStock {
				run.exportAndImportKey()
				run.exportKey()
			}
		})
	}
}

type randomRun struct {
	*deployment
	random *rand.Rand
	// cluster is the one that has the key, and formerCluster the one that had it before, or "".
	cluster, formerCluster string
	// isLost marks the replicas whose machines are gone.
	isLost map[string]bool
	// answerTime is when the repair began, or when a replica last answered during it.
	answerTime time.Time
}

func (r *randomRun) runEpisode() {
	// These need a healthy cluster.
	switch r.random.IntN(7) {
	case 0:
		r.migrateKey()
	case 1:
		r.saveReplicas()
	case 2:
		r.startWithoutWaiting(operatorNodes...)
	case 3:
		r.recoverKey()
	}
	for range 2 + r.random.IntN(5) {
		r.applyFault()
		time.Sleep(time.Duration(r.random.IntN(800)) * time.Millisecond)
	}
	r.answerTime = time.Now()
	r.followStatus(r.cluster, r.reviveReplica)
	r.logf("the key signs")
}

func (r *randomRun) choose(values ...string) string { return values[r.random.IntN(len(values))] }

func (r *randomRun) listReplicas(cluster string) (names []string) {
	for _, replica := range replicaNames {
		if name := cluster + "/" + replica; !r.isLost[name] {
			names = append(names, name)
		}
	}
	return names
}

func (r *randomRun) applyFault() {
	replica, node := r.choose(replicaNames...), r.choose(operatorNodes...)
	name, home := r.cluster+"/"+replica, " --home "+r.cluster+"/admin"
	victims := r.listReplicas(r.cluster)
	if r.random.IntN(3) > 0 {
		victims = slices.DeleteFunc(victims, func(other string) bool { return other != name })
	}
	fault := r.choose("kill", "restart", "restart", "restore", "restore", "move", "lose", "replace", "kill node",
		"restart node", "wipe node", "rotate", "reissue", "mistake", "restore admin", "revive former")
	r.logf("fault %q: replica %s, victims %v, node %s", fault, name, victims, node)
	switch fault {
	case "kill":
		r.stop(victims...)
	case "restart":
		r.stop(victims...)
		r.startWithoutWaiting(victims...)
	case "restore":
		r.restoreReplicas(victims)
	case "move":
		r.moveReplicas(victims)
	case "lose":
		if len(r.listReplicas(r.cluster)) > 1 {
			r.stop(name)
			r.isLost[name] = true
			r.Run("rm -rf " + r.processes[name].home)
		}
	case "replace":
		r.tryReplacement(name, r.random.IntN(2) == 0)
	case "kill node":
		r.stop(node)
	case "restart node":
		r.stop(node)
		r.startWithoutWaiting(node)
	case "wipe node":
		r.stop(node)
		r.runf("find nodes/%s/data -mindepth 1 ! -name priv_validator_state.json -delete", node)
		r.startWithoutWaiting(node)
	case "rotate":
		r.runInterrupted("haltsafe signer credential rotate " + r.choose(replica, "admin") + home)
	case "reissue":
		r.runInterrupted("haltsafe signer credential issue " + node + " --key validator --node-home nodes/" + node + home)
	case "mistake":
		r.tryLogged("timeout 3 haltsafe signer credential revoke " + node + home)
		require.False(r.t, r.tryLogged("timeout 3 haltsafe key remove validator --yes"+home), "the key was destroyed")
	case "restore admin":
		r.runf("haltsafe signer backup --output %s.backup %s; rm -r %[1]s/admin; haltsafe signer restore %[1]s.backup %s",
			r.cluster, home)
	case "revive former":
		if r.formerCluster != "" {
			r.reviveFormerCluster()
		}
	}
}

// runInterrupted kills a command at a random time, and then repeats it.
func (r *randomRun) runInterrupted(script string) bool {
	_, _ = r.Try(fmt.Sprintf("timeout --signal KILL 0.%03d %s", 20+r.random.IntN(200), script))
	return r.tryLogged("timeout 5 " + script)
}

// saveReplicas takes a backup and a copy of the data directory of each running replica.
func (r *randomRun) saveReplicas() {
	for _, name := range r.listReplicas(r.cluster) {
		r.runf("haltsafe signer backup --home %s --output %s.backup; mkdir -p %[2]s.data; cp -a %[1]s/data/log.? %[2]s.data",
			r.processes[name].home, name)
	}
}

func (r *randomRun) restoreReplicas(names []string) {
	script := r.choose(
		"rm -rf %s; haltsafe signer restore %s.backup --home %[1]s",
		"rm -rf %s/data; cp -a %s.data %[1]s/data",
		"mkdir -p %s/data; cp -a %s.data/. %[1]s/data",
		// This leaves no evidence, like the rollback of a block device.
		"mkdir -p %s/data; rm -f state/*/* %[1]s/data{.position,/POSITION-*}; cp %s.data/log.? %[1]s/data",
	)
	r.stop(names...)
	for _, name := range names {
		require.True(r.t, r.tryLogged(fmt.Sprintf(script, r.processes[name].home, name)))
		if strings.HasPrefix(name, r.cluster+"/") {
			r.lostLogs[name] = true
			r.hasSilentRollback = r.hasSilentRollback || strings.Contains(script, "POSITION")
		}
	}
	r.startWithoutWaiting(names...)
}

func (r *randomRun) moveReplicas(names []string) {
	r.stop(names...)
	for _, name := range names {
		r.runf("mv %s %[1]s-moved", r.processes[name].home)
		r.processes[name].home += "-moved"
		r.movedLogs[name] = true
	}
	r.startWithoutWaiting(names...)
}

func (r *randomRun) tryReplacement(name string, movesAddress bool) {
	script, successor := r.planReplacement(name, movesAddress)
	if r.tryLogged(script) {
		r.stop(name)
		r.processes[name] = successor
		r.isLost[name] = false
		r.lostLogs[name] = true
	}
}

// reviveReplica starts a replica or, if its machine is lost or it runs to no avail, replaces it. If that makes no
// replica answer, it recovers the key, as the status says.
func (r *randomRun) reviveReplica(name string) {
	switch {
	case !strings.HasPrefix(name, r.cluster+"/"):
		return
	case r.getStatus(r.cluster).HasAnswer():
		r.answerTime = time.Now()
	case time.Since(r.answerTime) > recoveryDelay:
		r.startWithoutWaiting(operatorNodes...)
		r.recoverKey()
		r.recoveryTargets[r.formerCluster] = r.cluster
		return
	}
	if r.isLost[name] || r.processes[name].kill != nil {
		r.tryReplacement(name, false)
	}
	if !r.isLost[name] {
		r.startWithoutWaiting(name)
	}
}

// migrateKey interrupts a migration, perhaps restarts replicas of either cluster, and repeats it.
func (r *randomRun) migrateKey() {
	target, script := r.prepareMove("key migrate")
	r.Run(script + " --prepare --credentials nodes")
	r.tryLogged(fmt.Sprintf("timeout --signal KILL 0.%03d %s", 20+r.random.IntN(900), script))
	victims := slices.DeleteFunc(r.listReplicas(r.choose(r.cluster, target)), func(string) bool {
		return r.random.IntN(2) == 0
	})
	r.logf("restart %v during the migration", victims)
	r.stop(victims...)
	r.startWithoutWaiting(victims...)
	r.completeMove(target, script)
}

// recoverKey moves the key out of a cluster that is wholly down.
func (r *randomRun) recoverKey() {
	for _, name := range r.listReplicas(r.cluster) {
		r.stop(name)
		r.lostLogs[name] = true
	}
	target, script := r.prepareMove("signer recover")
	r.Run(script + " --prepare --credentials nodes")
	r.completeMove(target, script)
}

// exportKey interrupts an export, and repeats it. No cluster may then have signed above the exported mark, even after
// the loss of some logs.
func (r *randomRun) exportKey() {
	script := "haltsafe key export validator --format cometbft --key-file key.json --state-file state.json --home " +
		r.cluster + "/admin"
	r.runInterrupted(script)
	shell.WaitUntil(r.t, "the key is exported", func() bool { return r.tryLogged(script) })
	victims := r.listReplicas(r.cluster)[r.random.IntN(3):]
	r.stop(victims...)
	for _, name := range victims {
		r.runf("rm -r %s/data", r.processes[name].home)
		r.lostLogs[name] = true
	}
	r.startWithoutWaiting(victims...)
	shell.WaitUntil(r.t, "the export is repeated", func() bool { return r.tryLogged(script) })
	var mark chain.Position
	_, err := fmt.Sscan(r.Run("jq -r '.height, .round, .step' state.json"), &mark.Height, &mark.Round, &mark.Step)
	require.NoError(r.t, err)
	for _, signature := range r.readSignatures("*") {
		require.LessOrEqual(r.t, signature.Message.Compare(mark), 0, "%v is above the export at %v", signature.Message, mark)
	}
}

func (r *randomRun) exportAndImportKey() {
	r.exportKey()
	script := fmt.Sprintf("haltsafe key import validator --stock --chain-id %s --format cometbft --key-file key.json %s "+
		"--home %s/admin", chainID, r.choose("--no-history", "--state-file state.json"), r.cluster)
	clear(r.lostLogs)
	if strings.Contains(script, "--no-history") {
		for _, name := range r.listReplicas(r.cluster) {
			r.lostLogs[name] = true
		}
	}
	r.runInterrupted(script)
	r.Run(script)
	r.followStatus(r.cluster, nil)
}

func (r *randomRun) prepareMove(command string) (target, script string) {
	target = fmt.Sprint("cluster-", r.hostCount)
	r.startCluster(target, replicaNames...)
	return target, fmt.Sprintf("haltsafe %s --home %s/admin --to %s/admin --timeout 20s", command, r.cluster, target)
}

// completeMove repeats script until it succeeds. In between, it runs the commands that either cluster's status prints,
// and starts the stock nodes that it names.
func (r *randomRun) completeMove(target, script string) {
	getHaltedHeight, timer := r.watchHalt(), r.startRepairTimer()
	for hasMoved := false; !hasMoved; time.Sleep(100 * time.Millisecond) {
		timer.addStatus(r.getStatus(target))
		require.Less(r.t, timer.elapsed, moveTimeout, "the key has not moved")
		haltedHeight := getHaltedHeight()
		timer.endRunAtLostLogHalt(target, r.getStatus(target), haltedHeight)
		for _, cluster := range []string{r.cluster, target} {
			for _, problem := range r.getStatus(cluster).Problems {
				isAboutNode := strings.Contains(problem.Summary, "stock node")
				if (problem.Command != "" || isAboutNode) && haltedHeight != "" && confirmHeight(&problem, haltedHeight) {
					r.applyRemedy(cluster, problem, nil)
				}
			}
		}
		hasMoved = r.tryLogged(script)
	}
	r.formerCluster = r.cluster
	r.cluster = target
	r.stop(r.listReplicas(r.formerCluster)...)
	r.saveReplicas()
}

// reviveFormerCluster runs the source of the last migration for a while, from backups that predate it.
func (r *randomRun) reviveFormerCluster() {
	names := r.listReplicas(r.formerCluster)
	r.restoreReplicas(names)
	time.Sleep(time.Duration(1+r.random.IntN(5)) * time.Second)
	r.stop(names...)
}
