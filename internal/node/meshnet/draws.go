package meshnet

import (
	"github.com/haltsafe/haltsafe/internal/lane"
	"github.com/haltsafe/haltsafe/internal/mesh"
	"github.com/haltsafe/haltsafe/internal/store"
)

// seededLanes adds the chain's draws to each commit. It belongs to the loop.
type seededLanes struct {
	lane.Service
	mesh   *mesh.Mesh
	blocks *store.Store
	// draws are those of heights, or zero while they are being loaded.
	heights [2]int64
	draws   [2]lane.Draw
}

func (s *seededLanes) HandleCommit(commit lane.Commit) {
	if heights := lane.ListDrawHeights(commit.Height); heights != s.heights {
		var draws [2]lane.Draw
		if heights[0] == s.heights[1] {
			draws[0] = s.draws[1]
		}
		s.heights, s.draws = heights, draws
		s.mesh.StartJob(func() { draws = [2]lane.Draw{s.loadDraw(heights[0]), s.loadDraw(heights[1])} }, func() {
			if s.heights == heights {
				s.draws = draws
			}
		})
	}
	commit.Draws = s.draws
	s.Service.HandleCommit(commit)
}

// loadDraw returns the zero value for a height that the node lacks, as after a snapshot.
func (s *seededLanes) loadDraw(height int64) lane.Draw {
	validators, err := s.blocks.LoadValidators(height)
	if err != nil {
		return lane.Draw{}
	}
	meta, err := s.blocks.LoadBlockMeta(height)
	if err != nil {
		return lane.Draw{}
	}
	return lane.Draw{Seed: meta.ID.Hash, Validators: validators}
}
