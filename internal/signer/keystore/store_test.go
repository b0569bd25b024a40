package keystore

import (
	"bytes"
	"crypto/ed25519"
	"encoding/json"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func makeKey(seedByte byte) PrivateKey {
	return PrivateKey(ed25519.NewKeyFromSeed(bytes.Repeat([]byte{seedByte}, ed25519.SeedSize)))
}

func createStore(t testing.TB) (*Store, Secret) {
	t.Helper()
	directory := t.TempDir()
	secret, err := GenerateSecretFile(filepath.Join(directory, "secret"))
	require.NoError(t, err)
	store, err := Create(filepath.Join(directory, "keys"), secret)
	require.NoError(t, err)
	return store, secret
}

func putKey(store *Store, name string, key PrivateKey) error {
	return store.PutKeys(map[string]PrivateKey{name: key})
}

func readSecretFrom(t *testing.T, content string) (Secret, error) {
	t.Helper()
	path := filepath.Join(t.TempDir(), "passphrase")
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	t.Setenv(PassphraseFileVariable, path)
	return ReadSecret(false)
}

func TestKeysSurviveReopen(t *testing.T) {
	store, secret := createStore(t)
	require.NoError(t, putKey(store, "first", makeKey(1)))
	require.NoError(t, putKey(store, "first", makeKey(1)))
	require.ErrorIs(t, putKey(store, "first", makeKey(2)), ErrExists)
	require.NoError(t, putKey(store, "second", makeKey(2)))
	require.NoError(t, DeleteKey(store.directory, "second"))
	require.NoError(t, DeleteKey(store.directory, "second"))
	require.True(t, HasKey(store.directory, "first"))
	require.False(t, HasKey(store.directory, "second"))
	_, err := Create(store.directory, secret)
	require.ErrorIs(t, err, ErrExists)

	reopened, err := Open(store.directory, secret)
	require.NoError(t, err)
	key, err := reopened.GetKey("first")
	require.NoError(t, err)
	require.Equal(t, makeKey(1), key)
	_, err = reopened.GetKey("second")
	require.ErrorIs(t, err, ErrNotFound)

	_, otherSecret := createStore(t)
	_, err = Open(store.directory, otherSecret)
	require.ErrorIs(t, err, ErrWrongSecret)
}

func TestPassphraseUnlocksStore(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "keys")
	secret, err := readSecretFrom(t, "correct horse")
	require.NoError(t, err)
	_, err = Create(directory, secret)
	require.NoError(t, err)
	_, err = Open(directory, secret)
	require.NoError(t, err)
	wrong, err := readSecretFrom(t, "Correct horse")
	require.NoError(t, err)
	_, err = Open(directory, wrong)
	require.ErrorIs(t, err, ErrWrongSecret)
}

func TestSecretFileVariants(t *testing.T) {
	store, _ := createStore(t)
	for _, text := range []string{"pass phrase", "# created by age-keygen\n" + store.identities[0].String()} {
		expected, err := readSecretFrom(t, text)
		require.NoError(t, err)
		utf16 := "\xff\xfe" + strings.Join(strings.Split(text+"\r\n", ""), "\x00") + "\x00"
		for _, variant := range []string{text + "\n", "\ufeff" + text + "\r\n\r\n", utf16} {
			actual, err := readSecretFrom(t, variant)
			require.NoError(t, err)
			require.Equal(t, expected, actual)
		}
	}
	composed, err := readSecretFrom(t, "h\u00f6rse power")
	require.NoError(t, err)
	decomposed, err := readSecretFrom(t, "ho\u0308rse\u00a0power")
	require.NoError(t, err)
	require.Equal(t, composed, decomposed)
	for content, message := range map[string]string{
		"\n": "is empty", "a\nb": "several lines", identityPrefix + "ABC": "malformed",
	} {
		_, err := readSecretFrom(t, content)
		require.ErrorContains(t, err, message)
	}
}

