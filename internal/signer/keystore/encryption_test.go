package keystore

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPassphraseNeedsLessMemoryThanReplicaHas(t *testing.T) {
	secret, err := parseSecret("passphrase")
	require.NoError(t, err)
	ciphertext, err := secret.Encrypt(nil)
	require.NoError(t, err)
	require.Regexp(t, `-> scrypt \S+ 17\n`, string(ciphertext), "2^17 blocks of 1 KiB")
}
