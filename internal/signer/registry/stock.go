package registry

import "github.com/haltsafe/haltsafe/internal/signer/protocol"

// FindWatchedKeys returns the stock keys that have an attachment with an RPC address.
func (r *Registry) FindWatchedKeys() map[protocol.KeyID]bool {
	isWatched := map[protocol.KeyID]bool{}
	for _, attachment := range r.Attachments {
		if !attachment.Removed && (attachment.RPCAddress != "" || attachment.ReferenceRPCAddress != "") {
			isWatched[attachment.Key] = true
		}
	}
	return isWatched
}
