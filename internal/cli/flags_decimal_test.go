package cli

import (
	"bytes"
	"encoding/base64"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/app/transaction"
)

func TestNonceAndFeeAreDecimal(t *testing.T) {
	keyPath := filepath.Join(t.TempDir(), "key.json")
	runCommand := func(arguments string) (string, error) {
		var output bytes.Buffer
		command := newRootCommand()
		command.SetOut(&output)
		command.SetArgs(append(strings.Fields(arguments), "--key-file", keyPath))
		err := command.Execute()
		return output.String(), err
	}
	_, err := runCommand("tx keygen --unencrypted")
	require.NoError(t, err)
	transfer := "tx transfer " + exampleAddress + " 010 --sign-only --chain-id test --fee 010 --nonce "
	output, err := runCommand(transfer + "010")
	require.NoError(t, err)
	signed, err := base64.StdEncoding.DecodeString(output)
	require.NoError(t, err)
	decoded, err := transaction.Decode(signed)
	require.NoError(t, err)
	require.Equal(t, []uint64{10, 10, 10}, []uint64{decoded.Amount, decoded.Fee, decoded.Nonce})
	_, err = runCommand(transfer + "0x10")
	require.ErrorContains(t, err, "expected a decimal integer")
}
