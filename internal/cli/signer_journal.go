package cli

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/haltsafe/haltsafe/internal/signer/admin"
	"github.com/haltsafe/haltsafe/internal/signer/journal"
)

func newSignerJournalCommand() *cobra.Command {
	var query journal.Query
	var kinds []string
	var since, until string
	command := &cobra.Command{
		Use:   "journal",
		Short: "Show past signatures, missed blocks, state changes and commands",
		Long:  "Merges the journals of the replicas. A time is in RFC 3339 form, or a duration before now.",
		Example: "  haltsafe signer journal --home cluster/admin --key validator-3 --height 81234\n" +
			"  haltsafe signer journal --home cluster/admin --kind missed,state,command --since 24h",
		Args: cobra.NoArgs,
	}
	asJSON := addJSONFlag(command)
	setReadOnlyAction(command, func(cluster *admin.Admin, _ []string) error {
		for _, kind := range kinds {
			if !slices.Contains(journal.Kinds, journal.Kind(kind)) {
				return fmt.Errorf("--kind is %q, expected one of %q", kind, journal.Kinds)
			}
			query.Kinds = append(query.Kinds, journal.Kind(kind))
		}
		err := errors.Join(parsePastTime("--since", since, &query.Since), parsePastTime("--until", until, &query.Until))
		if err != nil {
			return err
		}
		report, err := cluster.SearchJournal(command.Context(), query)
		if err != nil {
			return err
		}
		if *asJSON {
			return printJSON(command, report)
		}
		report.WriteText(command.OutOrStdout())
		return nil
	})
	command.Flags().StringVar(&query.Key, "key", "", "only this key, and the events of whole replicas")
	command.Flags().Int64Var(&query.Height, "height", 0, "only this block")
	command.Flags().StringSliceVar(&kinds, "kind", nil, "only these kinds: signed, missed, refused, state, command")
	command.Flags().StringVar(&since, "since", "", "earliest time")
	command.Flags().StringVar(&until, "until", "", "latest time")
	command.Flags().IntVar(&query.Limit, "limit", 100, "show the last this many entries")
	return command
}

// parsePastTime leaves result alone if text is empty.
func parsePastTime(flag, text string, result *time.Time) error {
	if text == "" {
		return nil
	}
	if age, err := time.ParseDuration(text); err == nil {
		*result = time.Now().Add(-age)
		return nil
	}
	if err := result.UnmarshalText([]byte(text)); err != nil {
		return fmt.Errorf("%s is %q, expected a time such as 2026-01-31T09:00:00Z, or a duration such as 24h", flag, text)
	}
	return nil
}
