package home

import (
	"archive/zip"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path"
	"slices"
	"strings"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/configfile"
	"github.com/haltsafe/haltsafe/internal/signer/keystore"
	"github.com/haltsafe/haltsafe/internal/signer/pki"
	"github.com/haltsafe/haltsafe/internal/signer/registry"
)

const (
	// backupComment is the zip archive's comment, and carries the format version. Version 1 was not encrypted, and
	// version 2 has no registry from EncodeArchived.
	backupComment = "haltsafe-signer-backup/3"
	zipMagic      = "PK"
	// maxBackupSize limits the extracted content. A home with 10,000 keys has under 30 MiB.
	maxBackupSize = 256 << 20
)

var readableBackupComments = []string{"haltsafe-signer-backup/1", "haltsafe-signer-backup/2", backupComment}

// backupDirectories leave out the log. An old log proves nothing, and a home without one always starts fenced.
var backupDirectories = []string{path.Dir(RegistryFile), KeyDirectory}

// Backup holds the content of each file of a backup, by its path inside the home.
type Backup map[string][]byte

// OpenKeys returns a function that reports whether a private key can be decrypted from the backup.
func (b Backup) OpenKeys(readSecret SecretReader) (hasKey func(chain.PublicKey) bool, err error) {
	secret, err := readSecret()
	if err != nil {
		return nil, err
	}
	store, err := keystore.OpenArchived(KeyDirectory, secret, func(name string) ([]byte, error) {
		if content, found := b[name]; found {
			return content, nil
		}
		return nil, fmt.Errorf("%s in the backup: %w", name, fs.ErrNotExist)
	})
	if err != nil {
		return nil, fmt.Errorf("read the keys of the backup: %w", err)
	}
	return func(publicKey chain.PublicKey) bool {
		_, err := store.GetKey(getStoredName(publicKey))
		return err == nil
	}, nil
}

// WriteBackup saves the home's configuration and keys as a zip archive that is encrypted with the passphrase. The
// replica may be running. It replaces an existing file only if that is an earlier backup of this home, whose keys
// the new one has too.
func (h *Home) WriteBackup(archivePath string) error {
	secret, err := h.readSecret()
	if err != nil {
		return err
	}
	backup, err := h.collectFiles()
	if err != nil {
		return err
	}
	// The key store is opened after its files are read, so that a concurrent change of the passphrase fails the backup.
	if err := cmp.Or(h.verifyPrivateKeys(), h.verifyConfiguration()); err != nil {
		return fmt.Errorf("no backup was written: %w", err)
	}
	if err := h.checkReplaceable(archivePath, backup); err != nil {
		return fmt.Errorf("refusing to replace %s, choose another --output: %w", archivePath, err)
	}
	content, err := backup.encode()
	if err == nil {
		content, err = secret.Encrypt(content)
	}
	if err != nil {
		return err
	}
	return configfile.WriteFile(configfile.ResolveLink(archivePath), content, 0o600)
}

// verifyPrivateKeys keeps a mistyped passphrase or a damaged key file from producing a useless backup.
func (h *Home) verifyPrivateKeys() error {
	if !h.HoldsKeys() {
		return nil
	}
	if _, err := h.GetKeyStore(); err != nil {
		return err
	}
	keys := h.GetRegistry().ListKeys()
	h.PreloadPrivateKeys(keys)
	for _, key := range keys {
		if _, err := h.GetPrivateKey(key.PublicKey); err != nil {
			return fmt.Errorf("read key %q, which `haltsafe signer status` fetches if its file is missing: %w", key.Name, err)
		}
	}
	return nil
}

// verifyConfiguration reads each file of config/ as the home's user would after a restore.
func (h *Home) verifyConfiguration() error {
	credential := h.GetCredential()
	if err := credential.VerifySignatures(); err != nil {
		return fmt.Errorf("%s is damaged: %w", h.Join(CredentialFile), err)
	}
	if credential.Subject.Role == pki.RoleAdmin {
		_, err := h.OpenAuthority()
		return err
	}
	if credential.Subject.Role != pki.RoleReplica {
		return nil
	}
	_, configErr := h.ReadConfig()
	_, relayErr := h.readSignedRegistry()
	return errors.Join(configErr, h.verifyReplicaKey(), relayErr)
}

func (h *Home) checkReplaceable(archivePath string, replacement Backup) error {
	// An empty file, as mktemp creates it, holds nothing.
	if info, err := os.Stat(archivePath); errors.Is(err, fs.ErrNotExist) || err == nil && info.Size() == 0 {
		return nil
	}
	existing, err := ReadBackup(archivePath, h.readSecret)
	if err != nil {
		return err
	}
	for name := range existing {
		if address, isKey := strings.CutSuffix(path.Base(name), keystore.KeyFileSuffix); isKey && replacement[name] == nil {
			return fmt.Errorf("it may hold the last copy of the key with address %s", address)
		}
	}
	return h.checkSuccessor(existing, replacement)
}

