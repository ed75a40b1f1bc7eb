package node

import (
	"fmt"

	"github.com/spf13/pflag"

	"vaselka/internal/archive"
	"vaselka/internal/cluster/topology"
)

func (c *commonConfig) addArchiveFlag(flags *pflag.FlagSet, role topology.Role) {
	if role.UsesArchive() {
		flags.StringVar(&c.archiveURL, "archive-url", "", "`URL` of the store of recordings: file:///DIRECTORY or s3://BUCKET/PREFIX")
	}
}

// openArchive leaves n.archive nil without --archive-url.
func (n *Node) openArchive() (err error) {
	if n.config.archiveURL == "" {
		return nil
	}
	if n.archive, err = archive.Open(n.config.archiveURL); err != nil {
		return fmt.Errorf("--archive-url: %w", err)
	}
	return nil
}
