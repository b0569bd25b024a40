package homes

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/haltsafe/haltsafe/internal/configfile"
	"github.com/haltsafe/haltsafe/internal/testnet/layout"
	"github.com/haltsafe/haltsafe/internal/testnet/scenario"
)

// hostsVersion is the format version of a hosts file.
const hostsVersion = 1

// ReadHosts parses and validates a hosts file.
func ReadHosts(path string) ([]layout.Host, error) {
	file := struct {
		Version int           `json:"version"`
		Hosts   []layout.Host `json:"hosts"`
	}{Version: hostsVersion}
	if err := configfile.ReadJSON(path, &file); err != nil {
		return nil, err
	}
	if file.Version != hostsVersion {
		return nil, fmt.Errorf("%s: version is %d, expected %d", path, file.Version, hostsVersion)
	}
	if err := validateHosts(file.Hosts); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return file.Hosts, nil
}

func validateHosts(hosts []layout.Host) error {
	kinds := []string{layout.RunsNodes, layout.RunsSigners, layout.RunsLoad}
	names, loadHostCount := map[string]bool{}, 0
	for index, host := range hosts {
		if host.Name == "" || host.Site == "" || names[host.Name] {
			return fmt.Errorf("hosts[%d] has name %q and site %q, expected a unique name and a site", index, host.Name,
				host.Site)
		}
		names[host.Name] = true
		for _, kind := range host.Runs {
			if !slices.Contains(kinds, kind) {
				return fmt.Errorf("hosts[%d] runs %q, expected some of %v", index, kind, kinds)
			}
		}
		if host.Accepts(layout.RunsLoad) {
			loadHostCount++
		}
	}
	if loadHostCount != 1 {
		return fmt.Errorf("%d hosts have %q in runs, expected exactly one", loadHostCount, layout.RunsLoad)
	}
	return nil
}

// validateMultiHost refuses the events that need all processes on one machine.
func validateMultiHost(definition *scenario.Scenario) error {
	localActions := []scenario.Action{scenario.Cut, scenario.Delay, scenario.Throttle, scenario.Clone, scenario.Probe}
	for index, event := range definition.Timeline {
		if slices.Contains(localActions, event.Do) {
			return fmt.Errorf("timeline[%d]: %s works only on one machine; shape the real network instead", index, event.Do)
		}
		if event.On != "" {
			return fmt.Errorf("timeline[%d]: the trigger %q works only on one machine", index, event.On)
		}
	}
	return nil
}

// GenerateForHosts spreads a scenario's network over options.Hosts, and generates it in a new or empty directory.
func GenerateForHosts(
	ctx context.Context, definition *scenario.Scenario, options Options,
) (manifest *layout.Manifest, err error) {
	if err := validateMultiHost(definition); err != nil {
		return nil, err
	}
	if options.Host != "" {
		if _, err := layout.FindHost(options.Hosts, options.Host); err != nil {
			return nil, err
		}
	}
	if options.Layout, err = layout.New(definition); err != nil {
		return nil, err
	}
	if err := options.Layout.AssignHosts(options.Hosts); err != nil {
		return nil, err
	}
	path, err := filepath.Abs(string(options.Directory))
	if err = errors.Join(err, os.MkdirAll(path, 0o700)); err != nil {
		return nil, err
	}
	if entries, err := os.ReadDir(path); err != nil || len(entries) > 0 {
		return nil, errors.Join(fmt.Errorf("%s is not an empty directory", path), err)
	}
	options.Directory = layout.Directory(path)
	manifest, _, err = Generate(ctx, options)
	unix.Sync() // The files must survive a real power loss.
	return manifest, err
}
