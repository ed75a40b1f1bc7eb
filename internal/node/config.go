package node

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/pflag"

	"vaselka/internal/cluster/topology"
	"vaselka/internal/node/config"
)

// commonConfig holds the settings of every role.
type commonConfig struct {
	name, region, zone, machine, location string
	host                                  string
	dataDirectory                         string
	certificateDirectory                  string
	archiveURL                            string
	etcdAddresses                         []string
	peerListen, peerAddress               string
	httpListen, url                       string
	httpsListen, tlsURL                   string
	tlsCertificate, tlsKey                string
	metricsListen, pprofListen            string
	site                                  siteConfig
	allowsPublicMetrics                   bool
	logLevel                              slog.Level
	logFormat                             string
	drainDelay, drainTimeout              time.Duration
}

// defaultPorts gives each role its own range, so that one node of each can share a machine. The HTTP port is listed;
// the role's other listeners follow it.
var defaultPorts = map[topology.Role]int{
	topology.RoleRouter:   8400,
	topology.RoleControl:  8410,
	topology.RoleOrigin:   8420,
	topology.RoleRelay:    8430,
	topology.RoleEdge:     8440,
	topology.RoleIngest:   8450,
	topology.RoleArchiver: 8460,
}

func formatDefaultAddress(role topology.Role, offset int) string {
	return fmt.Sprintf("%s%d", hostPlaceholder, defaultPorts[role]+offset)
}

// hostPlaceholder starts an address whose host is the value of --host, so that machines can share a file.
const hostPlaceholder = "HOST:"

func (c *commonConfig) expandHost(address string) string {
	if port, hasPlaceholder := strings.CutPrefix(address, hostPlaceholder); hasPlaceholder {
		return net.JoinHostPort(c.host, port)
	}
	return address
}

func (c *commonConfig) expandBaseURL(value string) string {
	return strings.Replace(strings.TrimSuffix(value, "/"), "://"+hostPlaceholder, "://"+c.expandHost(hostPlaceholder), 1)
}

func (c *commonConfig) addFlags(flags *pflag.FlagSet, role topology.Role) {
	flags.StringVar(&c.name, "name", "", "unique, stable `name` of this node (default: <machine>-"+string(role)+")")
	flags.StringVar(&c.region, "region", "", "`name` of a group of nearby zones; shows are stored, and viewers served, in their own region")
	flags.StringVar(&c.zone, "zone", "default", "failure `domain` that copies and backup edges are spread over")
	flags.StringVar(&c.machine, "machine", "", "`name` of the machine; two nodes on one never count as two copies (default: the host name)")
	flags.StringVar(&c.location, "location", "", "`name` of the group of viewers that this node is near")
	flags.StringVar(&c.host, "host", "127.0.0.1", "this machine's `address` in the private network, which replaces HOST in other addresses")
	flags.StringVar(&c.dataDirectory, "data-dir", "", "`directory` of an origin's records, an archiver's spool or a control node's etcd data (default: vaselka-data/<name>)")
	flags.StringVar(&c.certificateDirectory, "certificate-dir", "", "`directory` with ca.crt, "+string(role)+".crt and "+string(role)+".key, from \"vaselka certificate\" (required)")
	flags.StringSliceVar(&c.etcdAddresses, "etcd", []string{formatDefaultAddress(topology.RoleControl, 2)}, "`host:port,...` of the etcd members")
	flags.StringVar(&c.peerListen, "peer-listen", formatDefaultAddress(role, 1), "`host:port` of the mutual TLS listener for other nodes")
	flags.StringVar(&c.peerAddress, "peer-address", "", "`host:port` at which other nodes reach --peer-listen (default: the same)")
	flags.StringVar(&c.httpListen, "http-listen", formatDefaultAddress(role, 0), "`host:port` of the cleartext HTTP listener; empty disables it")
	flags.StringVar(&c.url, "url", "", "base `URL` at which clients reach --http-listen (default: derived from it)")
	flags.StringVar(&c.httpsListen, "https-listen", "", "`host:port` of the HTTPS listener")
	flags.StringVar(&c.tlsURL, "tls-url", "", "base `URL` at which clients reach --https-listen (default: derived from it)")
	flags.StringVar(&c.tlsCertificate, "tls-certificate", "", "certificate chain `file` for clients, reloaded on change (default: <certificate-dir>/server.crt)")
	flags.StringVar(&c.tlsKey, "tls-key", "", "private key `file` of --tls-certificate (default: <certificate-dir>/server.key)")
	c.site.addFlags(flags, role)
	flags.StringVar(&c.metricsListen, "metrics-listen", "", "`host:port` that serves /metrics instead of the HTTP listeners, to keep it private")
	flags.BoolVar(&c.allowsPublicMetrics, "allow-public-metrics", false, "serve /metrics, which has no authentication, on HTTP listeners that are reachable outside loopback")
	flags.StringVar(&c.pprofListen, "pprof-listen", "", "`host:port` that serves /debug/pprof/, without authentication")
	flags.TextVar(&c.logLevel, "log-level", slog.LevelInfo, "lowest `level` to log: debug, info, warn or error")
	flags.StringVar(&c.logFormat, "log-format", "json", "`format` of the log on standard error: json or text")
	flags.DurationVar(&c.drainDelay, "drain-delay", 0, "time to keep accepting requests after /healthz fails, for a load balancer to notice")
	flags.DurationVar(&c.drainTimeout, "drain-timeout", 20*time.Second, "longest time to hand over work after SIGTERM")
	c.addArchiveFlag(flags, role)
}

