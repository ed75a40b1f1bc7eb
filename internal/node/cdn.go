package node

import (
	"errors"
	"fmt"

	"github.com/spf13/pflag"

	"vaselka/internal/delivery/cdn"
	"vaselka/internal/delivery/edge"
	"vaselka/internal/node/config"
)

// shieldConfig holds an edge's settings for CDNs.
type shieldConfig struct {
	secretPath string
	isShield   bool
}

func (c *shieldConfig) addFlags(flags *pflag.FlagSet) {
	flags.StringVar(&c.secretPath, "cdn-secret-file", "", "`file` with a line NAME=SECRET for each CDN, which sends its secret as "+cdn.SecretHeader)
	flags.BoolVar(&c.isShield, "shield", false, "serve only the CDNs of --cdn-secret-file")
}

func (c *shieldConfig) setUp(*Node) (edge.CDNConfig, error) {
	if c.secretPath == "" && c.isShield {
		return edge.CDNConfig{}, errors.New("--shield needs --cdn-secret-file")
	} else if c.secretPath == "" {
		return edge.CDNConfig{}, nil
	}
	var secrets cdn.Secrets
	text, err := config.ReadText(c.secretPath)
	if err == nil {
		secrets, err = cdn.ParseSecrets(text)
	}
	if err != nil {
		return edge.CDNConfig{}, fmt.Errorf("--cdn-secret-file %s: %w", c.secretPath, err)
	}
	return edge.CDNConfig{Secrets: secrets, IsShield: c.isShield}, nil
}
