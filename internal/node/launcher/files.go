package launcher

import (
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"vaselka/internal/cluster/pki"
	"vaselka/internal/node/config"
	"vaselka/internal/transport/durablefile"
)

// DescriptionName is the file in a data directory that describes a running cluster.
const DescriptionName = "cluster.json"

// dataDirectory is the absolute path of a cluster's files.
type dataDirectory string

func (d dataDirectory) path(name string) string      { return filepath.Join(string(d), name) }
func (d dataDirectory) certificateDirectory() string { return d.path("certificates") }
func (d dataDirectory) tokenPath() string            { return d.path("admin-token") }

// lock creates the directory, excludes other launchers until the result is closed, and removes the description of an
// earlier run, so that the file's presence means that this one is ready.
func (d dataDirectory) lock() (*os.File, error) {
	if err := os.MkdirAll(d.path("logs"), 0o700); err != nil {
		return nil, err
	}
	file, err := os.Open(string(d))
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		_ = file.Close()
		if errors.Is(err, syscall.EWOULDBLOCK) {
			return nil, fmt.Errorf("data directory %s is in use by another cluster: stop it, or choose another directory and base port", d)
		}
		return nil, fmt.Errorf("lock data directory %s: %w", d, err)
	}
	return file, os.RemoveAll(d.path(DescriptionName))
}

// writeCredentials issues certificates for the hosts of nodes. It keeps the authority and token of an earlier run.
func (d dataDirectory) writeCredentials(nodes []*Node) (adminToken string, err error) {
	hosts := []string{"localhost", loopbackHost}
	identities := pki.ListSharedIdentities() // They serve nodes that are started by hand.
	for _, node := range nodes {
		identities = append(identities, pki.Identity{Role: node.Role, Name: node.Name})
		if !slices.Contains(hosts, node.Host) {
			hosts = append(hosts, node.Host)
		}
	}
	if err := pki.WriteDirectory(d.certificateDirectory(), hosts, identities...); err != nil {
		return "", err
	}
	adminToken, err = config.ReadSecret(d.tokenPath())
	if errors.Is(err, fs.ErrNotExist) {
		adminToken = rand.Text()
		err = durablefile.Replace(durablefile.File{Path: d.tokenPath(), Data: []byte(adminToken + "\n"), Mode: 0o600})
	}
	return adminToken, err
}

// WriteDescription writes cluster.json and returns its path.
func (c *Cluster) WriteDescription() (string, error) {
	type nodeDescription struct {
		*Node
		PID int `json:"pid"`
	}
	description := struct {
		Version int `json:"version"`
		*Cluster
		Nodes []nodeDescription `json:"nodes"`
	}{Version: 1, Cluster: c}
	for _, node := range c.Nodes {
		description.Nodes = append(description.Nodes, nodeDescription{node, node.PID()})
	}
	path := c.directory.path(DescriptionName)
	return path, writeJSONFile(path, description)
}

// ReadDescription reads a cluster.json. The result has addresses and credentials, but no control over processes.
func ReadDescription(path string) (*Cluster, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var description struct {
		Cluster
		Nodes []*Node `json:"nodes"`
	}
	if err := json.Unmarshal(data, &description); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	cluster := &description.Cluster
	cluster.Nodes = description.Nodes
	cluster.Admin = cluster.newAdminClient()
	return cluster, nil
}

// writeJSONFile replaces a file atomically, so that a reader that polls for it never sees a part.
func writeJSONFile(path string, value any) error {
	data, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	return durablefile.Replace(durablefile.File{Path: path, Data: append(data, '\n'), Mode: 0o600})
}
