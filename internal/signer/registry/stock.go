package registry

import "github.com/haltsafe/haltsafe/internal/signer/protocol"

// FindExportedKeys returns the stock keys that have left the cluster.
func (r *Registry) FindExportedKeys() map[protocol.KeyID]bool {
	isExported := map[protocol.KeyID]bool{}
	for id, key := range r.Keys {
		if key.Export != nil {
			isExported[id] = true
		}
	}
	return isExported
}

// FindWatchedKeys returns the stock keys that have an attachment with an RPC address.
func (r *Registry) FindWatchedKeys() map[protocol.KeyID]bool {
	isWatched := map[protocol.KeyID]bool{}
	for _, attachment := range r.Attachments {
		if attachment.isWatched() {
			isWatched[attachment.Key] = true
		}
	}
	return isWatched
}

// FindAttachedReplicas says, by replica index, where each key has an attachment with an RPC address.
func (r *Registry) FindAttachedReplicas() map[protocol.KeyID][protocol.MaxReplicas]bool {
	hasNodes := map[protocol.KeyID][protocol.MaxReplicas]bool{}
	for _, entry := range r.Attachments {
		if index, err := r.Cluster.FindMember(entry.Replica); err == nil && entry.isWatched() {
			byIndex := hasNodes[entry.Key]
			byIndex[index] = true
			hasNodes[entry.Key] = byIndex
		}
	}
	return hasNodes
}

func (a Attachment) isWatched() bool {
	return !a.Removed && (a.RPCAddress != "" || a.ReferenceRPCAddress != "")
}

// IsLocalHost reports whether host means a different machine to each replica: its own.
func IsLocalHost(host string) bool {
	return host == "localhost" || host == "127.0.0.1" || host == "::1"
}
