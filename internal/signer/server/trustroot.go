package server

import (
	"context"

	"github.com/haltsafe/haltsafe/internal/signer/home"
	"github.com/haltsafe/haltsafe/internal/signer/proof"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/registry"
	"github.com/haltsafe/haltsafe/internal/signer/replication"
)

func configureTrustRoots(config *replication.Config, contents *registry.Registry) {
	config.TrustRoots = map[string]proof.TrustRoot{}
	for chainID, root := range contents.TrustRoots {
		config.TrustRoots[chainID] = root.TrustRoot
	}
	for _, key := range contents.ListKeys() {
		if !contents.TrustRoots[key.ChainID].AllowsReset {
			config.ProtectedKeys = append(config.ProtectedKeys, key.ToProtocol())
		}
	}
}

// applyTrustRoots needs the mutex. It returns the ID of a chain for which the administrator has pinned another
// genesis or replaced a refused pin, which takes a restart, or "".
func (s *server) applyTrustRoots(contents *registry.Registry) (relaunchedChainID string) {
	marks := map[protocol.KeyID]replication.MinimumMark{}
	for id, mark := range contents.Marks {
		marks[id] = replication.MinimumMark{ProtectionState: mark.ProtectionState}
	}
	for id, height := range contents.GetMinimumHeights() {
		marks[id] = replication.MinimumMark{ProtectionState: marks[id].ProtectionState, MinHeight: height}
	}
	s.replica.SetMinimumMarks(marks)
	current := s.replica.GetTrustRoots()
	for chainID, root := range contents.TrustRoots {
		if s.replica.IsTrustRootRefused(chainID) {
			if root.Revision != s.configured.TrustRoots[chainID].Revision {
				return chainID
			}
			continue
		}
		if known, found := current[chainID]; found && known.IsReplacedBy(root.TrustRoot) {
			return chainID
		}
		s.replica.RaiseTrustRoot(chainID, root.TrustRoot)
	}
	return ""
}

// runTrustRootWriter copies the Replica's roots, and its marks above them, to the registry, and so to the admin home
// and into backups.
func (s *server) runTrustRootWriter(ctx context.Context) {
	for {
		s.mutex.Lock()
		roots, marks := s.replica.GetTrustRoots(), s.replica.GetMarksAboveChain()
		s.mutex.Unlock()
		current := s.home.GetRegistry()
		next := current.NewChange()
		for id, mark := range marks {
			next.Marks[id] = registry.Mark{ProtectionState: mark}
		}
		for chainID, root := range roots {
			entry := current.TrustRoots[chainID]
			entry.TrustRoot = root
			next.TrustRoots[chainID] = entry
		}
		if err := s.mergeUpdate(home.Update{Registry: next}); err != nil {
			s.Logger.Error("cannot update the registry", "error", err)
		}
		select {
		case <-ctx.Done():
			return
		case <-s.trustRootChanged:
		}
	}
}
