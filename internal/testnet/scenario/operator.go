package scenario

import (
	"bytes"
	"encoding/json"
	"fmt"
	"slices"
)

// Operator describes the validators that have a primary, a standby and a shared signer cluster.
type Operator struct {
	// Primaries maps SiteA and SiteB to the validators whose primary runs there.
	Primaries map[string]List `json:"primaries,omitempty"`
	Signers   Clusters        `json:"signers,omitempty"`
	// KeysPerNode is the most keys that one primary and its standby serve. Nil means 1.
	KeysPerNode *int `json:"keys_per_node,omitempty"`
}

// GroupByNode returns the validator numbers of each primary at site, in ascending order.
func (o Operator) GroupByNode(site string) [][]int {
	keyCount := 1
	if o.KeysPerNode != nil {
		keyCount = *o.KeysPerNode
	}
	return slices.Collect(slices.Chunk(slices.Sorted(slices.Values(o.Primaries[site])), keyCount))
}

// ListValidators returns the operator's validator numbers in ascending order.
func (o Operator) ListValidators() []int {
	numbers := slices.Concat(o.Primaries[SiteA], o.Primaries[SiteB])
	slices.Sort(numbers)
	return numbers
}

// Cluster is a named signer cluster and the sites that it may use.
type Cluster struct {
	Name  string
	Sites []string
}

// Clusters is a JSON object whose key order matters: all keys start in the first cluster.
type Clusters []Cluster

// Contains reports whether a cluster has the given name.
func (c Clusters) Contains(name string) bool {
	return slices.ContainsFunc(c, func(cluster Cluster) bool { return cluster.Name == name })
}

// UnmarshalJSON decodes an object and preserves its key order.
func (c *Clusters) UnmarshalJSON(data []byte) error {
	decoder := json.NewDecoder(bytes.NewReader(data))
	if token, err := decoder.Token(); err != nil || token != json.Delim('{') {
		return fmt.Errorf("operator.signers is %s, expected an object that maps cluster names to sites", data)
	}
	*c = nil
	for decoder.More() {
		key, err := decoder.Token()
		if err != nil {
			return err
		}
		cluster := Cluster{Name: fmt.Sprint(key)}
		if c.Contains(cluster.Name) {
			return fmt.Errorf("operator.signers defines cluster %q twice", cluster.Name)
		}
		if err := decoder.Decode(&cluster.Sites); err != nil {
			return fmt.Errorf("operator.signers.%s: expected a list of sites: %w", cluster.Name, err)
		}
		*c = append(*c, cluster)
	}
	return nil
}

// MarshalJSON encodes an object with the keys in cluster order.
func (c Clusters) MarshalJSON() ([]byte, error) {
	members := make([][]byte, len(c))
	for index, cluster := range c {
		object, err := json.Marshal(map[string][]string{cluster.Name: cluster.Sites})
		if err != nil {
			return nil, err
		}
		members[index] = object[1 : len(object)-1]
	}
	return fmt.Appendf(nil, "{%s}", bytes.Join(members, []byte(","))), nil
}
