package pki

import (
	"bytes"
	"crypto/rand"
	mathrand "math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
)

func issueNodeCredential(t testing.TB, seed byte) (*Authority, *Credential) {
	entropy := mathrand.NewChaCha8([32]byte{seed})
	authority, err := NewAuthority("main", entropy)
	require.NoError(t, err)
	credential, err := authority.Issue(
		Subject{Role: RoleNode, Name: "primary", Keys: []chain.PublicKey{{0xff, 0xfb, 0xef}}},
		entropy,
	)
	require.NoError(t, err)
	return authority, credential
}

func TestCredentialKeepsItsSubjectThroughEditors(t *testing.T) {
	_, credential := issueNodeCredential(t, 1)
	edited := append([]byte("\ufeff"), bytes.ReplaceAll(credential.EncodePEM(), []byte("\n"), []byte("\r\n"))...)
	parsed, err := ParseCredential(edited)
	require.NoError(t, err)
	require.Equal(
		t,
		Subject{
			Role:   RoleNode,
			Name:   "primary",
			Keys:   []chain.PublicKey{{0xff, 0xfb, 0xef}},
			Serial: credential.Subject.Serial,
			TLSKey: credential.GetPublicKey(),
		},
		parsed.Subject,
	)
	require.Len(t, parsed.Subject.Serial, 2*serialSize)
}

func TestEntropyDeterminesCredential(t *testing.T) {
	_, first := issueNodeCredential(t, 1)
	_, repeated := issueNodeCredential(t, 1)
	_, other := issueNodeCredential(t, 2)
	require.Equal(t, first.EncodePEM(), repeated.EncodePEM())
	require.NotEqual(t, first.Subject.Serial, other.Subject.Serial)
}

func TestParsedAuthorityIssuesForSameCluster(t *testing.T) {
	authority, earlier := issueNodeCredential(t, 1)
	parsed, err := ParseAuthority(authority.EncodePEM())
	require.NoError(t, err)
	later, err := parsed.Issue(Subject{Role: RoleAdmin, Name: "admin"}, rand.Reader)
	require.NoError(t, err)
	require.NoError(t, later.certificate.CheckSignatureFrom(earlier.authority))

	_, err = parsed.Issue(Subject{Role: "root", Name: "admin"}, rand.Reader)
	require.ErrorContains(t, err, `role "root"`)
	_, err = ParseCredential(authority.EncodePEM())
	require.ErrorContains(t, err, "found 1 certificates, expected 2")
}

func FuzzParseCredential(f *testing.F) {
	authority, credential := issueNodeCredential(f, 1)
	f.Add(credential.EncodePEM())
	f.Add(authority.EncodePEM())
	f.Fuzz(func(t *testing.T, text []byte) {
		if parsed, err := ParseCredential(text); err == nil {
			again, err := ParseCredential(parsed.EncodePEM())
			require.NoError(t, err)
			require.Equal(t, parsed.Subject, again.Subject)
		}
	})
}
