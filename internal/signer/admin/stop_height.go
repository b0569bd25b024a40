package admin

import (
	"context"
	"fmt"

	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/registry"
)

// SetStopHeight gives the named stock keys a last height, or lifts it. A zero stop.Height keeps each key's own.
func (a *Admin) SetStopHeight(ctx context.Context, names []string, stop protocol.StopHeight) error {
	var keys []registry.Key
	err := a.applyCheckedChange(ctx, func(current *registry.Registry, status Status, next *change) (err error) {
		if keys, err = a.findKeys(names); err != nil {
			return err
		}
		for _, key := range keys {
			if !key.Stock {
				return fmt.Errorf("key %q is for a Haltsafe chain, whose nodes take --halt-height", key.Name)
			}
			if key.Export != nil {
				return fmt.Errorf("key %q has left cluster %q: set its stop height on the signer that now has it",
					key.Name, current.Cluster.Name)
			}
			own := stop
			if own.Height == 0 {
				own.Height = current.StopHeights[key.ID()].Height
			}
			if own.Height > 0 {
				next.setStopHeight(current, key.ID(), own)
			}
		}
		// A stopped key holder could sign before it has learned the entry.
		if err := status.replies.joinErrors(); err != nil && stop.Height > 0 {
			return fmt.Errorf("a stop height needs every replica, so start or replace it: %w", err)
		}
		return checkMarks(keys, status.replies.groupByKey(), stop.GetLimit())
	})
	if err != nil {
		return err
	}
	if err := checkMarks(keys, a.readStatuses(ctx, keys...), stop.GetLimit()); err != nil {
		return fmt.Errorf("the keys have stopped, but too late: %w", err)
	}
	return nil
}

// checkMarks fails if one of keys has signed above limit, unless that is zero.
func checkMarks(keys []registry.Key, statuses map[protocol.KeyID][]*protocol.KeyStatus, limit int64) error {
	for _, key := range keys {
		for _, status := range statuses[key.ID()] {
			if limit > 0 && status.HighWaterMark.Height > limit {
				return fmt.Errorf("key %q has reached height %d, which is above the stop height %d",
					key.Name, status.HighWaterMark.Height, limit)
			}
		}
	}
	return nil
}

func (c *change) setStopHeight(current *registry.Registry, id protocol.KeyID, stop protocol.StopHeight) {
	if stop.Revision = current.StopHeights[id].Revision; stop != current.StopHeights[id] {
		stop.Revision++
		c.StopHeights[id] = stop
	}
}

// copyStopHeight takes stop from the source of key. The revision moves with the key, so that a repeated migration or
// recovery copies a later change of the source, and keeps a later change of the target.
func (c *change) copyStopHeight(current *registry.Registry, key registry.Key, stop protocol.StopHeight) {
	own := current.StopHeights[key.ID()]
	if stop != own && (isNewOrExported(key) || stop.Revision >= own.Revision) {
		stop.Revision = max(stop.Revision, own.Revision+1)
		c.StopHeights[key.ID()] = stop
	}
}
