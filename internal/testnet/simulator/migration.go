package simulator

import (
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/migration"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/wal"
)

const migrationPollInterval = 250 * time.Millisecond

// migrationDriver is the administrator's command that moves one key. It keeps no state between
// polls, so a poll that is skipped or partly lost stands for a crash and a retry.
type migrationDriver struct {
	world          *world
	validator      *validator
	source, target *cluster
	// rolledBack is the one of the two that has been rolled back during the migration, or nil.
	rolledBack *cluster
	// isCommitted means that the command has reported success, and that the chain names the target.
	isCommitted bool
	waitingFor  string
	// bundles are the handovers that the target has held, for repeated imports.
	bundles []*protocol.Handover
}

// migrateCluster moves every key of source to a new cluster. Only the nodes for which isTold holds
// get the new addresses now.
func (world *world) migrateCluster(source *cluster, replicaCount int, isTold func(*nodeProcess) bool) *cluster {
	target := world.addCluster(source.name+"+", replicaCount, source.exposure, source.replicas[0].site, replicaDisk{sign: wal.SignEmpty})
	target.validators = source.validators
	for _, process := range target.replicas {
		// The administrator goes on only once the import is durable.
		process.flushesInstantly = true
		defer func() { process.flushesInstantly = false }()
		process.start()
	}
	for _, validator := range source.validators {
		validator.cluster = target
		target.initializeKey(validator, false)
		for _, node := range validator.nodes {
			if isTold(node) {
				node.addRoutes(target.replicas)
			}
		}
		driver := &migrationDriver{world: world, validator: validator, source: source, target: target}
		world.migrations = append(world.migrations, driver)
		world.schedule(migrationPollInterval, driver.poll)
	}
	return target
}

func (driver *migrationDriver) poll() {
	world := driver.world
	step := migration.Plan(driver.readStatuses(driver.source), driver.readStatuses(driver.target))
	if step.Done {
		world.count(counterMigrations)
		world.tracef(driver.validator.name, "has migrated to %s", driver.target.name)
		driver.awaitCommit(world.ledger.getLatestState().Claims.Get(driver.validator.publicKey).Latest)
		return
	}
	if step.Err != nil {
		step.Waiting = step.Err.Error()
	}
	if step.Waiting != driver.waitingFor {
		driver.waitingFor = step.Waiting
		world.tracef(driver.validator.name, "migration waits: %s", step.Waiting)
	}
	driver.sendOrders(driver.source, step.Source)
	driver.sendOrders(driver.target, step.Target)
	world.schedule(migrationPollInterval, driver.poll)
}

// awaitCommit follows a success that was reported during a halt. If a claim that a clone or a lost
// run of the source had signed commits instead, the administrator repeats the command.
func (driver *migrationDriver) awaitCommit(predecessor *chain.Claim) {
	world := driver.world
	switch latest := world.ledger.getLatestState().Claims.Get(driver.validator.publicKey).Latest; {
	case latest.ClusterID == driver.target.id:
		driver.isCommitted = true
	case latest.Sequence == predecessor.Sequence:
		world.schedule(migrationPollInterval, func() { driver.awaitCommit(predecessor) })
	case driver.source.exposure == exposureNone || driver.source.exposure == exposureCrash:
		world.failf(failureInvariant, "claim %d undid the migration of %s after it was reported as done", latest.Sequence, driver.validator.name)
	default:
		driver.poll()
	}
}

func (driver *migrationDriver) readStatuses(cluster *cluster) []*protocol.KeyStatus {
	var statuses []*protocol.KeyStatus
	for _, process := range cluster.replicas {
		if world := driver.world; process.isUp && process.pausedUntil <= world.now && !world.drawPercent(world.lossPercent) {
			status := process.getKeyStatus(driver.validator)
			statuses = append(statuses, status)
			if handover := status.Migration.Handover; handover != nil && cluster == driver.target && !slices.Contains(driver.bundles, handover) {
				driver.bundles = append(driver.bundles, handover)
			}
		}
	}
	return statuses
}

func (driver *migrationDriver) sendOrders(cluster *cluster, orders []migration.Order) {
	world := driver.world
	for _, order := range orders {
		if process := cluster.replicas[order.Index]; !world.drawPercent(world.lossPercent) {
			world.scheduleOn(&process.host, world.drawDuration(time.Millisecond, 50*time.Millisecond), func() { process.handleCommand(order.Command) })
		}
	}
}

// admitRollback reports whether cluster may be rolled back, and notes that it has been. Until its
// claim commits, a migration lives in the two clusters alone, so one of them must keep its state.
func (world *world) admitRollback(cluster *cluster) bool {
	isPending := func(driver *migrationDriver) bool {
		entry := world.ledger.getLatestState().Claims.Get(driver.validator.publicKey)
		isInForce := driver.isCommitted && (entry.EffectiveHeight < world.ledger.getHeight() || entry.Previous != nil && entry.Previous.ClusterID == driver.target.id)
		return !isInForce && cluster.exposure != exposureOneReplica && (cluster == driver.source || cluster == driver.target)
	}
	if slices.ContainsFunc(world.migrations, func(driver *migrationDriver) bool {
		return isPending(driver) && driver.rolledBack != nil && driver.rolledBack != cluster
	}) {
		return false
	}
	for _, driver := range world.migrations {
		if isPending(driver) {
			driver.rolledBack = cluster
		}
	}
	return true
}

// importBundle feeds a saved bundle to every running replica of cluster.
func (cluster *cluster) importBundle(bundle *protocol.Handover) {
	for _, process := range cluster.replicas {
		if process.isUp {
			process.handleCommand(protocol.Command{Key: protocol.NewKeyID(chainID, bundle.Claim.Validator), Handover: bundle})
		}
	}
}
