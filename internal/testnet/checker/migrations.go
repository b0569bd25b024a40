package checker

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/haltsafe/haltsafe/internal/testnet/scenario"
)

// listMigrations returns the runs of the migration command in the order of their starts.
func (c *checker) listMigrations() (migrations []Migration) {
	for _, record := range c.migrations {
		migrations = append(migrations, Migration{
			Target: record.Target, At: c.toSeconds(record.From), Duration: roundSeconds(record.To.Sub(record.From)),
			Finished: record.Finished,
		})
	}
	slices.SortFunc(migrations, func(first, second Migration) int { return cmp.Compare(first.At, second.At) })
	return migrations
}

// checkMigrated judges only the last migration that starts in the window, because it may resume an interrupted one.
func (c *checker) checkMigrated(window scenario.Expectation) (summary string, failures []string) {
	for _, migration := range slices.Backward(c.listMigrations()) {
		if migration.At < float64(window.From) || migration.At > float64(window.To) {
			continue
		}
		if !migration.Finished || migration.At+migration.Duration > float64(window.To) {
			failures = append(failures, fmt.Sprintf("migration %v, expected it to finish in the window", migration))
		}
		return migration.String(), failures
	}
	return "no migration", []string{"no migration started in the window"}
}
