package wal

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func reopenLog(t *testing.T, directory string) RestoreEvidence {
	log, recovery, err := Open(vfs.Default, directory)
	require.NoError(t, err)
	require.NoError(t, errors.Join(log.Compact(nil), log.Append([][]byte{[]byte("vote")}), log.Close()))
	return recovery.Sign
}

func TestCopyOverExistingFilesCountsAsRestore(t *testing.T) {
	for script, expected := range map[string]RestoreEvidence{
		"cp -a backup/. data/":     SignCopied,
		"cp -p backup/log.* data/": SignCopied,
		"cp -r backup/. data/":     SignCopied,
		"cp backup/log.* data/":    SignCopied,
		"chmod -R g+rw data":       SignNone,
		"chown -R $(id -u) data":   SignNone,
		"touch data/*":             SignNone,
		"cp -a data copy":          SignNone,
		"cp -al data links":        SignNone,
		"mv data x && mv x data":   SignNone,
	} {
		t.Run(script, func(t *testing.T) {
			t.Parallel()
			root := t.TempDir()
			runScript := func(script string) {
				command := exec.CommandContext(t.Context(), "sh", "-ec", script)
				command.Dir = root
				require.NoError(t, command.Run())
			}
			directory := filepath.Join(root, "data")
			require.NoError(t, Create(vfs.Default, directory, nil))
			runScript("cp -a data backup")
			require.Equal(t, SignNone, reopenLog(t, directory))
			runScript(script)
			require.Equal(t, expected, reopenLog(t, directory))
			require.Equal(t, SignNone, reopenLog(t, directory))
		})
	}
}

func TestUnwritableLockFileIsNotReportedAsLocked(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.Mkdir(filepath.Join(directory, lockFileName), 0o700))
	_, _, err := Open(vfs.Default, directory)
	require.ErrorIs(t, err, syscall.EISDIR)
	require.NotErrorIs(t, err, ErrLocked)
}

func TestRestoreThatKeepsInodesCountsAsRestore(t *testing.T) {
	const moveBack = "rm -r home/data && mv backup home/data"
	for name, scripts := range map[string][2]string{
		"mv back after a copy": {"mv home/data backup && cp -a backup home/data", moveBack},
		"an earlier release's": {
			"cp -a home backup && truncate -s0 backup/data.position backup/data/POS* && touch -t 202001010000 backup/data/*",
			"rm home/data/POSITION-* && cp -a backup/. home/",
		},
		"mv back after a wipe":  {"mv home/data backup", moveBack},
		"copy that deletes":     {"cp -a home/data backup", "rm home/data/POSITION-* && cp -a backup/log.* home/data/"},
		"the same for the home": {"cp -a home backup", "rm home/data/POSITION-* && cp -a backup/. home/"},
	} {
		root := t.TempDir()
		directory := filepath.Join(root, "home", "data")
		require.NoError(t, Create(vfs.Default, directory, nil))
		require.Equal(t, SignNone, reopenLog(t, directory))
		var sign RestoreEvidence
		for _, script := range scripts {
			command := exec.CommandContext(t.Context(), "sh", "-ec", script)
			command.Dir = root
			require.NoError(t, command.Run())
			sign = reopenLog(t, directory)
		}
		require.Equal(t, SignCopied, sign, name)
		require.Equal(t, SignNone, reopenLog(t, directory), name)
	}
}

func TestExternalMarkerRevealsRestoreOfWholeHome(t *testing.T) {
	for name, scripts := range map[string][2]string{
		"mv back": {"mv home backup && cp -a backup home", "rm -r home && mv backup home"},
		"rsync with deletion": {"cp -a home backup", `cp -a backup/. home/
			for file in home/data/*; do test -e backup/${file#home/} || rm $file; done`},
	} {
		root := t.TempDir()
		directory := filepath.Join(root, "home", "data")
		require.NoError(t, Create(vfs.Default, directory, nil))
		var signs []RestoreEvidence
		for _, script := range []string{"true", scripts[0], scripts[1], "mv home other && mv other home"} {
			require.NoError(t, exec.CommandContext(t.Context(), "sh", "-ec", `cd "$0"; `+script, root).Run())
			log, recovery, err := OpenWithMarker(vfs.Default, directory, filepath.Join(root, "marker"))
			require.NoError(t, err)
			require.NoError(t, errors.Join(log.Compact(nil), log.Close()))
			signs = append(signs, recovery.Sign)
		}
		require.Equal(t, []RestoreEvidence{SignCopied, SignNone}, signs[2:], name)
	}
}
