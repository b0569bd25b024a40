package client

import (
	"log/slog"
	"sync"

	"github.com/haltsafe/haltsafe/internal/signer/registry"
)

// addressMutex orders the writes of saveAddresses, which runs off the vote's path.
var addressMutex sync.Mutex

// saveAddresses writes the cluster's addresses to the credential file at path, unless that has newer ones. After a
// restart, the replica that has announced them may be the one that is down.
func saveAddresses(path string, cluster registry.Cluster, logger *slog.Logger) {
	addressMutex.Lock()
	defer addressMutex.Unlock()
	credential, err := ReadCredential(path)
	if err == nil && credential.Revision < cluster.Revision {
		credential.Revision = cluster.Revision
		credential.Replicas = cluster.ListEndpoints()
		err = credential.Write(path)
	}
	if err != nil {
		logger.Error("cannot save the signer's new addresses: issue this node a new credential", "error", err)
	}
}
