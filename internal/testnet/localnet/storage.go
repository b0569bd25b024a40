package localnet

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/haltsafe/haltsafe/internal/testnet/disk"
	"github.com/haltsafe/haltsafe/internal/testnet/layout"
	"github.com/haltsafe/haltsafe/internal/testnet/scenario"
)

const (
	// dataDirectory is the part of a home that holds neither configuration, identity nor keys.
	dataDirectory = "data"
	// copyConcurrency is low so that each process is frozen only for the time of its own copy.
	copyConcurrency = 8
)

// hasHome is false for a clone that has never started.
func (m *Member) hasHome() bool {
	_, err := os.Stat(m.Home)
	return err == nil
}

func (n *Network) getSnapshot(id string, process *layout.Process) disk.Snapshot {
	return disk.Snapshot(n.Directory.GetSnapshotPath(id, process))
}

func (n *Network) saveSnapshots(members []*Member, id string) error {
	return forEachMember(members, copyConcurrency, func(member *Member) error {
		if !member.hasHome() {
			return nil
		}
		member.Supervised.Pause()
		defer member.Supervised.Resume()
		if err := n.options.Backend.exposeFiles(member); err != nil {
			return err
		}
		return n.getSnapshot(id, member.Process).Save(member.Home)
	})
}

// restoreSnapshots brings back a signer's whole home, with its keys. A node keeps its configuration,
// which holds no state and may name a cluster that it was told of after the snapshot.
func (n *Network) restoreSnapshots(members []*Member, id string, silent bool) error {
	return n.replaceState(members, func(member *Member) error {
		snapshot, subdirectory := n.getSnapshot(id, member.Process), "."
		if member.IsNode() {
			subdirectory = dataDirectory
		}
		if snapshot.Exists() {
			return errors.Join(n.options.Backend.exposeFiles(member), snapshot.Restore(member.Home, subdirectory, silent))
		} else if member.IsClone() {
			return nil
		}
		return fmt.Errorf("snapshot %q does not include %s", id, member.Name)
	})
}

func (n *Network) wipeData(members []*Member) error {
	return n.replaceState(members, func(member *Member) error {
		if !member.hasHome() {
			return nil
		}
		return disk.EmptyDirectory(filepath.Join(member.Home, dataDirectory))
	})
}

// replaceState calls replace while the members are stopped. Those that were running start again.
func (n *Network) replaceState(members []*Member, replace func(*Member) error) error {
	restart, err := applyToMembers(members, (*Member).stop, (*Member).start)
	replaceErr := forEachMember(members, copyConcurrency, func(member *Member) error {
		return errors.Join(replace(member), disk.EmptyDirectory(n.Directory.GetUndoPath(member.Process)))
	})
	return errors.Join(err, replaceErr, restart())
}

// startClones runs copies with their originals' unchanged configuration. The link emulation
// gives each its own address, and directs the standbys and the other copies to it.
func (n *Network) startClones(originals []*Member, event scenario.Event) (endFunc, error) {
	var clones []*Member
	for _, original := range originals {
		if original.IsClone() {
			continue
		}
		process := n.Manifest.FindClone(original.Process, event.To)
		if process == nil {
			return nil, fmt.Errorf("the scenario's timeline has no clone of %s at site %q, so it has no address", original.Name,
				event.To)
		}
		clone := n.members[process.Index]
		if original.Conditions.CloneIndex.Load() == int32(clone.Index) {
			return nil, fmt.Errorf("%s is already running", clone.Name)
		}
		clones = append(clones, clone)
	}
	if err := n.replaceState(clones, func(clone *Member) error {
		return n.getSnapshot(event.ID, n.Manifest.Processes[*clone.Original]).Restore(clone.Home, ".", false)
	}); err != nil {
		return nil, err
	}
	users := slices.Concat(clones, n.FilterMembers(func(member *Member) bool { return member.Role == layout.RoleStandby }))
	for _, user := range users {
		user.countCloneUse(1)
	}
	stopClones, err := applyToMembers(clones, func(clone *Member) error {
		n.Table.GetProcess(*clone.Original).CloneIndex.Store(int32(clone.Index))
		return clone.start()
	}, func(clone *Member) error {
		n.Table.GetProcess(*clone.Original).CloneIndex.CompareAndSwap(int32(clone.Index), 0)
		return clone.stop()
	})
	return func() error {
		for _, user := range users {
			user.countCloneUse(-1)
		}
		return stopClones()
	}, err
}
