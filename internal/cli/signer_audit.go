package cli

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"github.com/haltsafe/haltsafe/internal/configfile"
	"github.com/haltsafe/haltsafe/internal/platform/durable"
	"github.com/haltsafe/haltsafe/internal/signer/admin"
	"github.com/haltsafe/haltsafe/internal/signer/journal"
)

func newSignerAuditCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "audit",
		Short:   "Export and verify the record of all signatures and commands",
		Example: "  haltsafe signer audit export --home cluster/admin --cursor cursor.json --output audit-1.jsonl",
	}
	command.AddCommand(newAuditExportCommand(), newAuditVerifyCommand())
	return command
}

func newAuditExportCommand() *cobra.Command {
	var cursorPath, outputPath string
	command := &cobra.Command{
		Use:   "export",
		Short: "Write the signatures and commands since the last export, as JSON lines",
		Long: "Writes a new file with each vote and proposal that a replica has released, each command, and each interval\n" +
			"from which entries may be missing. The cursor advances once that file is durable, " +
			"so a failed export loses nothing.",
		Example: "  haltsafe signer audit export --home cluster/admin --cursor cursor.json --output audit-1.jsonl",
		Args:    cobra.NoArgs,
	}
	setReadOnlyAction(command, func(cluster *admin.Admin, _ []string) error {
		var cursor admin.AuditCursor
		if cursorPath != "" {
			if err := configfile.ReadJSON(cursorPath, &cursor); err != nil && !errors.Is(err, fs.ErrNotExist) {
				return err
			}
		}
		var counts journal.AuditCounts
		err := writeNewFile(outputPath, func(output io.Writer) error {
			encoder := json.NewEncoder(output)
			return cluster.ExportAudit(command.Context(), &cursor, func(entry journal.AuditEntry) error {
				counts.AddEntry(entry)
				return encoder.Encode(entry)
			})
		})
		if err == nil && cursorPath != "" {
			err = configfile.WriteJSON(cursorPath, cursor, 0o600)
		}
		if err == nil {
			fmt.Fprintf(command.OutOrStdout(), "Exported %v to %s.\n", counts, outputPath)
		}
		return err
	})
	addRequiredFlag(command, &outputPath, "output", "file to create")
	command.Flags().StringVar(&cursorPath, "cursor", "",
		"file that says where the last export ended; it is created if it is missing (default: export everything)")
	return command
}

// writeNewFile makes what write produces durable at path, which must not exist. Only a complete file gets that name.
func writeNewFile(path string, write func(io.Writer) error) error {
	if _, err := os.Lstat(path); err == nil {
		return fmt.Errorf("%s: %w", path, fs.ErrExist)
	}
	file, err := os.CreateTemp(filepath.Dir(path), ".writing-"+filepath.Base(path)+"-*")
	if err != nil {
		return err
	}
	output := bufio.NewWriterSize(file, 1<<20)
	link := func() error { return os.Link(file.Name(), path) }
	err = durable.PublishFile(file, errors.Join(write(output), output.Flush()), link)
	return errors.Join(err, os.Remove(file.Name()), durable.SyncDirectory(vfs.Default, filepath.Dir(path)))
}

func newAuditVerifyCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "verify FILE...",
		Short: "Check exported signatures, without access to the cluster",
		Long: "Fails unless each signature is valid for its public key, chain, slot and block, and no key has two\n" +
			"messages for one slot in the files.",
		Example: "  haltsafe signer audit verify audit-*.jsonl",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			var verifier journal.Verifier
			for _, path := range paths {
				file, err := os.Open(path)
				if err != nil {
					return err
				}
				if err := errors.Join(verifier.VerifyLines(file), file.Close()); err != nil {
					return fmt.Errorf("%s: %w", path, err)
				}
			}
			fmt.Fprintf(command.OutOrStdout(), "Read %v. Every signature is valid, and each of %d slots has one message.\n",
				verifier.Counts, verifier.CountSlots())
			return nil
		},
	}
}
