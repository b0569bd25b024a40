package scenario

import (
	"fmt"
	"slices"
	"strings"
)

// The values of Selector.Kind.
const (
	SelectAll       = "all"
	SelectSite      = "site"
	SelectPrimary   = "primary"
	SelectStandby   = "standby"
	SelectSigner    = "signer"
	SelectValidator = "validator"
	SelectNode      = "node"
)

// Selector is a parsed process selector. A zero field matches everything.
type Selector struct {
	Kind    string
	Site    string
	Cluster string
	// Validators is nil if the selector has no list; an empty list matches nothing.
	Validators List
}

// ParseSelector parses text and verifies that the sites, cluster and validators that it names exist.
func (s *Scenario) ParseSelector(text string) (Selector, error) {
	selector, err := parseSelectorSyntax(strings.TrimSpace(text))
	if err != nil {
		return Selector{}, fmt.Errorf("selector %q: %w", text, err)
	}
	if sites := s.ListSites(); selector.Site != "" && !slices.Contains(sites, selector.Site) {
		return Selector{}, fmt.Errorf("selector %q: unknown site %q, expected one of %v", text, selector.Site, sites)
	}
	if selector.Cluster != "" && !s.Operator.Signers.Contains(selector.Cluster) {
		return Selector{}, fmt.Errorf("selector %q: cluster %q is not in operator.signers", text, selector.Cluster)
	}
	if count := len(s.ListPowers()); len(selector.Validators) > 0 && slices.Max(selector.Validators) > count {
		return Selector{}, fmt.Errorf("selector %q: the network has only %d validators", text, count)
	}
	return selector, nil
}

func parseSelectorSyntax(text string) (selector Selector, err error) {
	body, site, hasSite := strings.Cut(text, "@")
	kind, argument, hasArgument := strings.Cut(body, ":")
	selector.Kind, argument = kind, strings.TrimSpace(argument)
	switch {
	case kind == SelectSigner && hasSite == (site != ""):
		selector.Cluster, selector.Site = argument, site
		return selector, nil
	case hasSite:
	case kind == SelectAll && !hasArgument:
		return selector, nil
	case kind == SelectSite && argument != "":
		selector.Site = argument
		return selector, nil
	case slices.Contains([]string{SelectPrimary, SelectStandby, SelectValidator, SelectNode}, kind):
		if hasArgument {
			selector.Validators, err = ParseList(argument)
		}
		return selector, err
	}
	return selector, fmt.Errorf(
		"expected all, site:NAME, signer[:CLUSTER][@SITE], or %s, %s, %s or %s with an optional :LIST",
		SelectPrimary, SelectStandby, SelectValidator, SelectNode)
}
