package registry

import (
	"regexp"
	"strings"
)

// userInformationPattern matches a URL, whose scheme is optional, up to the end of its user information.
var userInformationPattern = regexp.MustCompile(`^([^@]*://)?.*@`)

// RedactURL removes the user name and the password of address.
func RedactURL(address string) string { return userInformationPattern.ReplaceAllString(address, "$1") }

// RedactArguments applies RedactURL to each command-line argument, or to its value if it has the form --flag=value.
func RedactArguments(arguments []string) []string {
	redacted := make([]string, len(arguments))
	for index, argument := range arguments {
		if flag, value, found := strings.Cut(argument, "="); found && strings.HasPrefix(flag, "-") {
			redacted[index] = flag + "=" + RedactURL(value)
		} else {
			redacted[index] = RedactURL(argument)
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
