package signerbench

import (
	"errors"
	"fmt"
	"os"
	"runtime"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// divideCores applies Options.SignerCoreCount until the deployment stops.
func (d *deployment) divideCores() error {
	count := d.options.SignerCoreCount
	if count == 0 {
		return nil
	}
	if count < 0 || count >= runtime.NumCPU() {
		return fmt.Errorf("signer core count is %d, expected 1 to %d", count, runtime.NumCPU()-1)
	}
	var available, signerCores unix.CPUSet
	if err := unix.SchedGetaffinity(0, &available); err != nil {
		return err
	}
	ownCores := available
	for core := 0; signerCores.Count() < count; core++ {
		if available.IsSet(core) {
			signerCores.Set(core)
			ownCores.Clear(core)
		}
	}
	d.addCleanup(func() { _ = pinProcess(os.Getpid(), available) })
	errs := []error{pinProcess(os.Getpid(), ownCores)}
	for _, process := range d.processes {
		errs = append(errs, pinProcess(process.GetStatus().PID, signerCores))
	}
	return errors.Join(errs...)
}

// pinProcess sets the affinity of every thread. Threads that start later inherit it.
func pinProcess(pid int, cores unix.CPUSet) error {
	threads, err := procfs.AllThreads(pid)
	for _, thread := range threads {
		if pinErr := unix.SchedSetaffinity(thread.PID, &cores); !errors.Is(pinErr, unix.ESRCH) {
			err = errors.Join(err, pinErr)
		}
	}
	return err
}
