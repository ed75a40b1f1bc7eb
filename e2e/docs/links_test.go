//go:build e2e

package docs

import (
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
)

var (
	linkPattern        = regexp.MustCompile(`\]\(([^)\s]+)\)`)
	headingPattern     = regexp.MustCompile(`(?m)^#+ (.+)$`)
	punctuationPattern = regexp.MustCompile(`[^\w -]`)
)

// listAnchors returns the fragment that GitHub gives each heading of a page.
func listAnchors(page string) (anchors []string) {
	for _, heading := range headingPattern.FindAllStringSubmatch(page, -1) {
		anchors = append(anchors, strings.ReplaceAll(punctuationPattern.ReplaceAllString(strings.ToLower(heading[1]), ""), " ", "-"))
	}
	return anchors
}

func TestDocumentationLinksResolve(t *testing.T) {
	for name := range strings.FieldsSeq(harness.RunProgram(t, "git", "-C", "../..", "ls-files", "*.md")) {
		path := filepath.Join("../..", name)
		for _, match := range linkPattern.FindAllStringSubmatch(harness.ReadTextFile(t, path), -1) {
			link, err := url.Parse(match[1])
			require.NoError(t, err, path)
			if link.IsAbs() {
				continue
			}
			target := path
			if link.Path != "" {
				target = filepath.Join(filepath.Dir(path), link.Path)
			}
			if _, err := os.Stat(target); assert.NoError(t, err, path) && link.Fragment != "" {
				assert.Contains(t, listAnchors(harness.ReadTextFile(t, target)), link.Fragment, "%s links to %s", path, link)
			}
		}
	}
}

func TestCommentsNameExistingPages(t *testing.T) {
	// Each line is FILE:PAGE.
	for line := range strings.Lines(harness.RunProgram(t, "git", "-C", "../..", "grep", "-oE", `(docs|journal)/[a-z0-9/-]+\.md`, "--", ":!*.md")) {
		path, page, _ := strings.Cut(strings.TrimSpace(line), ":")
		assert.FileExists(t, filepath.Join("../..", page), "%s names it", path)
	}
}
