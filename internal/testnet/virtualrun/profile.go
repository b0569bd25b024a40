//go:build virtualtime

package virtualrun

import (
	"errors"

	"github.com/haltsafe/haltsafe/internal/testnet/scenario"
)

// RunComponent configures the heap for definition, and calls run, which measures a part of its nodes. prefix is
// Options.ProfilePrefix.
func RunComponent(definition *scenario.Scenario, prefix string, run func() error) error {
	if err := configureHeap(definition); err != nil {
		return err
	}
	profiles, err := startHostProfiles(prefix)
	if err != nil {
		return err
	}
	err = run()
	profiles.captureLargestHeap(readHostUsage().liveBytes)
	return errors.Join(err, profiles.writeFiles())
}
