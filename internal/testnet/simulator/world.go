package simulator

import (
	"crypto/sha256"
	"fmt"
	"io"
	"time"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/migration"
	"github.com/haltsafe/haltsafe/internal/signer/proof"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/replication"
	"github.com/haltsafe/haltsafe/internal/signer/wal"
)

type stopMode uint8

const (
	// stopKill keeps unflushed writes and closes connections.
	stopKill stopMode = iota
	// stopPowerLoss loses unflushed writes and leaves connections silent.
	stopPowerLoss
)

// process is a node or a replica.
type process interface {
	getHost() *host
	// start does nothing if the process is up.
	start()
	stop(stopMode)
}

func (h *host) getHost() *host { return h }

type keyPair struct {
	publicKey  chain.PublicKey
	privateKey ed25519.PrivateKey
	// signatures saves the work of signing the same bytes in two replicas.
	signatures map[string]chain.Signature
}

func newKeyPair(name string) *keyPair {
	seed := sha256.Sum256([]byte(name))
	privateKey := ed25519.NewKeyFromSeed(seed[:])
	return &keyPair{
		publicKey: chain.PublicKey(privateKey[ed25519.SeedSize:]), privateKey: privateKey,
		signatures: map[string]chain.Signature{},
	}
}

func (k *keyPair) sign(signBytes []byte) chain.Signature {
	signature, found := k.signatures[string(signBytes)]
	if !found {
		signature = chain.Signature(ed25519.Sign(k.privateKey, signBytes))
		k.signatures[string(signBytes)] = signature
	}
	return signature
}

// validator is a consensus key with its nodes.
type validator struct {
	*keyPair
	name     string
	address  chain.Address
	keyID    protocol.KeyID
	operator *operatorPlan
	// cluster is the one that should hold the key: the target, once a migration has started.
	cluster *cluster
	nodes   []*nodeProcess
	issued  issuedMessages
	// sentProofs has the frames that a lying node may replay.
	sentProofs []*protocol.NodeFrame
}

func (v *validator) getKey() protocol.Key {
	return protocol.Key{ChainID: chainID, PublicKey: v.publicKey}
}

// world is one simulated network.
type world struct {
	network
	plan *plan
	// lacksWindows lowers the rules version to 4. A refusal for a window would hide a defect of the other fences.
	lacksWindows bool
	// sharesNodes gives all keys of an operator one primary and one standby.
	sharesNodes     bool
	ledger          ledger
	validators      []*validator
	validatorsByKey map[chain.PublicKey]*validator
	clusters        []*cluster
	nodes           []*nodeProcess
	adversaries     []*adversary
	migrations      []*migrationDriver
	processes       []process
	lastID          uint64
	// healedAt is when the last fault ended, and resumeTime how long the next commit took.
	healedAt, resumeTime time.Duration
	hasEverybodyReturned bool

	// isWithheld, if set, keeps proposals and votes from a node, in broadcasts and in repair.
	isWithheld func(to *nodeProcess, message chain.Message) bool
	// A veto or an announcement is lost with vetoLossPercent, and otherwise delayed by up to maxVetoDelay.
	vetoLossPercent int
	maxVetoDelay    time.Duration
	// lockProbePercent is the share of round changes at which a node's key gets a probe of its lock.
	lockProbePercent int
	// onRelease, if set, sees each signature that a replica releases.
	onRelease func(*validator, chain.Message)

	checker      checker
	counters     [counterCount]int64
	trace        io.Writer
	tracesFrames bool
}

// build creates and starts everything in plan.
func (w *world) build(plan *plan) {
	w.plan = plan
	if w.sharesNodes {
		w.splitValidators(plan)
	}
	w.validatorsByKey = map[chain.PublicKey]*validator{}
	w.checker = checker{
		voters: map[chain.Message]chain.Bitmap{}, closers: map[chain.Position]chain.Bitmap{},
		committable: map[int64]chain.BlockID{},
	}
	for index := range plan.epochs[0].powers {
		created := &validator{name: fmt.Sprintf("v%d", index)}
		created.keyPair = newKeyPair(created.name)
		created.address = created.publicKey.Address()
		created.keyID = created.getKey().ID()
		w.validators = append(w.validators, created)
		w.validatorsByKey[created.publicKey] = created
	}
	w.createGenesis()
	for index := range plan.operators {
		w.buildOperator(&plan.operators[index])
	}
	w.tracef("plan", "%+v", *plan)
	for _, process := range w.processes {
		process.start()
	}
	if plan.generatesKeysOnline {
		for _, cluster := range w.clusters {
			for _, validator := range cluster.validators {
				cluster.initializeKey(validator, true)
			}
		}
	}
}

