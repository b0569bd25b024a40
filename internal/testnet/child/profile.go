package child

import (
	"errors"
	"log/slog"
	"os"
	"os/signal"
	"path/filepath"
	"runtime"
	"runtime/pprof"
	"syscall"
)

// The signals that start a child's CPU profile, and that end it and add heap and goroutine profiles.
const (
	StartProfileSignal = syscall.SIGUSR1
	StopProfileSignal  = syscall.SIGUSR2
)

// heapSampleBytes is the runtime's default, which main turns off.
const heapSampleBytes = 512 << 10

// serveProfileSignals writes profiles to pathPrefix.cpu.pprof, and so on.
func serveProfileSignals(pathPrefix string) {
	signals := make(chan os.Signal, 2)
	signal.Notify(signals, StartProfileSignal, StopProfileSignal)
	var cpuFile *os.File
	for received := range signals {
		err := os.MkdirAll(filepath.Dir(pathPrefix), 0o700)
		switch {
		case err != nil:
		case received == StopProfileSignal:
			if pprof.StopCPUProfile(); cpuFile != nil {
				err, cpuFile = cpuFile.Close(), nil
			}
			err = errors.Join(err, writeProfile(pathPrefix, "heap"), writeProfile(pathPrefix, "goroutine"))
		case cpuFile == nil:
			runtime.MemProfileRate = heapSampleBytes
			if cpuFile, err = os.Create(pathPrefix + ".cpu.pprof"); err == nil {
				err = pprof.StartCPUProfile(cpuFile)
			}
		}
		if err != nil {
			slog.Error("profile failed", "error", err)
		}
	}
}

func writeProfile(pathPrefix, kind string) error {
	file, err := os.Create(pathPrefix + "." + kind + ".pprof")
	if err != nil {
		return err
	}
	return errors.Join(pprof.Lookup(kind).WriteTo(file, 0), file.Close())
}
