package chainwatch

import "regexp"

// urlPattern matches the URL of an RPC server. Its groups are the scheme, and the host with its port.
var urlPattern = regexp.MustCompile(`(?i)((?:https?|tcp)://)(?:[^\s"]*@)?([^\s"/?#]*)(?:[^\s"]*[^\s":,])?`)

// RedactURLs leaves only the scheme, the host and the port of each URL in text. Providers put a token in the user
// information, the path or the query.
func RedactURLs(text string) string { return urlPattern.ReplaceAllString(text, "$1$2") }
