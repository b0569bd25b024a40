package cli

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/haltsafe/haltsafe/internal/testnet/control"
	"github.com/haltsafe/haltsafe/internal/testnet/scenario"
)

func newLocalnetFaultCommand(client *control.Client) *cobra.Command {
	command := &cobra.Command{
		Use:   "fault EVENT [SELECTOR...]",
		Short: "Apply a scenario event to the running localnet, or end all faults",
		Long: "Apply one event of the scenario format now. It lasts for --for, or until `localnet fault heal`.\n" +
			"\nEvents: kill, power_loss, pause, cut, delay, throttle, clock, slow_disk, disk_error, snapshot,\n" +
			"restore, wipe, equivocate, misbehave, heal; with a second signer cluster, migrate, repeat_import and\n" +
			"point; and clone, for a copy that the scenario's timeline names.\n" +
			"Selectors: all, site:NAME, primary[:LIST], standby[:LIST], signer[:CLUSTER][@SITE],\n" +
			"validator[:LIST], node[:LIST].",
		Example: "  haltsafe localnet fault kill primary --for 10s\n" +
			"  haltsafe localnet fault cut --a site:dc-a --b site:dc-b\n" +
			"  haltsafe localnet fault slow_disk signer@dc-a --fsync 400ms\n" +
			"  haltsafe localnet fault heal",
		Args: cobra.MinimumNArgs(1),
	}
	var event scenario.Event
	flags := command.Flags()
	flags.Duration("for", 0, "end the fault after this time")
	flags.Duration("extra-rtt", 0, "delay: added round-trip time (field extra_rtt_ms)")
	flags.Duration("offset", 0, "clock: step of the wall clock (field offset_s)")
	flags.Duration("fsync", 0, "slow_disk: time of each flush (field fsync_ms)")
	rate := flags.Float64("mbit-s", 0, "throttle: cap of each direction, in Mbit/s")
	flags.StringArrayVar(&event.A, "a", nil, "cut, delay: selector of one side (repeatable)")
	flags.StringArrayVar(&event.B, "b", nil, "cut, delay: selector of the other side (repeatable)")
	flags.BoolVar(&event.OneWay, "one-way", false, "cut, delay: only from --a to --b")
	flags.StringVar((*string)(&event.Behavior), "behavior", "", fmt.Sprint("misbehave: one of ", scenario.Behaviors))
	flags.StringVar(&event.ID, "id", "", "name of a snapshot or a migration")
	flags.BoolVar(&event.Silent, "silent", false, "restore: keep the files' identity, as a block-device rollback does")
	flags.StringVar(&event.To, "to", "", "clone: site of the copy")
	flags.StringVar(&event.Source, "source", "", "migrate: source cluster")
	flags.StringVar(&event.Target, "target", "", "migrate, point: target cluster")
	flags.StringArrayVar(&event.Tell, "tell", nil, "migrate: selector of the nodes that get the new address (repeatable)")
	asJSON := addJSONFlag(command)
	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		if event.Do = scenario.Action(arguments[0]); len(arguments) > 1 {
			event.Who = arguments[1:]
		}
		event.For = getDurationFlag[scenario.Seconds](command, "for", time.Second)
		event.Offset = getDurationFlag[scenario.Seconds](command, "offset", time.Second)
		event.ExtraRoundTrip = getDurationFlag[scenario.Milliseconds](command, "extra-rtt", time.Millisecond)
		event.FlushTime = getDurationFlag[scenario.Milliseconds](command, "fsync", time.Millisecond)
		if flags.Changed("mbit-s") {
			event.Rate = (*scenario.MegabitsPerSecond)(rate)
		}
		var status *control.Status
		if event.Do != "heal" {
			status, err = client.StartFault(command.Context(), event)
		} else if event.Who == nil {
			status, err = client.EndFaults(command.Context())
		} else {
			err = fmt.Errorf("heal ends all faults and takes no selector, got %v", event.Who)
		}
		if err != nil {
			return err
		}
		if *asJSON {
			return printJSON(command, status)
		}
		_, err = fmt.Fprintf(command.OutOrStdout(), "applied %v at height %d; faults in force: %d\n", event, status.Height,
			len(status.Faults))
		return err
	}
	return command
}

// getDurationFlag returns a duration flag as a multiple of unit, or nil if the flag was not given.
func getDurationFlag[Unit ~float64](command *cobra.Command, name string, unit time.Duration) *Unit {
	duration, err := command.Flags().GetDuration(name)
	if err != nil || !command.Flags().Changed(name) {
		return nil
	}
	return new(Unit(float64(duration) / float64(unit)))
}
