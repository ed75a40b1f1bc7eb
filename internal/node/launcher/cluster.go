package launcher

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"vaselka/internal/archive/objectstore"
	"vaselka/internal/cluster/pki"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/control/admin"
)

const startTimeout = time.Minute

// Cluster is a running local cluster.
type Cluster struct {
	// PlaybackURL and PlaybackTLSURL are the first router's base URLs, and AdminURL is the first control node's.
	PlaybackURL    string `json:"playback_url"`
	PlaybackTLSURL string `json:"playback_tls_url"`
	AdminURL       string `json:"admin_url"`
	AdminToken     string `json:"admin_token"`
	ArchiveURL     string `json:"archive_url,omitempty"`
	// AuthorityPath is the PEM certificate that clients of the TLS listeners must trust.
	AuthorityPath string        `json:"ca_file"`
	Nodes         []*Node       `json:"-"`
	Admin         *admin.Client `json:"-"`

	directory   dataDirectory
	lockFile    *os.File
	reservation portReservation
	// sharedControls is nil unless the cluster spans several machines.
	sharedControls []*Node
}

// Start starts a cluster and waits until every node is healthy. ctx bounds only the start; Stop ends the cluster.
func Start(ctx context.Context, config Config) (*Cluster, error) {
	cluster := new(Cluster)
	err := cluster.prepare(config)
	if err == nil {
		err = cluster.startNodes(ctx)
	}
	if err != nil {
		cluster.Stop()
		return nil, err
	}
	return cluster, nil
}

func (c *Cluster) prepare(config Config) (err error) {
	executable, err := findExecutable(config.Executable)
	if err != nil {
		return err
	}
	if config.DataDirectory, err = filepath.Abs(config.DataDirectory); err != nil {
		return err
	}
	c.directory = dataDirectory(config.DataDirectory)
	if c.lockFile, err = c.directory.lock(); err != nil {
		return err
	}
	if config.CredentialDirectory != "" {
		if err := c.directory.copyCredentials(config.CredentialDirectory); err != nil {
			return err
		}
	}
	c.sharedControls = config.buildControlNodes()
	c.Nodes = config.buildNodes(c.sharedControls)
	if len(c.listControlNodes()) == 0 {
		return errors.New("a cluster needs at least 1 control node")
	}
	if c.reservation, err = assignAddresses(c.Nodes, config.BasePort, config.DataDirectory); err != nil {
		return err
	}
	if c.AdminToken, err = c.directory.writeCredentials(c.Nodes); err != nil {
		return err
	}
	c.AuthorityPath = pki.GetServerFiles(c.directory.certificateDirectory()).Authority
	if c.ArchiveURL = config.ArchiveURL; c.ArchiveURL == "" && config.NodeCounts[topology.RoleArchiver] > 0 {
		c.ArchiveURL = objectstore.FormatDirectoryURL(c.directory.path("archive"))
		if err := createArchiveDirectory(c.directory.path("archive")); err != nil {
			return err
		}
	}
	for _, node := range c.Nodes {
		node.URL = "http://" + node.addresses["http"]
		if address := node.addresses["https"]; address != "" {
			node.TLSURL = "https://" + address
		}
		node.IngestAddress = node.addresses["ingest"]
		node.Command = slices.Concat(node.CommandPrefix, []string{executable}, c.buildArguments(node), node.ExtraArguments, config.NodeFlags[node.Role])
	}
	if err := c.discardOrphanedWitnesses(); err != nil {
		return err
	}
	c.Admin = c.newAdminClient()
	c.AdminURL = c.Admin.URLs[0]
	if routers := c.ListNodes(topology.RoleRouter); len(routers) > 0 {
		c.PlaybackURL, c.PlaybackTLSURL = routers[0].URL, routers[0].TLSURL
	}
	return nil
}

func (c *Cluster) newAdminClient() *admin.Client {
	client := admin.NewClient(c.AdminToken)
	for _, control := range c.listControlNodes() {
		client.URLs = append(client.URLs, control.URL)
	}
	return client
}

func findExecutable(name string) (string, error) {
	if name == "" {
		return os.Executable()
	}
	path, err := exec.LookPath(name)
	if err != nil {
		return "", err
	}
	return filepath.Abs(path)
}

func (c *Cluster) buildArguments(node *Node) []string {
	var etcdAddresses, etcdMembers []string
	for _, control := range c.listControlNodes() {
		etcdAddresses = append(etcdAddresses, control.addresses["etcd"])
		etcdMembers = append(etcdMembers, control.Name+"="+control.addresses["raft"])
	}
	arguments := []string{
		string(node.Role), "--name=" + node.Name, "--zone=" + node.Zone, "--machine=" + node.Machine,
		"--data-dir=" + node.DataDirectory,
		"--certificate-dir=" + c.directory.certificateDirectory(),
		"--etcd=" + strings.Join(etcdAddresses, ","),
	}
	if node.Region != "" {
		arguments = append(arguments, "--region="+node.Region)
	}
	if node.Location != "" {
		arguments = append(arguments, "--location="+node.Location)
	}
	if c.ArchiveURL != "" && node.Role.UsesArchive() {
		arguments = append(arguments, "--archive-url="+c.ArchiveURL)
	}
	for _, name := range listenerNames[node.Role] {
		arguments = append(arguments, fmt.Sprintf("--%s-listen=%s", name, node.addresses[name]))
	}
	if node.Role == topology.RoleControl {
		arguments = append(arguments, "--etcd-members="+strings.Join(etcdMembers, ","), "--admin-token-file="+c.directory.tokenPath())
		if retired := c.listRetiredOrigins(); len(retired) > 0 {
			arguments = append(arguments, "--etcd-unverified-nodes="+strings.Join(retired, ","))
		}
	}
	return arguments
}

func (c *Cluster) startNodes(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	for _, node := range c.Nodes {
		if err := node.Start(); err != nil {
			return err
		}
	}
	defer c.startResumingRegions(ctx)()
	group, groupContext := errgroup.WithContext(ctx)
	for _, node := range c.Nodes {
		group.Go(func() error { return node.WaitUntilHealthy(groupContext) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return c.removeRetiredOrigins(ctx)
}

// ListNodes returns the nodes of one role.
func (c *Cluster) ListNodes(role topology.Role) []*Node {
	return slices.DeleteFunc(slices.Clone(c.Nodes), func(node *Node) bool { return node.Role != role })
}

// FindNode returns the node with the given name, or nil.
func (c *Cluster) FindNode(name string) *Node {
	for _, node := range c.Nodes {
		if node.Name == name {
			return node
		}
	}
	return nil
}

// ListIngestAddresses returns the addresses at which the origins accept the native ingest protocol.
func (c *Cluster) ListIngestAddresses() []string {
	var addresses []string
	for _, origin := range c.ListNodes(topology.RoleOrigin) {
		addresses = append(addresses, origin.IngestAddress)
	}
	return addresses
}

// Stop ends every node and waits until all have exited. It does not drain them: no node would remain to take over
// their work, and their files are crash-safe.
func (c *Cluster) Stop() {
	var tasks sync.WaitGroup
	for _, node := range c.Nodes {
		tasks.Go(node.Kill)
	}
	tasks.Wait()
	c.reservation.release()
	if c.lockFile != nil {
		_ = c.lockFile.Close()
	}
}
