package simulator

import (
	"encoding/json"
	"fmt"
	"slices"
	"time"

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
	// hasTargetSigned means that the command has reported a handover or success.
	hasTargetSigned bool
	// isCommitted adds that the chain names the target.
	isCommitted bool
	// hasEnded adds that the claim is in force.
	hasEnded   bool
	waitingFor string
	// bundles are the handovers that the target has held, for repeated imports.
	bundles []*protocol.Handover
}

// migrateCluster moves every key of source to a new cluster. Only the nodes for which isTold holds
// get the new addresses now.
func (w *world) migrateCluster(source *cluster, replicaCount int, isTold func(*nodeProcess) bool) *cluster {
	return w.startEmptyCluster(source, replicaCount, func(target *cluster) { w.migrateKeys(source, target, isTold) })
}

// startEmptyCluster starts a cluster for the keys of source, and has importKeys initialize them.
func (w *world) startEmptyCluster(source *cluster, replicaCount int, importKeys func(*cluster)) *cluster {
	disk := replicaDisk{sign: wal.SignEmpty, trustRoot: source.replicas[0].disk.trustRoot}
	target := w.addCluster(fmt.Sprintf("%s+%d", source.name, len(w.clusters)), replicaCount, source.exposure,
		source.replicas[0].site, disk)
	target.validators = source.validators
	for _, process := range target.replicas {
		// The administrator goes on only once the import is durable.
		process.flushesInstantly = true
		defer func() { process.flushesInstantly = false }()
		process.start()
	}
	importKeys(target)
	return target
}

// migrateKeys moves every key of source to target, which may have held them before.
func (w *world) migrateKeys(source, target *cluster, isTold func(*nodeProcess) bool) {
	for _, validator := range source.validators {
		validator.cluster = target
		target.initializeKey(validator, false)
		for _, node := range validator.nodes {
			if isTold(node) && !slices.Contains(node.routes, target.replicas[0]) {
				node.addRoutes(target.replicas)
			}
		}
		driver := &migrationDriver{world: w, validator: validator, source: source, target: target}
		w.migrations = append(w.migrations, driver)
		w.schedule(migrationPollInterval, driver.poll)
	}
}

func (d *migrationDriver) poll() {
	world := d.world
	step := migration.Plan(d.readStatuses(d.source), d.readStatuses(d.target))
	latest := world.ledger.getLatestState().Claims.Get(d.validator.publicKey).Latest
	if step.Done || step.Waiting == migration.WaitingAfterHandover {
		if !d.hasTargetSigned {
			world.count(counterMigrations)
		}
		d.hasTargetSigned, d.isCommitted = true, latest.ClusterID == d.target.id
	}
	// The operator may begin the next migration before this claim is in force.
	if d.isCommitted {
		world.tracef(d.validator.name, "has migrated to %s", d.target.name)
		d.awaitEffect()
		return
	}
	if step.Done {
		world.failf(failureInvariant, "the migration of %s was reported as done, but claim %d names another cluster",
			d.validator.name, latest.Sequence)
	}
	if step.Err != nil {
		step.Waiting = step.Err.Error()
	}
	if step.Waiting != d.waitingFor {
		d.waitingFor = step.Waiting
		world.tracef(d.validator.name, "migration waits: %s", step.Waiting)
	}
	d.sendOrders(d.source, step.Source)
	d.sendOrders(d.target, step.Target)
	world.schedule(migrationPollInterval, d.poll)
}

func (d *migrationDriver) awaitEffect() {
	world := d.world
	entry := world.ledger.getLatestState().Claims.Get(d.validator.publicKey)
	d.hasEnded = entry.EffectiveHeight < world.ledger.getHeight() ||
		entry.Previous != nil && entry.Previous.ClusterID == d.target.id
	if d.hasEnded {
		return
	}
	// The command runs until the claim is in force, unless the next migration has replaced it.
	if d.validator.cluster == d.target {
		step := migration.Plan(d.readStatuses(d.source), d.readStatuses(d.target))
		d.sendOrders(d.source, step.Source)
		d.sendOrders(d.target, step.Target)
	}
	world.schedule(migrationPollInterval, d.awaitEffect)
}

func (d *migrationDriver) readStatuses(cluster *cluster) []*protocol.KeyStatus {
	var statuses []*protocol.KeyStatus
	for _, process := range cluster.replicas {
		if world := d.world; process.isUp && process.pausedUntil <= world.now && !world.drawPercent(world.lossPercent) {
			status := process.getKeyStatus(d.validator)
			statuses = append(statuses, status)
			if handover := status.Migration.Handover; handover != nil && cluster == d.target &&
				!slices.Contains(d.bundles, handover) {
				d.bundles = append(d.bundles, handover)
			}
		}
	}
	return statuses
}

func (d *migrationDriver) sendOrders(cluster *cluster, orders []migration.ReplicaCommand) {
	world := d.world
	for _, order := range orders {
		if process := cluster.replicas[order.Index]; !world.drawPercent(world.lossPercent) {
			world.scheduleOn(&process.host, world.drawDuration(time.Millisecond, 50*time.Millisecond), func() {
				process.handleCommand(world.transcodeCommand(order.Command))
			})
		}
	}
}

// importBundle feeds a saved bundle to every running replica of cluster.
func (c *cluster) importBundle(bundle *protocol.Handover) {
	for _, process := range c.replicas {
		if process.isUp {
			process.handleCommand(protocol.Command{
				Key: protocol.NewKeyID(chainID, bundle.Claim.Validator), Handover: bundle,
			})
		}
	}
}

// transcodeCommand returns command as a replica decodes it from the administrator's connection.
func (w *world) transcodeCommand(command protocol.Command) (decoded protocol.Command) {
	w.requireNoError("decode command", json.Unmarshal(protocol.EncodeJSON(command), &decoded))
	return decoded
}
