package signer_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/signer/client"
)

func TestOneCommandIssuesCredentialsForSeveralNodes(t *testing.T) {
	t.Parallel()
	c := initCluster(t, "main", "")
	expected := map[string]client.Credential{"first": c.generateKey("alpha"), "second": c.generateKey("beta")}
	issue := []string{"signer", "credential", "issue", "--node-home", c.Join("nodes", "{name}")}
	c.requireAdminFailure("expected a path with {name}", "signer", "credential", "issue", "--node-home", c.Join("node"),
		"first=alpha", "second=beta")
	c.requireAdminFailure(`node "first" has no key`, append(issue, "first", "second=beta")...)
	c.requireAdminFailure(`node "first" is listed twice`, append(issue, "first=alpha", "first=beta")...)
	c.requireAdminFailure(`has no key "gamma"`, append(issue, "first=alpha", "second=gamma")...)
	require.NoDirExists(t, c.Join("nodes"))

	c.runAdmin(append(issue, "--key", "alpha", "first", "second=beta")...)
	for node, other := range expected {
		credential, err := client.ReadCredential(client.CredentialPath(c.Join("nodes", node), "main"))
		require.NoError(t, err)
		require.Equal(t, other.PublicKey, credential.PublicKey)
	}
}
