package registry

import (
	"errors"
	"fmt"
	"net"
	"regexp"
	"slices"
	"strconv"

	"github.com/haltsafe/haltsafe/internal/chain"
)

// Limits of one cluster. Removed and revoked entries count.
const (
	MaxKeyCount        = 10_000
	MaxCredentialCount = 100_000
	MaxAttachmentCount = 40_000
)

var namePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,62}$`)

// ValidateName checks the name of a cluster, replica, key or node. Names become file names.
func ValidateName(kind, name string) error {
	if !namePattern.MatchString(name) {
		return fmt.Errorf(
			"%s name is %q, expected 1 to 63 letters, digits, '.', '_' or '-', starting with a letter or digit",
			kind,
			name,
		)
	}
	return nil
}

// ValidateAddress checks that address is HOST:PORT.
func ValidateAddress(address string) error {
	host, port, err := net.SplitHostPort(address)
	number, portErr := strconv.ParseUint(port, 10, 16)
	if err != nil || portErr != nil || host == "" || number == 0 {
		return fmt.Errorf("address is %q, expected HOST:PORT with a port from 1 to 65535", address)
	}
	if net.ParseIP(host).IsUnspecified() {
		return fmt.Errorf(
			"address is %q, expected one that other machines can dial; bind all interfaces with `signer start --listen`",
			address,
		)
	}
	return nil
}

// Validate checks a registry that was read from a file or a connection.
func (r *Registry) Validate() error {
	if r.Version != FormatVersion && r.Version != compatibleFormatVersion {
		return fmt.Errorf("registry has format version %d, expected %d", r.Version, FormatVersion)
	}
	if len(r.Keys) > MaxKeyCount || len(r.Credentials) > MaxCredentialCount || len(r.Attachments) > MaxAttachmentCount {
		return fmt.Errorf("registry has %d keys, %d credentials and %d attachments, limits are %d, %d and %d",
			len(r.Keys), len(r.Credentials), len(r.Attachments), MaxKeyCount, MaxCredentialCount, MaxAttachmentCount)
	}
	for id, key := range r.Keys {
		if err := ValidateName("key", key.Name); err != nil {
			return err
		}
		if key.ID() != id {
			return fmt.Errorf("key %q has ID %v, but is indexed by %v", key.Name, key.ID(), id)
		}
		if err := chain.ValidateChainID(key.ChainID); err != nil {
			return fmt.Errorf("key %q: %w", key.Name, err)
		}
	}
	return r.Cluster.Validate()
}

// Validate checks the names, addresses and roles of the replicas.
func (c Cluster) Validate() error {
	memberCount, holderCount := len(c.Members), 0
	for _, member := range c.Members {
		if !member.Witness {
			holderCount++
		}
	}
	if memberCount != 1 && memberCount != 3 || memberCount-holderCount > memberCount/2 {
		return fmt.Errorf("cluster has %d key-holding replicas and %d witnesses, expected 1 and 0, 2 and 1, or 3 and 0",
			holderCount, memberCount-holderCount)
	}
	errs := []error{ValidateName("cluster", c.Name)}
	if c.Operator != "" {
		errs = append(errs, ValidateName("operator", c.Operator))
	}
	for index, member := range c.Members {
		errs = append(errs, ValidateName("replica", member.Name))
		if err := ValidateAddress(member.Address); err != nil {
			errs = append(errs, fmt.Errorf("replica %q: %w", member.Name, err))
		}
		for _, earlier := range c.Members[:index] {
			if earlier.Name == member.Name || earlier.Address == member.Address {
				errs = append(
					errs,
					fmt.Errorf(
						"replicas %s=%s and %s=%s share a name or an address",
						earlier.Name,
						earlier.Address,
						member.Name,
						member.Address,
					),
				)
			}
		}
	}
	return errors.Join(errs...)
}

// CheckSameRoles fails unless other is the same cluster, and every replica that both list has the same role.
// A cluster can grow, but a witness never becomes a key holder.
func (c Cluster) CheckSameRoles(other Cluster) error {
	hasSameRole := func(first, second Member) bool { return first.Name == second.Name && first.Witness == second.Witness }
	commonCount := min(len(c.Members), len(other.Members))
	isShrinking := other.Revision > c.Revision && len(other.Members) < len(c.Members)
	if other.ID != c.ID || other.Name != c.Name || isShrinking ||
		!slices.EqualFunc(other.Members[:commonCount], c.Members[:commonCount], hasSameRole) {
		return fmt.Errorf(
			"update is for cluster %.80q with ID %v, expected %q with ID %v and the same replicas and witnesses",
			other.Name, other.ID, c.Name, c.ID)
	}
	return nil
}
