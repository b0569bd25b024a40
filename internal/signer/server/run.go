package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/haltsafe/haltsafe/internal/platform"
	"github.com/haltsafe/haltsafe/internal/signer/home"
	"github.com/haltsafe/haltsafe/internal/signer/pki"
)

// StateHomeVariable names the XDG directory for the state of a user's programs.
const StateHomeVariable = "XDG_STATE_HOME"

// GetUserStateDirectory returns the Options.StateDirectory of the current user.
func GetUserStateDirectory() string {
	return filepath.Join(cmp.Or(os.Getenv(StateHomeVariable), os.Getenv("HOME")+"/.local/state"), "haltsafe")
}

// Options override the replica's configuration file.
type Options struct {
	Listen        string
	MetricsListen string
	// ReadSecret unlocks the key store. A witness never calls it.
	ReadSecret home.SecretReader
	// VMClockPath defaults to DefaultVMClockPath.
	VMClockPath string
	// PlatformUUID defaults to the value of PlatformUUIDVariable.
	PlatformUUID string
	// StateDirectory, if set, lies outside the home, and receives the external marker of its log.
	StateDirectory string
}

// Run serves the replica in homePath until ctx ends, and then returns nil. It returns an error if a
// write to the log fails: the process must then exit, because the log's content is unknown.
func Run(ctx context.Context, homePath string, environment platform.Environment, options Options) error {
	replicaHome, err := home.Open(homePath, options.ReadSecret)
	if err != nil {
		return err
	}
	subject := replicaHome.GetCredential().Subject
	if subject.Role != pki.RoleReplica {
		return fmt.Errorf("%s is the home of %v, expected that of a replica", homePath, subject)
	}
	environment.Logger = environment.Logger.With(
		"cluster",
		replicaHome.GetRegistry().Cluster.Name,
		"replica",
		subject.Name,
	)
	vmClockPage, err := mapVMClock(cmp.Or(options.VMClockPath, DefaultVMClockPath))
	if err == nil {
		defer func() { _ = unix.Munmap(vmClockPage) }()
	} else if !errors.Is(err, fs.ErrNotExist) {
		environment.Logger.Warn("the VM generation is unreadable, so a memory snapshot may go unnoticed", "error", err)
	}
	options.PlatformUUID = cmp.Or(options.PlatformUUID, os.Getenv(PlatformUUIDVariable))
	restoreEvidence := ""
	for {
		monitor := newContinuityMonitor(environment.Now, vmClockPage)
		err := newServer(replicaHome, environment, monitor, restoreEvidence).run(ctx, options)
		restart, mustRestart := errors.AsType[*restartError](err)
		if !mustRestart {
			return err
		}
		environment.Logger.Warn("restarting from the log", "reason", restart.reason)
		restoreEvidence = ""
		if restart.isRestore {
			restoreEvidence = restart.reason
		}
	}
}
