package client

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"filippo.io/age"
	"github.com/stretchr/testify/require"
)

func TestSaveAndLoadKey(t *testing.T) {
	identity, err := age.GenerateHybridIdentity()
	require.NoError(t, err)
	otherIdentity, err := age.GenerateHybridIdentity()
	require.NoError(t, err)
	for _, recipient := range []age.Recipient{nil, identity.Recipient()} {
		key, path := GenerateKey(), filepath.Join(t.TempDir(), "account.json")
		require.NoError(t, key.Save(path, recipient))
		require.ErrorIs(t, GenerateKey().Save(path, recipient), fs.ErrExist)
		info, err := os.Stat(path)
		require.NoError(t, err)
		require.EqualValues(t, 0o600, info.Mode().Perm())

		loaded, err := LoadKey(path, func() (age.Identity, error) { return identity, nil })
		require.NoError(t, err)
		require.Equal(t, key, loaded)
		_, err = LoadKey(path, func() (age.Identity, error) { return otherIdentity, nil })
		require.Equal(t, recipient != nil, err != nil)
		address, err := ReadKeyAddress(path)
		require.NoError(t, err)
		require.Equal(t, address.String(), fmt.Sprintf("%#v", key), "formatting shows only the address")
	}
}

func TestKeyFileWithoutAddressIsRefused(t *testing.T) {
	path := filepath.Join(t.TempDir(), "account.json")
	require.NoError(t, os.WriteFile(path, []byte(`{"version": 1}`), 0o600))
	_, err := ReadKeyAddress(path)
	require.ErrorContains(t, err, "has no address")
}

// overlappingRecipient runs onWrap while a key is being encrypted.
type overlappingRecipient struct {
	age.Recipient
	onWrap func()
}

func (r overlappingRecipient) Wrap(fileKey []byte) ([]*age.Stanza, error) {
	r.onWrap()
	return r.Recipient.Wrap(fileKey)
}

func TestOverlappingSaveKeepsTheFirstKey(t *testing.T) {
	identity, err := age.GenerateHybridIdentity()
	require.NoError(t, err)
	first, directory := GenerateKey(), t.TempDir()
	path := filepath.Join(directory, "account.json")
	recipient := overlappingRecipient{identity.Recipient(), func() { require.NoError(t, first.Save(path, nil)) }}
	require.ErrorIs(t, GenerateKey().Save(path, recipient), fs.ErrExist)
	loaded, err := LoadKey(path, nil)
	require.NoError(t, err)
	require.Equal(t, first, loaded)
	files, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Len(t, files, 1)
}

func TestKeyInUnexportedFieldPrintsNoSeed(t *testing.T) {
	seed := []byte("0123456789abcdefghijklmnopqrstuv")
	key := NewKeyFromSeed([32]byte(seed))
	wallet := struct {
		value   Key
		pointer *Key
	}{*key, key}
	for _, verb := range []string{"%v", "%+v", "%#v", "%s", "%q", "%x", "%d", "%p", "%w"} {
		for _, encoding := range []string{"0123456789", "48 49 50", "0x30, 0x31", "303132333435"} {
			require.NotContains(t, fmt.Sprintf(verb, wallet), encoding, verb)
		}
	}
}
