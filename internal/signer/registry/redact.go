package registry

import (
	"regexp"
	"strings"

	"github.com/haltsafe/haltsafe/internal/signer/cometbft/chainwatch"
)

// userInformationPattern matches a URL, whose scheme is optional, up to the end of its user information.
var userInformationPattern = regexp.MustCompile(`^([^@]*://)?.*@`)

// RedactURL removes the user information of an RPC address, and its path and query unless it names a socket file.
func RedactURL(address string) string {
	address = userInformationPattern.ReplaceAllString(address, "$1")
	if strings.Contains(address, "://") {
		return chainwatch.RedactURLs(address)
	}
	return strings.TrimPrefix(chainwatch.RedactURLs("http://"+address), "http://")
}

// RedactArguments applies RedactURL to each command-line argument that may be an RPC address, or to its value if it has
// the form --flag=value.
func RedactArguments(arguments []string) []string {
	redacted, previousFlag := make([]string, len(arguments)), ""
	for index, argument := range arguments {
		flag, value, found := strings.Cut(argument, "=")
		if !found || !strings.HasPrefix(flag, "-") {
			flag, value = previousFlag, argument
		}
		redacted[index], previousFlag = argument, argument
		if flag == "--rpc" || flag == "--reference-rpc" || strings.Contains(value, "://") || strings.Contains(value, "@") {
			redacted[index] = strings.TrimSuffix(argument, value) + RedactURL(value)
		}
	}
	return redacted
}

// RedactPasswords returns a copy that an observer may read.
func (r *Registry) RedactPasswords() *Registry {
	redacted := *r
	redacted.Attachments = make(map[string]Attachment, len(r.Attachments))
	for id, attachment := range r.Attachments {
		attachment.RPCAddress = RedactURL(attachment.RPCAddress)
		attachment.ReferenceRPCAddress = RedactURL(attachment.ReferenceRPCAddress)
		redacted.Attachments[id] = attachment
	}
	return &redacted
}