func TestFilesAreEncryptedAndPrivate(t *testing.T) {
	store, secret := createStore(t)
	require.NoError(t, putKey(store, "validator", makeKey('k')))
	keyPath := filepath.Join(store.directory, "validator"+KeyFileSuffix)
	content, err := os.ReadFile(keyPath)
	require.NoError(t, err)
	require.NotContains(t, string(content), "kkkkkkkk")

	require.NoError(t, os.Link(keyPath, filepath.Join(store.directory, "other"+KeyFileSuffix)))
	_, err = store.GetKey("other")
	require.ErrorContains(t, err, `key named "other"`)

	require.NoError(t, os.Chmod(keyPath, 0o640))
	_, err = store.GetKey("validator")
	require.ErrorContains(t, err, "mode 0640")
	require.NoError(t, os.Chmod(store.directory, 0o755))
	_, err = Open(store.directory, secret)
	require.ErrorContains(t, err, "mode 0755")
}

func TestInvalidNameOrKeyIsRefused(t *testing.T) {
	store, _ := createStore(t)
	for _, name := range []string{"", "../escape", ".hidden", "a/b", "a\n", strings.Repeat("a", 129)} {
		require.ErrorContains(t, putKey(store, name, makeKey(1)), "is invalid")
	}
	require.ErrorContains(t, putKey(store, "short", makeKey(1)[:32]), "ed25519 seed")
	require.ErrorContains(t, putKey(store, "mismatch", append(makeKey(1)[:32], makeKey(2)[32:]...)), "ed25519 seed")
}

func TestSecretsAreRedacted(t *testing.T) {
	_, secret := createStore(t)
	key := makeKey(1)
	require.Equal(t, strings.Repeat(redactedText, 5), fmt.Sprintf("%v%x%s%#v%+v", key, key, key, secret, secret))
	encoded, err := json.Marshal(key)
	require.NoError(t, err)
	require.JSONEq(t, `"[redacted]"`, string(encoded))
	var output strings.Builder
	slog.New(slog.NewJSONHandler(&output, nil)).Info("test", "key", key, "secret", secret)
	require.Contains(t, output.String(), `"key":"[redacted]","secret":"[redacted]"`)
}

func TestDecryptNeedsTheIdentityAndIntactContent(t *testing.T) {
	recipient, _ := createStore(t)
	other, _ := createStore(t)
	ciphertext, err := recipient.GetSecret().Encrypt([]byte("bundle"))
	require.NoError(t, err)
	plaintext, err := recipient.GetSecret().Decrypt(ciphertext)
	require.NoError(t, err)
	require.Equal(t, "bundle", string(plaintext))
	_, err = other.GetSecret().Decrypt(ciphertext)
	require.ErrorIs(t, err, ErrWrongSecret)
	_, err = recipient.GetSecret().Decrypt(ciphertext[:len(ciphertext)-1])
	require.ErrorContains(t, err, "damaged")
}

func FuzzParseSecret(f *testing.F) {
	f.Add("passphrase\r\n")
	f.Add("# comment\n" + identityPrefix + "QQQQ\n")
	f.Fuzz(func(t *testing.T, text string) {
		secret, err := parseSecret(text)
		require.Equal(t, err == nil, secret.identity != nil && secret.recipient != nil)
	})
}

func BenchmarkLoad600Keys(b *testing.B) {
	store, _ := createStore(b)
	for index := range 600 {
		require.NoError(b, putKey(store, fmt.Sprint("key-", index), makeKey(byte(index))))
	}
	for b.Loop() {
		for index := range 600 {
			_, err := store.GetKey(fmt.Sprint("key-", index))
			require.NoError(b, err)
		}
	}
}

func TestMissingPassphraseFileIsNotNamed(t *testing.T) {
	t.Setenv(PassphraseFileVariable, "the passphrase itself")
	_, err := ReadSecret(false)
	require.ErrorContains(t, err, "no such file")
	require.NotContains(t, err.Error(), "itself")
}
