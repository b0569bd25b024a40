package cli

import (
	"io"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestEveryCommandHasHelpWithAnExample(t *testing.T) {
	var checkCommand func(*cobra.Command)
	checkCommand = func(command *cobra.Command) {
		if command.Hidden {
			return
		}
		assert.NotEmpty(t, command.Short, command.CommandPath())
		assert.Contains(t, command.Example, command.CommandPath())
		for _, child := range command.Commands() {
			checkCommand(child)
		}
	}
	checkCommand(newRootCommand())
}

func TestMisspelledCommandsAndValuesFail(t *testing.T) {
	for expected, arguments := range map[string][]string{
		`unknown command "launch"`:                     {"node", "launch"},
		"usage: haltsafe tx transfer RECIPIENT AMOUNT": {"tx", "transfer", exampleAddress},
		"see `haltsafe version --help`":                {"version", "--jsno"},
		"--log-level":                                  {"version", "--log-level", "loud"},
		"found 2 fields": {
			"genesis", "create", t.TempDir() + "/genesis.json", "--chain-id", "demo", "--validator", "alice:10",
		},
	} {
		root := newRootCommand()
		root.SetOut(io.Discard)
		root.SetArgs(arguments)
		require.ErrorContains(t, root.Execute(), expected)
	}
}
