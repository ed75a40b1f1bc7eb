package node

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/pflag"

	"vaselka/internal/cluster/metadata"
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
	flags.BoolVar(&c.isShield, "shield", false, "serve only the CDNs of --cdn-secret-file; routers send no viewer here")
}

func (c *shieldConfig) setUp(node *Node) (edge.CDNConfig, error) {
	if c.secretPath == "" && c.isShield {
		return edge.CDNConfig{}, errors.New("--shield needs --cdn-secret-file")
	}
	secrets, err := c.loadSecrets()
	if err != nil {
		return edge.CDNConfig{}, fmt.Errorf("--cdn-secret-file %s: %w", c.secretPath, err)
	}
	pathways := metadata.NewPathways(node.etcd)
	node.addCache(pathways)
	node.self.IsShield = c.isShield
	isClosed := func(name string) bool { return pathways.GetCachedWeights().GetWeight(name) == 0 }
	knownNames := secrets.ListNames()
	hasOpenCDN := func() bool { return pathways.GetCachedWeights().HasOpenCDN(knownNames) }
	return edge.CDNConfig{Secrets: secrets, IsShield: c.isShield, IsClosed: isClosed, HasOpenCDN: hasOpenCDN}, nil
}

func (c *shieldConfig) loadSecrets() (cdn.Secrets, error) {
	if c.secretPath == "" {
		return nil, nil
	}
	text, err := config.ReadText(c.secretPath)
	if err != nil {
		return nil, err
	}
	return cdn.ParseSecrets(text)
}

// maxCDNCount keeps a router's registration small.
const maxCDNCount = 8

// pathwayConfig holds a router's CDNs.
type pathwayConfig struct {
	urls, signers []string
}

func (c *pathwayConfig) addFlags(flags *pflag.FlagSet) {
	flags.StringSliceVar(&c.urls, "cdn", nil, "`NAME=URL` of a CDN in front of the edges; repeat it for several")
	flags.StringSliceVar(&c.signers, "cdn-signing", nil,
		"`NAME=hmac:FILE` or NAME=cloudfront:KEY_PAIR_ID:FILE, for a CDN that verifies signed URLs and so may carry private channels")
}

func (c *pathwayConfig) setUp(node *Node) (cdns []cdn.Pathway, getWeights func() metadata.PathwayWeights, err error) {
	if cdns, err = c.parse(); len(cdns) == 0 {
		return nil, nil, err
	}
	for _, pathway := range cdns {
		node.self.CDNNames = strings.TrimSpace(node.self.CDNNames + " " + pathway.Name)
	}
	pathways := metadata.NewPathways(node.etcd)
	node.addCache(pathways)
	return cdns, pathways.GetCachedWeights, nil
}

func (c *pathwayConfig) parse() (pathways []cdn.Pathway, err error) {
	findPathway := func(name string) int {
		return slices.IndexFunc(pathways, func(pathway cdn.Pathway) bool { return pathway.Name == name })
	}
	for _, text := range config.TrimList(c.urls) {
		name, baseURL, _ := strings.Cut(text, "=")
		name, baseURL = strings.TrimSpace(name), strings.TrimSuffix(strings.TrimSpace(baseURL), "/")
		switch {
		case baseURL == "":
			return nil, fmt.Errorf("--cdn is %q, expected NAME=URL, such as fastly=https://video.example.com", text)
		case name == metadata.EdgesPathway || findPathway(name) >= 0:
			return nil, fmt.Errorf("--cdn has the name %q, which another pathway has", name)
		case len(pathways) == maxCDNCount:
			return nil, fmt.Errorf("--cdn names over %d CDNs", maxCDNCount)
		}
		if err := errors.Join(validateLabel("cdn", name), validateBaseURL("cdn", baseURL)); err != nil {
			return nil, err
		}
		pathways = append(pathways, cdn.Pathway{Name: name, URL: baseURL})
	}
	for _, text := range config.TrimList(c.signers) {
		name, scheme, _ := strings.Cut(text, "=")
		index := findPathway(strings.TrimSpace(name))
		if index < 0 || pathways[index].Signer != nil {
			return nil, fmt.Errorf("--cdn-signing is %q, expected it to start with the name of a --cdn, once for each", text)
		}
		if pathways[index].Signer, err = loadSigner(strings.TrimSpace(scheme)); err != nil {
			return nil, fmt.Errorf("--cdn-signing %s: %w", text, err)
		}
	}
	return pathways, nil
}

func loadSigner(text string) (cdn.Signer, error) {
	switch scheme, argument, _ := strings.Cut(text, ":"); scheme {
	case "hmac":
		key, err := config.ReadSecret(argument)
		return cdn.HMACSigner{Key: []byte(key)}, err
	case "cloudfront":
		keyPairID, path, _ := strings.Cut(argument, ":")
		keyText, err := config.ReadText(path)
		if err != nil {
			return nil, err
		}
		return cdn.NewCloudFrontSigner(keyPairID, []byte(keyText))
	default:
		return nil, fmt.Errorf("the scheme is %q, expected hmac or cloudfront", scheme)
	}
}
