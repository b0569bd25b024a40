package admin

import (
	"context"
	"slices"

	"github.com/haltsafe/haltsafe/internal/signer/registry"
)

// migrateStockKeys carries the record, because a stock chain has no claims.
func migrateStockKeys(ctx context.Context, source, target *Admin, keys []registry.Key) error {
	destination := target.GetRegistry().Cluster.ID
	keys = slices.DeleteFunc(keys, func(key registry.Key) bool {
		export := source.GetRegistry().Keys[key.ID()].Export
		return export != nil && export.Destination == destination && export.Delivered
	})
	if len(keys) == 0 {
		return nil
	}
	exports, err := source.exportKeys(ctx, keys, destination)
	if err != nil {
		return err
	}
	if _, err := target.ImportKeys(ctx, exports); err != nil {
		return err
	}
	if err := target.copyAttachments(ctx, source.GetRegistry(), keys); err != nil {
		return err
	}
	// A node accepts one signer connection, so the source must close its own.
	current := source.GetRegistry()
	next := &change{Registry: current.NewChange()}
	for _, key := range keys {
		key = current.Keys[key.ID()]
		key.Export = new(*key.Export)
		key.Export.Delivered = true
		next.setKey(current, key)
	}
	next.removeAttachments(
		current,
		func(attachment registry.Attachment) bool { return next.Keys[attachment.Key].Export != nil },
	)
	return source.publishChange(ctx, next)
}
