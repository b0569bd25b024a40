package shell

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func listAnchors(page []byte) (anchors []string) {
	for _, heading := range regexp.MustCompile(`(?m)^#+ (.*)`).FindAllSubmatch(page, -1) {
		words := regexp.MustCompile(`[^\w -]`).ReplaceAllString(strings.ToLower(string(heading[1])), "")
		anchors = append(anchors, strings.ReplaceAll(words, " ", "-"))
	}
	return anchors
}

func TestLinksOfTheManualResolve(t *testing.T) {
	for _, pattern := range []string{"*.md", "docs/*.md", "docs/*/*.md", "spec/*.md", "journal/*.md"} {
		pages, err := filepath.Glob("../../" + pattern)
		require.NoError(t, err)
		require.NotEmpty(t, pages, pattern)
		for _, page := range pages {
			content, err := os.ReadFile(page)
			require.NoError(t, err)
			for _, link := range regexp.MustCompile(`\]\(([^):#]*)#?([^):]*)\)`).FindAllSubmatch(content, -1) {
				target := page
				if len(link[1]) > 0 {
					target = filepath.Join(filepath.Dir(page), string(link[1]))
				}
				if _, err := os.Stat(target); assert.NoError(t, err, page) && len(link[2]) > 0 {
					linked, err := os.ReadFile(target)
					require.NoError(t, err)
					assert.Contains(t, listAnchors(linked), string(link[2]), page)
				}
			}
		}
	}
}
