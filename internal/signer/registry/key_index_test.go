package registry_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain/chaintest"
	"github.com/haltsafe/haltsafe/internal/signer/registry"
)

func newNamedKey(name string) registry.Key {
	publicKey, _ := chaintest.NewKey(name)
	return registry.Key{Name: name, PublicKey: publicKey, ChainID: "main"}
}

func TestKeyIndexAgreesWithLinearSearch(t *testing.T) {
	removed, reused := newNamedKey("c"), newNamedKey("b")
	duplicateName, namedByAddress := newNamedKey("d"), newNamedKey("e")
	removed.Removed = true
	reused.Name, reused.ChainID = "reused", "other"
	duplicateName.Name = "b"
	namedByAddress.Name = namedByAddress.PublicKey.Address().String()
	contents := new(registry.Registry).NewChange()
	selectors := []string{"", "unknown"}
	for _, key := range []registry.Key{
		newNamedKey("a"), newNamedKey("A"), newNamedKey("b"), removed, reused, duplicateName, namedByAddress,
	} {
		contents.Keys[key.ID()] = key
		for _, selector := range []string{key.Name, key.PublicKey.String(), key.PublicKey.Address().String()} {
			selectors = append(selectors, selector, strings.ToLower(selector), strings.ToUpper(selector))
		}
	}
	keyIndex := contents.NewKeyIndex()
	for _, selector := range selectors {
		expectedKey, expectedErr := contents.FindKey(selector)
		key, err := keyIndex.FindKey(selector)
		require.Equal(t, expectedKey, key, selector)
		require.Equal(t, expectedErr, err, selector)
	}
}

func BenchmarkFindAllKeys(b *testing.B) {
	contents := new(registry.Registry).NewChange()
	for index := range registry.MaxKeyCount {
		key := newNamedKey(fmt.Sprint("key-", index))
		contents.Keys[key.ID()] = key
	}
	findAllKeys := func(b *testing.B, findKey func(string) (registry.Key, error)) {
		b.Helper()
		for _, key := range contents.Keys {
			_, err := findKey(key.Name)
			require.NoError(b, err)
		}
	}
	b.Run("linear", func(b *testing.B) {
		for b.Loop() {
			findAllKeys(b, contents.FindKey)
		}
	})
	b.Run("indexed", func(b *testing.B) {
		for b.Loop() {
			findAllKeys(b, contents.NewKeyIndex().FindKey)
		}
	})
}
