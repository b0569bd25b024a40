package executiontest

import (
	"math/rand/v2"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// VisitCrashPoints returns a file system that, before each modifying operation, passes visit what a
// power loss would leave: once without any unsynced data, and once with a random half of it.
func VisitCrashPoints(visit func(survivor *vfs.MemFS)) vfs.FS {
	memory, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 2))
	var mutex sync.Mutex
	return errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			mutex.Lock()
			defer mutex.Unlock()
			visit(memory.CrashClone(vfs.CrashCloneCfg{}))
			visit(memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: random}))
		}
		return nil
	}))
}
