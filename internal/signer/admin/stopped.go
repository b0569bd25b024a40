package admin

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"syscall"

	"golang.org/x/sync/errgroup"

	"github.com/haltsafe/haltsafe/internal/signer/home"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/replication"
	"github.com/haltsafe/haltsafe/internal/signer/wal"
)

// stoppedReplica is a replica's home whose log this process has locked, so that it cannot start.
type stoppedReplica struct {
	home    *home.Home
	log     *wal.Log
	records [][]byte
	// mayBeEarlierCopy means that the log was not compared with the external marker that the replica itself writes.
	mayBeEarlierCopy bool
}

type stoppedReplicas []stoppedReplica

// lockStoppedReplicas returns nil unless every replica's home lies beside the admin home, stopped
// and with an intact log. That is the state after `signer init`, and lets keys exist before genesis.
func (a *Admin) lockStoppedReplicas(ctx context.Context) (stoppedReplicas, error) {
	cluster := a.GetRegistry().Cluster
	adminPath, err := filepath.Abs(a.home.Path)
	if err != nil {
		return nil, err
	}
	var stopped stoppedReplicas
	for _, member := range cluster.Members {
		replicaHome, err := home.Open(filepath.Join(filepath.Dir(adminPath), member.Name), a.options.ReadSecret)
		if err != nil || replicaHome.GetRegistry().Cluster.ID != cluster.ID {
			break
		}
		markerPath, hasMarker := replicaHome.FindExternalMarker()
		if !hasMarker {
			markerPath, _ = replicaHome.CreateExternalMarker(a.options.StateDirectory) // The replica reports an error.
		}
		log, recovery, err := wal.OpenWithMarker(a.options.Environment.FS, replicaHome.Join(home.DataDirectory), markerPath)
		if err != nil {
			break
		}
		// Writing to a log that shows a restore would erase the sign before a replica has recorded it.
		if recovery.Sign != wal.SignNone || slices.ContainsFunc(recovery.Records, isUnreadable) {
			_ = log.Close()
			break
		}
		stopped = append(stopped, stoppedReplica{replicaHome, log, recovery.Records, !hasMarker})
	}
	if len(stopped) < len(cluster.Members) {
		stopped.unlock()
		return nil, nil
	}
	if hasCopy, err := a.hasRunningCopy(ctx); hasCopy || err != nil {
		stopped.unlock()
		return nil, err
	}
	return stopped, nil
}

// hasRunningCopy reports whether the stopped homes are leftovers. A firewall can refuse a connection too, so only an
// unused address of this machine shows that no copy runs.
func (a *Admin) hasRunningCopy(ctx context.Context) (bool, error) {
	var errs []error
	all := a.sendCommands(ctx, nil, noKeys)
	for index, reply := range all {
		if all.isRunning(index) {
			return true, nil
		}
		address := a.GetRegistry().Cluster.Members[index].Address
		if !a.options.IsOffline && (!errors.Is(reply.err, syscall.ECONNREFUSED) || !a.canListen(address)) {
			errs = append(errs, reply.err)
		}
	}
	if len(errs) == 0 {
		return false, nil
	}
	return false, fmt.Errorf("copies of the stopped homes beside %s may be running, so nothing was changed: "+
		"restore the route or, if no home has been copied, add --offline\n%w", a.home.Path, errors.Join(errs...))
}

func (a *Admin) canListen(address string) bool {
	listener, err := a.options.Environment.Network.Listen(address)
	return err == nil && listener.Close() == nil
}

func (r stoppedReplicas) unlock() {
	for _, replica := range r {
		_ = replica.log.Close() // Every write has been synced already.
	}
}

func (a *Admin) synchronizeStopped(stopped stoppedReplicas) error {
	var group errgroup.Group // Each home may have to stretch the passphrase.
	for index, replica := range stopped {
		group.Go(func() error {
			return a.exchangeUpdates(index, func(update home.Update) (home.Update, error) {
				if _, err := replica.home.Merge(update); err != nil {
					return home.Update{}, fmt.Errorf("write to %s: %w", replica.home.Path, err)
				}
				return replica.home.NewUpdate(update.MissingKeys)
			})
		})
	}
	return group.Wait()
}

func (r stoppedReplicas) recordGeneratedKeys(keys []protocol.Key) error {
	if len(keys) == 0 {
		return nil
	}
	var errs []error
	for _, replica := range r {
		errs = append(errs, replica.log.Compact(append(replica.records, replication.EncodeNewKeys(keys))))
	}
	return errors.Join(errs...)
}

func isUnreadable(record []byte) bool {
	_, err := protocol.DecodeLogBatch(record)
	return err != nil
}