func (w *world) buildOperator(operator *operatorPlan) {
	var validators []*validator
	for _, index := range operator.validatorIndexes {
		w.validators[index].operator = operator
		validators = append(validators, w.validators[index])
	}
	if operator.isByzantine {
		for _, validator := range validators {
			w.addAdversary(validator)
		}
		return
	}
	primarySite := siteA
	if operator.replicaCount == 1 {
		primarySite = drawElement(w.scheduler, []site{siteEurope, siteEurope, siteAmerica})
	}
	disk := replicaDisk{sign: wal.SignEmpty}
	if !w.plan.generatesKeysOnline {
		var keys []protocol.Key
		for _, validator := range validators {
			keys = append(keys, validator.getKey())
		}
		disk = replicaDisk{records: [][]byte{replication.EncodeNewKeys(keys)}}
	}
	disk.trustRoot = proof.NewTrustRoot(w.ledger.states[0])
	cluster := w.addCluster(fmt.Sprintf("s%d", operator.validatorIndexes[0]), operator.replicaCount, operator.exposure,
		primarySite, disk)
	cluster.validators = validators
	if operator.joinsFirstOperator {
		cluster.operatorID = sha256.Sum256([]byte("s0"))
	}
	for _, validator := range validators {
		validator.cluster = cluster
	}
	for _, served := range w.groupByNode(validators) {
		w.addNode(served, served[0].name, primarySite, cluster.replicas)
		if operator.hasStandby {
			w.addNode(served, served[0].name+"-standby", siteB, cluster.replicas).isStandby = true
		}
	}
}

// addCluster creates stopped replicas. A single replica is at singleSite.
func (w *world) addCluster(
	name string, replicaCount int, exposure exposure, singleSite site, disk replicaDisk,
) *cluster {
	created := &cluster{
		name: name, id: sha256.Sum256([]byte(name)), exposure: exposure, exposedIndex: w.random.IntN(replicaCount),
	}
	created.durableMarks = map[durableKey]chain.Position{}
	for index := range replicaCount {
		replicaName, replicaSite := name+string("abw"[index]), site(index)
		if replicaCount == 1 {
			replicaSite = singleSite
		}
		created.replicas = append(created.replicas,
			w.addReplica(created, index, replicaName, replicaSite, newKeyPair(replicaName), disk))
	}
	for _, process := range created.replicas {
		process.peers = append(process.peers, created.replicas...)
	}
	w.clusters = append(w.clusters, created)
	w.tracef(name, "has exposure %s", exposureNames[exposure])
	return created
}

func (w *world) addReplica(
	cluster *cluster, index int, name string, site site, key *keyPair, disk replicaDisk,
) *replicaProcess {
	created := &replicaProcess{
		host: w.newHost(name, site), world: w, cluster: cluster, index: index, replicaKey: key,
		identity: sha256.Sum256([]byte("machine " + name)), disk: disk, pageCache: disk,
	}
	created.diskHistory.add(w.now, disk)
	w.processes = append(w.processes, created)
	return created
}

func (w *world) addNode(validators []*validator, name string, site site, routes []*replicaProcess) *nodeProcess {
	created := &nodeProcess{
		host: w.newHost(name, site), world: w, validators: validators, removedAt: map[*validator]time.Duration{},
	}
	created.diskHistory.add(w.now, created.disk)
	created.addRoutes(routes)
	for _, validator := range validators {
		validator.nodes = append(validator.nodes, created)
	}
	w.nodes = append(w.nodes, created)
	w.processes = append(w.processes, created)
	return created
}

func (w *world) newHost(name string, site site) host {
	return host{id: len(w.processes) + len(w.adversaries), name: name, site: site}
}

// initializeKey is the administrator's command for a generated or a migrating key. Every replica is up.
func (c *cluster) initializeKey(validator *validator, isGenerated bool) {
	initialize := &protocol.Initialize{Generated: isGenerated, Members: c.listMembers()}
	if !isGenerated {
		state := c.replicas[0].world.ledger.getLatestState()
		inForce := migration.GetEntryInForce(state.Claims.Get(validator.publicKey), state.Height)
		initialize.History = &protocol.ProtectionState{HighWaterMark: chain.Position{Height: inForce.EffectiveHeight}}
	}
	for _, process := range c.replicas {
		process.handleCommand(protocol.Command{Key: validator.keyID, Initialize: initialize})
	}
}

func (w *world) markStarted(started *host) {
	started.isUp = true
	started.pausedUntil = 0
	started.generation++
	w.tracef(started.name, "starts")
}

func (w *world) markStopped(stopped *host, mode stopMode) {
	stopped.isUp = false
	stopped.stoppedAt = w.now
	stopped.generation++
	if mode == stopPowerLoss {
		w.count(counterPowerLosses)
		w.tracef(stopped.name, "loses power")
	} else {
		w.count(counterCrashes)
		w.tracef(stopped.name, "is killed")
	}
}

func (w *world) tracef(source, format string, arguments ...any) {
	if w.trace != nil {
		fmt.Fprintf(w.trace, "%10.4f %-12s %s\n", float64(w.now)/float64(time.Second), source,
			fmt.Sprintf(format, arguments...))
	}
}

func listHosts[Process process](processes []Process) []*host {
	hosts := make([]*host, len(processes))
	for index, process := range processes {
		hosts[index] = process.getHost()
	}
	return hosts
}

// selectProcesses returns the processes for which isSelected holds, and the rest.
func (w *world) selectProcesses(isSelected func(process) bool) (selected, others []process) {
	for _, process := range w.processes {
		if isSelected(process) {
			selected = append(selected, process)
		} else {
			others = append(others, process)
		}
	}
	return selected, others
}

// getOperator returns the operator that runs a process.
func getOperator(owned process) *operatorPlan {
	if node, isNode := owned.(*nodeProcess); isNode {
		return node.validators[0].operator
	}
	return owned.(*replicaProcess).cluster.validators[0].operator
}