// checkSuccessor fails if existing gives an access or an identity that replacement does not.
func (h *Home) checkSuccessor(existing, replacement Backup) error {
	credential, credentialErr := pki.ParseCredential(existing[CredentialFile])
	contents, registryErr := registry.Decode(existing[RegistryFile])
	if err := errors.Join(credentialErr, registryErr); err != nil {
		return err
	}
	own := h.GetCredential()
	switch {
	case credential.CheckSuccessor(own) != nil:
		return fmt.Errorf("it is the backup of %v in cluster %q", credential.Subject, contents.Cluster.Name)
	case contents.Credentials[own.Subject.Serial].Revoked:
		return errors.New("it is newer than this home, whose certificate has been revoked")
	case replacement[replicaPublicKeyFile] == nil &&
		!bytes.Equal(bytes.TrimSpace(existing[ReplicaKeyFile]), bytes.TrimSpace(replacement[ReplicaKeyFile])):
		return fmt.Errorf("it has another %s, so one of the two is damaged, or the replica was replaced", ReplicaKeyFile)
	}
	return nil
}

func (h *Home) collectFiles() (Backup, error) {
	unlock, err := h.lockConfiguration()
	if err != nil {
		return nil, err
	}
	defer unlock()
	backup := Backup{}
	for _, directory := range backupDirectories {
		entries, err := os.ReadDir(h.Join(directory))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		for _, entry := range entries {
			if entry.IsDir() || entry.Name()[0] == '.' {
				continue
			}
			name := path.Join(directory, entry.Name())
			backup[name], err = os.ReadFile(h.Join(name))
			if err != nil {
				return nil, err
			}
		}
	}
	if err := h.readRegistry(); err != nil {
		return nil, err
	}
	// A registry of an earlier format version keeps its bytes, since a replica's first start converts it.
	if contents := h.GetRegistry(); contents.Version == registry.FormatVersion {
		backup[RegistryFile] = contents.EncodeArchived()
	}
	return backup, nil
}

func (b Backup) encode() ([]byte, error) {
	var content bytes.Buffer
	archive := zip.NewWriter(&content)
	for _, name := range slices.Sorted(maps.Keys(b)) {
		header := &zip.FileHeader{Name: name, Method: zip.Deflate}
		header.SetMode(0o600)
		writer, err := archive.CreateHeader(header)
		if err == nil {
			_, err = writer.Write(b[name])
		}
		if err != nil {
			return nil, err
		}
	}
	err := errors.Join(archive.SetComment(backupComment), archive.Close())
	return content.Bytes(), err
}

// ReadBackup decrypts the output of WriteBackup.
func ReadBackup(archivePath string, readSecret SecretReader) (Backup, error) {
	content, err := os.ReadFile(archivePath)
	if err != nil {
		return nil, err
	}
	if !bytes.HasPrefix(content, []byte(zipMagic)) {
		secret, err := readSecret()
		if err != nil {
			return nil, err
		}
		content, err = secret.Decrypt(content)
		if err != nil {
			return nil, fmt.Errorf("decrypt backup %s: %w", archivePath, err)
		}
	}
	backup, err := decodeBackup(content)
	if err != nil {
		return nil, fmt.Errorf("read backup %s: %w", archivePath, err)
	}
	return backup, nil
}

// RestoreBackup creates a home from the output of WriteBackup. homePath must pass CheckEmpty.
func RestoreBackup(archivePath, homePath string, readSecret SecretReader) error {
	return restoreBackup(archivePath, homePath, readSecret, Backup.checkHasNoReset)
}

// RestoreBackupWithRegistry also merges the cluster's current registry, and so accepts a backup that records a reset.
func RestoreBackupWithRegistry(archivePath, homePath, registryPath string, readSecret SecretReader) error {
	return restoreBackup(archivePath, homePath, readSecret, func(b Backup) error { return b.mergeRegistry(registryPath) })
}

func restoreBackup(archivePath, homePath string, readSecret SecretReader, prepareBackup func(Backup) error) error {
	if err := CheckEmpty(homePath); err != nil {
		return err
	}
	backup, err := ReadBackup(archivePath, readSecret)
	if err != nil {
		return err
	}
	if err := prepareBackup(backup); err != nil {
		return err
	}
	if err := beginHome(homePath); err != nil {
		return err
	}
	home := &Home{Path: homePath}
	for name, content := range backup {
		if err := configfile.WriteServiceFile(home.Join(name), content, 0o600); err != nil {
			return err
		}
	}
	return home.Complete()
}

func decodeBackup(content []byte) (Backup, error) {
	archive, err := zip.NewReader(bytes.NewReader(content), int64(len(content)))
	if err != nil {
		return nil, err
	}
	if !slices.Contains(readableBackupComments, archive.Comment) {
		return nil, fmt.Errorf("archive has comment %.40q, expected %q", archive.Comment, backupComment)
	}
	files, remainingSize := Backup{}, uint64(maxBackupSize)
	for _, file := range archive.File {
		if !fs.ValidPath(file.Name) || !slices.Contains(backupDirectories, path.Dir(file.Name)) {
			return nil, fmt.Errorf("archive has file %q, expected only files in %q", file.Name, backupDirectories)
		}
		if file.UncompressedSize64 > remainingSize {
			return nil, fmt.Errorf("archive expands to more than %d bytes", maxBackupSize)
		}
		remainingSize -= file.UncompressedSize64
		reader, err := file.Open()
		if err == nil {
			files[file.Name], err = io.ReadAll(reader)
		}
		if err != nil {
			return nil, fmt.Errorf("extract %s: %w", file.Name, err)
		}
	}
	return files, nil
}
