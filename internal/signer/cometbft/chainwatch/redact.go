package chainwatch

import (
	"regexp"
	"strings"
)

// urlPattern matches a URL of any scheme. Its groups are the scheme, and the host with its port.
var urlPattern = regexp.MustCompile(`(?i)([a-z][a-z0-9+.-]*://)(?:[^\s"]*@)?([^\s"/?#]*)(?:[^\s"]*[^\s":,])?`)

// RedactURLs leaves only the scheme, the host and the port of each URL in text. Providers put a token in the user
// information, the path or the query. The path of a socket file stays.
func RedactURLs(text string) string {
	return urlPattern.ReplaceAllStringFunc(text, func(url string) string {
		if strings.HasPrefix(url, "unix://") {
			return url
		}
		return urlPattern.ReplaceAllString(url, "$1$2")
	})
}
