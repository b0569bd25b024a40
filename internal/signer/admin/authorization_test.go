package admin

import (
	"bytes"
	"crypto/rand"
	"encoding/hex"
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/home"
	"github.com/haltsafe/haltsafe/internal/signer/keystore"
	"github.com/haltsafe/haltsafe/internal/signer/pki"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/registry"
)

func openReplicaHome(t *testing.T, admin *Admin, name string) *home.Home {
	opened, err := home.Open(filepath.Join(filepath.Dir(admin.home.Path), name), admin.options.ReadSecret)
	require.NoError(t, err)
	return opened
}

// sendUpdate does what a replica does with an update from sender, and returns its answer.
func sendUpdate(t *testing.T, sender, receiver *home.Home, update home.Update) home.Update {
	update = receiver.RestrictUpdate(update, sender.GetCredential().Subject)
	_, err := receiver.Merge(update)
	require.NoError(t, err)
	answer, err := receiver.NewUpdate(update.MissingKeys)
	require.NoError(t, err)
	return answer
}

func newRevocation(admin *Admin, name string) *change {
	next := &change{Registry: admin.GetRegistry().NewChange()}
	next.revokeCredentials(admin.GetRegistry(), func(subject pki.Subject) bool { return subject.Name == name })
	return next
}

func TestWitnessCannotRevokeCertificates(t *testing.T) {
	admin, _ := newAdminWithKey(t)
	for _, receiver := range []*home.Home{openReplicaHome(t, admin, "a"), admin.home} {
		expected := protocol.EncodeJSON(receiver.GetRegistry())
		sendUpdate(t, openReplicaHome(t, admin, "w"), receiver, home.Update{Registry: newRevocation(admin, "b").Registry})
		require.JSONEq(t, string(expected), string(protocol.EncodeJSON(receiver.GetRegistry())))
	}
}

func TestWitnessRelaysOnlyWhatAnAdministratorSigned(t *testing.T) {
	admin, _ := newAdminWithKey(t)
	foreign, _ := newAdminWithKey(t)
	holder, witness := openReplicaHome(t, admin, "a"), openReplicaHome(t, admin, "w")
	revoked, revocation := openReplicaHome(t, admin, "b").GetCredential().Subject, newRevocation(admin, "b")
	content := protocol.EncodeJSON(revocation.Registry)
	edited := admin.home.GetCredential().SignDocument(nil)
	edited.Content = content
	for _, document := range []*pki.Document{
		edited, witness.GetCredential().SignDocument(content), foreign.home.GetCredential().SignDocument(content),
	} {
		sendUpdate(t, witness, holder, home.Update{Signed: document})
		require.NoError(t, holder.GetRegistry().CheckCertificate(revoked))
	}

	require.NoError(t, admin.mergeChange(revocation))
	require.NoError(t, admin.exchangeUpdates(witnessIndex, func(update home.Update) (home.Update, error) {
		return sendUpdate(t, admin.home, witness, update), nil
	}))
	relayed, err := openReplicaHome(t, admin, "w").NewUpdate(nil)
	require.NoError(t, err)
	sendUpdate(t, witness, holder, relayed)
	require.ErrorContains(t, holder.GetRegistry().CheckCertificate(revoked), "is revoked")
}

func TestAdminHomeFetchesKeysOnlyWithPassphrase(t *testing.T) {
	admin, key := newAdminWithKey(t)
	holder := openReplicaHome(t, admin, "a")
	update, err := admin.home.NewUpdate([]chain.PublicKey{key.PublicKey})
	require.NoError(t, err)
	sendUpdate(t, admin.home, holder, update)
	require.NoError(t, keystore.DeleteKey(admin.home.Join(home.KeyDirectory), key.PublicKey.Address().String()))

	request, err := admin.home.NewUpdate(nil)
	require.NoError(t, err)
	require.Len(t, sendUpdate(t, admin.home, holder, request).Seeds, 1)
	request.KeyAuthorization = nil
	require.Empty(t, sendUpdate(t, admin.home, holder, request).Seeds)
}

func TestRotationEndsPowerOfEarlierAdminHome(t *testing.T) {
	admin := startTestCluster(t).admin
	stale := admin.GetRegistry()
	authority, err := admin.home.OpenAuthority()
	require.NoError(t, err)
	nodes, err := admin.IssueNodeCredentials(t.Context(), []NodeSpec{{"primary", "key"}})
	require.NoError(t, err)
	node, err := nodes[0].ParseCertificate()
	require.NoError(t, err)
	for range 2 {
		_, err = admin.RotateCredential(t.Context(), DirectoryName, false)
		require.NoError(t, err)
	}
	current, successor := openReplicaHome(t, admin, "a").GetRegistry(), admin.home.GetCredential().Subject
	for _, contents := range []*registry.Registry{stale, current} {
		require.NoError(t, errors.Join(contents.CheckCertificate(successor), contents.CheckCertificate(node.Subject)))
	}

	serial, err := hex.DecodeString(successor.Serial)
	require.NoError(t, err)
	for _, authority.Approver = range []*pki.Credential{authority.Approver, node, nil} {
		for _, entropy := range []io.Reader{rand.Reader, io.MultiReader(bytes.NewReader(serial), rand.Reader)} {
			issued, err := authority.Issue(successor, entropy)
			require.NoError(t, err)
			require.Error(t, current.CheckCertificate(issued.Subject))
		}
	}
}

func TestInterruptedCommandsCanBeRepeated(t *testing.T) {
	admin, key := newAdminWithKey(t)
	specs := []KeySpec{{Name: key.Name, ChainID: key.ChainID}}
	key.Generating = true
	next := admin.newChange()
	next.setKey(admin.GetRegistry(), key)
	require.NoError(t, admin.mergeChange(next))
	keys, err := admin.GenerateKeys(t.Context(), specs)
	require.NoError(t, err)
	require.Equal(t, key.PublicKey, keys[0].PublicKey)
	before := admin.GetRegistry().Keys[key.ID()]
	keys, err = admin.GenerateKeys(t.Context(), specs)
	require.NoError(t, err)
	require.Equal(t, []registry.Key{before, before}, append(keys, admin.GetRegistry().Keys[key.ID()]))
	_, err = admin.GenerateKeys(t.Context(), []KeySpec{{Name: key.Name, ChainID: "other"}})
	require.ErrorContains(t, err, "already has a key")

	path := t.TempDir()
	_, err = admin.createReplicaHome(admin.newChange(), ReplicaSpec{Name: "a"}, path)
	require.NoError(t, err)
	_, err = home.Open(path, nil)
	require.ErrorContains(t, err, "is incomplete")
	require.NoError(t, admin.CreateObserverHome(t.Context(), "on-call", path))
	require.NoDirExists(t, filepath.Join(path, home.KeyDirectory))
	require.NoError(t, admin.CreateObserverHome(t.Context(), "on-call", path))
	require.ErrorIs(t, admin.CreateObserverHome(t.Context(), "other", path), home.ErrNotEmpty)
}

func TestUnreadableRegistryIsNeverOverwritten(t *testing.T) {
	admin, _ := newAdminWithKey(t)
	path := admin.home.Join(home.RegistryFile)
	for content, expected := range map[string]string{
		`{"version": 5, "keys": []}`: "version 5", `{"version": 2,`: "decode",
	} {
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		_, err := addKey(admin, "demo-2", 2)
		require.ErrorContains(t, err, expected)
		stored, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Equal(t, content, string(stored))
	}
}