// resolve fills in the defaults that depend on other settings, and checks the result.
func (c *commonConfig) resolve(flags *pflag.FlagSet, role topology.Role) (err error) {
	flags.VisitAll(func(flag *pflag.Flag) {
		if strings.HasSuffix(flag.Name, "-listen") || strings.HasSuffix(flag.Name, "-address") {
			_ = flag.Value.Set(c.expandHost(flag.Value.String())) // Any text is a valid string.
		}
	})
	if c.machine == "" {
		if c.machine, err = os.Hostname(); err != nil {
			return fmt.Errorf("--machine is not set, and the host name is unknown: %w", err)
		}
	}
	if c.name == "" {
		c.name = c.machine + "-" + string(role)
	}
	if c.dataDirectory == "" {
		c.dataDirectory = filepath.Join("vaselka-data", c.name)
	}
	c.logFormat = strings.ToLower(c.logFormat)
	c.url, c.tlsURL = c.expandBaseURL(c.url), c.expandBaseURL(c.tlsURL)
	problems := []error{
		validateLabel("name", c.name), validateLabel("zone", c.zone), validateLabel("machine", c.machine),
		validateBaseURL("url", c.url), validateBaseURL("tls-url", c.tlsURL), c.site.resolve(),
	}
	if c.region != "" {
		problems = append(problems, validateLabel("region", c.region))
	}
	if c.location != "" {
		problems = append(problems, validateLabel("location", c.location))
	}
	c.etcdAddresses = config.TrimList(c.etcdAddresses)
	for index, address := range c.etcdAddresses {
		c.etcdAddresses[index] = c.expandHost(address)
		problems = append(problems, validateAddress("etcd", address))
	}
	if c.certificateDirectory == "" {
		problems = append(problems, errors.New(`--certificate-dir is required; "vaselka certificate" creates one`))
	}
	if c.httpListen == "" && c.httpsListen == "" {
		problems = append(problems, errors.New("--http-listen and --https-listen are both empty"))
	}
	if c.logFormat != "json" && c.logFormat != "text" {
		problems = append(problems, fmt.Errorf("--log-format is %q, expected json or text", c.logFormat))
	}
	if c.drainDelay < 0 || c.drainTimeout < c.drainDelay {
		problems = append(problems, fmt.Errorf("--drain-delay is %v, expected from 0 to --drain-timeout, which is %v", c.drainDelay, c.drainTimeout))
	}
	return errors.Join(problems...)
}

func validateLabel(flagName, value string) error {
	if !topology.IsValidLabel(value) {
		return fmt.Errorf(`--%s is %q, expected 1 to 128 letters, digits, ".", "-" and "_"`, flagName, value)
	}
	return nil
}

func validateAddress(flagName, value string) error {
	_, port, err := net.SplitHostPort(value)
	if number, portError := net.LookupPort("tcp", port); err != nil || portError != nil || number == 0 || isWildcardAddress(value) || strings.ContainsAny(value, "/; \t") {
		return fmt.Errorf("--%s has %q, expected host:port", flagName, value)
	}
	return nil
}

func validateBaseURL(flagName, value string) error {
	if value == "" {
		return nil
	}
	// The URL is written into playlists, so it must need no escaping.
	if parsed, isValid := parseHTTPURL(value); !isValid || parsed.String() != value || strings.ContainsAny(value, "?#") {
		return fmt.Errorf("--%s is %q, expected a URL such as https://edge-1.example.com", flagName, value)
	}
	return nil
}

func parseHTTPURL(value string) (parsed *url.URL, isValid bool) {
	parsed, err := url.Parse(value)
	return parsed, err == nil && (parsed.Scheme == "http" || parsed.Scheme == "https") && parsed.Host != ""
}

func (c *commonConfig) newLogger(output io.Writer) *slog.Logger {
	options := &slog.HandlerOptions{Level: c.logLevel}
	var handler slog.Handler = slog.NewJSONHandler(output, options)
	if c.logFormat == "text" {
		handler = slog.NewTextHandler(output, options)
	}
	return slog.New(handler).With("node", c.name)
}
