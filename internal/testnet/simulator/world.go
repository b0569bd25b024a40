package simulator

import (
	"crypto/sha256"
	"fmt"
	"io"
	"time"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/proof"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/replication"
	"github.com/haltsafe/haltsafe/internal/signer/wal"
	"github.com/haltsafe/haltsafe/internal/signer/migration"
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

func (host *host) getHost() *host { return host }

type keyPair struct {
	publicKey  chain.PublicKey
	privateKey ed25519.PrivateKey
	// signatures saves the work of signing the same bytes in two replicas.
	signatures map[string]chain.Signature
}

func newKeyPair(name string) *keyPair {
	seed := sha256.Sum256([]byte(name))
	privateKey := ed25519.NewKeyFromSeed(seed[:])
	return &keyPair{publicKey: chain.PublicKey(privateKey[ed25519.SeedSize:]), privateKey: privateKey, signatures: map[string]chain.Signature{}}
}

func (key *keyPair) sign(signBytes []byte) chain.Signature {
	signature, found := key.signatures[string(signBytes)]
	if !found {
		signature = chain.Signature(ed25519.Sign(key.privateKey, signBytes))
		key.signatures[string(signBytes)] = signature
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

func (validator *validator) getKey() protocol.Key {
	return protocol.Key{ChainID: chainID, PublicKey: validator.publicKey}
}

// world is one simulated network.
type world struct {
	network
	plan            *plan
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
func (world *world) build(plan *plan) {
	world.plan, world.validatorsByKey = plan, map[chain.PublicKey]*validator{}
	world.checker = checker{voters: map[chain.Message]chain.Bitmap{}, closers: map[chain.Position]chain.Bitmap{}, committable: map[int64]chain.BlockID{}}
	for index := range plan.epochs[0].powers {
		created := &validator{name: fmt.Sprintf("v%d", index)}
		created.keyPair = newKeyPair(created.name)
		created.address, created.keyID = created.publicKey.Address(), created.getKey().ID()
		world.validators, world.validatorsByKey[created.publicKey] = append(world.validators, created), created
	}
	world.createGenesis()
	for index := range plan.operators {
		world.buildOperator(&plan.operators[index])
	}
	world.tracef("plan", "%+v", *plan)
	for _, process := range world.processes {
		process.start()
	}
	if plan.generatesKeysOnline {
		for _, cluster := range world.clusters {
			for _, validator := range cluster.validators {
				cluster.initializeKey(validator, true)
			}
		}
	}
}

func (world *world) buildOperator(operator *operatorPlan) {
	var validators []*validator
	for _, index := range operator.validatorIndexes {
		world.validators[index].operator = operator
		validators = append(validators, world.validators[index])
	}
	if operator.isByzantine {
		for _, validator := range validators {
			world.addAdversary(validator)
		}
		return
	}
	primarySite := siteA
	if operator.replicaCount == 1 {
		primarySite = drawElement(world.scheduler, []site{siteEurope, siteEurope, siteAmerica})
	}
	disk := replicaDisk{sign: wal.SignEmpty}
	if !world.plan.generatesKeysOnline {
		var keys []protocol.Key
		for _, validator := range validators {
			keys = append(keys, validator.getKey())
		}
		disk = replicaDisk{records: [][]byte{replication.EncodeNewKeys(keys)}}
	}
	if world.plan.pinsGenesis {
		disk.trustRoot = proof.NewTrustRoot(world.ledger.states[0])
	}
	cluster := world.addCluster(fmt.Sprintf("s%d", operator.validatorIndexes[0]), operator.replicaCount, operator.exposure, primarySite, disk)
	cluster.validators = validators
	if operator.joinsFirstOperator {
		cluster.operatorID = sha256.Sum256([]byte("s0"))
	}
	for _, validator := range validators {
		validator.cluster = cluster
		world.addNode(validator, validator.name, primarySite, cluster.replicas)
		if operator.hasStandby {
			world.addNode(validator, validator.name+"-standby", siteB, cluster.replicas).isStandby = true
		}
	}
}

// addCluster creates stopped replicas. A single replica is at singleSite.
func (world *world) addCluster(name string, replicaCount int, exposure exposure, singleSite site, disk replicaDisk) *cluster {
	created := &cluster{name: name, id: sha256.Sum256([]byte(name)), exposure: exposure, exposedIndex: world.random.IntN(replicaCount)}
	created.durableMarks = map[durableKey]chain.Position{}
	for index := range replicaCount {
		replicaName, replicaSite := name+string("abw"[index]), site(index)
		if replicaCount == 1 {
			replicaSite = singleSite
		}
		created.replicas = append(created.replicas, world.addReplica(created, index, replicaName, replicaSite, newKeyPair(replicaName), disk))
	}
	for _, process := range created.replicas {
		process.peers = append(process.peers, created.replicas...)
	}
	world.clusters = append(world.clusters, created)
	world.tracef(name, "has exposure %s", exposureNames[exposure])
	return created
}

func (world *world) addReplica(cluster *cluster, index int, name string, site site, key *keyPair, disk replicaDisk) *replicaProcess {
	created := &replicaProcess{
		host: world.newHost(name, site), world: world, cluster: cluster, index: index, replicaKey: key,
		identity: sha256.Sum256([]byte("machine " + name)), disk: disk, pageCache: disk,
	}
	created.diskHistory.add(world.now, disk)
	world.processes = append(world.processes, created)
	return created
}

func (world *world) addNode(validator *validator, name string, site site, routes []*replicaProcess) *nodeProcess {
	created := &nodeProcess{host: world.newHost(name, site), world: world, validator: validator}
	created.diskHistory.add(world.now, created.disk)
	created.addRoutes(routes)
	validator.nodes, world.nodes, world.processes = append(validator.nodes, created), append(world.nodes, created), append(world.processes, created)
	return created
}

func (world *world) newHost(name string, site site) host {
	return host{id: len(world.processes) + len(world.adversaries), name: name, site: site}
}

// initializeKey is the administrator's command for a generated or a migrating key. Every replica is up.
func (cluster *cluster) initializeKey(validator *validator, isGenerated bool) {
	initialize := &protocol.Initialize{Generated: isGenerated, Members: cluster.listMembers()}
	if !isGenerated {
		state := cluster.replicas[0].world.ledger.getLatestState()
		inForce := migration.GetEntryInForce(state.Claims.Get(validator.publicKey), state.Height)
		initialize.History = &protocol.History{Mark: chain.Position{Height: inForce.EffectiveHeight}}
	}
	for _, process := range cluster.replicas {
		process.handleCommand(protocol.Command{Key: validator.keyID, Initialize: initialize})
	}
}

func (world *world) markStarted(started *host) {
	started.isUp, started.pausedUntil = true, 0
	started.generation++
	world.tracef(started.name, "starts")
}

func (world *world) markStopped(stopped *host, mode stopMode) {
	stopped.isUp = false
	stopped.stoppedAt = world.now
	stopped.generation++
	if mode == stopPowerLoss {
		world.count(counterPowerLosses)
		world.tracef(stopped.name, "loses power")
	} else {
		world.count(counterCrashes)
		world.tracef(stopped.name, "is killed")
	}
}

func (world *world) tracef(source, format string, arguments ...any) {
	if world.trace != nil {
		fmt.Fprintf(world.trace, "%10.4f %-12s %s\n", float64(world.now)/float64(time.Second), source, fmt.Sprintf(format, arguments...))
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
func (world *world) selectProcesses(isSelected func(process) bool) (selected, others []process) {
	for _, process := range world.processes {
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
		return node.validator.operator
	}
	return owned.(*replicaProcess).cluster.validators[0].operator
}
