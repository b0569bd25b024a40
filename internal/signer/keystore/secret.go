package keystore

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"strings"

	"filippo.io/age"
	"golang.org/x/term"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
	"golang.org/x/text/unicode/norm"
)

const (
	// PassphraseFileVariable is the environment variable that names the passphrase file.
	PassphraseFileVariable = "HALTSAFE_PASSPHRASE_FILE"

	// scryptWorkFactor takes 128 MiB. The library's default takes 256 MiB, more than a replica may use.
	scryptWorkFactor = 17

	identityPrefix = "AGE-SECRET-KEY-"
	redactedText   = "[redacted]"
)

// Secret unlocks a Store. It is a passphrase, or an age identity, which
// needs no key stretching and so opens a store in microseconds.
type Secret struct {
	identity  age.Identity
	recipient age.Recipient
}

// Format keeps the secret out of formatted output.
func (Secret) Format(state fmt.State, _ rune) { _, _ = state.Write([]byte(redactedText)) }

// LogValue keeps the secret out of logs.
func (Secret) LogValue() slog.Value { return slog.StringValue(redactedText) }

// Identity decrypts what was encrypted to Recipient.
func (s Secret) Identity() age.Identity { return s.identity }

// Recipient encrypts a file outside any Store.
func (s Secret) Recipient() age.Recipient { return s.recipient }

// ReadSecret reads the file named by PassphraseFileVariable or, if that is
// unset, prompts on the terminal: twice if confirm is set.
func ReadSecret(confirm bool) (Secret, error) {
	if path := os.Getenv(PassphraseFileVariable); path != "" {
		// The value may be the passphrase itself, and a command's error enters the audit record.
		if _, err := os.Stat(path); err != nil {
			return Secret{}, fmt.Errorf("read the passphrase file that %s names: %w", PassphraseFileVariable, errors.Unwrap(err))
		}
		return ReadSecretFile(path)
	}
	passphrase, err := promptPassphrase("Key passphrase: ")
	if err != nil {
		return Secret{}, err
	}
	if confirm {
		repeated, err := promptPassphrase("Repeat the passphrase: ")
		if err != nil {
			return Secret{}, err
		}
		if repeated != passphrase {
			return Secret{}, errors.New("the two passphrases differ")
		}
	}
	return parseSecret(passphrase)
}

// ReadSecretFile reads a file that holds a one-line passphrase, or an identity
// as age-keygen writes it. Line endings and a byte-order mark are ignored.
func ReadSecretFile(path string) (Secret, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return Secret{}, fmt.Errorf("read passphrase file: %w", err)
	}
	content, _, err = transform.Bytes(unicode.BOMOverride(transform.Nop), content)
	if err != nil {
		return Secret{}, fmt.Errorf("decode passphrase file %s: %w", path, err)
	}
	secret, err := parseSecret(string(content))
	if err != nil {
		return Secret{}, fmt.Errorf("passphrase file %s: %w", path, err)
	}
	return secret, nil
}

// GenerateSecretFile writes a new identity to path, which must not exist.
func GenerateSecretFile(path string) (Secret, error) {
	identity, err := age.GenerateHybridIdentity()
	if err != nil {
		return Secret{}, fmt.Errorf("generate identity: %w", err)
	}
	if err := createPrivateFile(path, []byte(identity.String()+"\n")); err != nil {
		return Secret{}, err
	}
	return Secret{identity, identity.Recipient()}, nil
}

func promptPassphrase(prompt string) (string, error) {
	descriptor := int(os.Stdin.Fd())
	if !term.IsTerminal(descriptor) {
		return "", fmt.Errorf("no key passphrase: standard input is not a terminal and %s is not set", PassphraseFileVariable)
	}
	fmt.Fprint(os.Stderr, prompt)
	passphrase, err := term.ReadPassword(descriptor)
	fmt.Fprintln(os.Stderr)
	if err != nil {
		return "", fmt.Errorf("read passphrase: %w", err)
	}
	return string(passphrase), nil
}

// parseSecret removes the differences that editors and keyboards introduce invisibly: surrounding
// white space and the Unicode normalization form.
func parseSecret(text string) (Secret, error) {
	text = strings.TrimSpace(norm.NFKC.String(text))
	for line := range strings.Lines(text) {
		if strings.HasPrefix(line, identityPrefix) {
			return parseIdentity(strings.TrimSpace(line))
		}
	}
	if text == "" {
		return Secret{}, errors.New("the passphrase is empty")
	}
	if strings.ContainsAny(text, "\r\n") {
		return Secret{}, errors.New("the passphrase has several lines, expected one")
	}
	identity, err := age.NewScryptIdentity(text)
	if err != nil {
		return Secret{}, fmt.Errorf("use passphrase: %w", err)
	}
	recipient, err := age.NewScryptRecipient(text)
	if err != nil {
		return Secret{}, fmt.Errorf("use passphrase: %w", err)
	}
	recipient.SetWorkFactor(scryptWorkFactor)
	return Secret{identity, recipient}, nil
}

func parseIdentity(text string) (Secret, error) {
	if identity, err := age.ParseHybridIdentity(text); err == nil {
		return Secret{identity, identity.Recipient()}, nil
	}
	if identity, err := age.ParseX25519Identity(text); err == nil {
		return Secret{identity, identity.Recipient()}, nil
	}
	// The library's errors may quote part of the identity.
	return Secret{}, errors.New("the age identity is malformed")
}
