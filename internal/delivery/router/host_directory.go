package router

import (
	"encoding/json"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"vaselka/internal/cluster/status"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/delivery/frontend"
	"vaselka/internal/media"
	"vaselka/internal/transport/httpserver"
)

// HostPathPrefix precedes the channel name in the paths of a host's page and of its directory.
const HostPathPrefix = "/host/"

var hostDirectoryHead = httpserver.NewHead(http.StatusOK, []httpserver.Field{
	frontend.AllowOriginField, frontend.NoStoreField, {Name: "Content-Type", Value: "application/json"},
})

// HostDirectory tells a host where to publish, how many viewers it has, and whether an edge can serve them.
type HostDirectory struct {
	// Region is that of Config.
	Region    string
	Directory topology.Directory
	// These return a node's newest report, or nil if the node has stopped reporting.
	FindIngestReport func(nodeName string) *status.Report
	FindEdgeLoad     func(nodeName string) *status.Load
	// IsBehindTLSProxy is that of Config.
	IsBehindTLSProxy bool
}

type hostDirectoryBody struct {
	WHIPURLs []string `json:"whip_urls"`
	// Regions has the region of each of WHIPURLs, if the cluster has regions.
	Regions map[string]string `json:"regions,omitempty"`
	*hostAudience
}

// hostAudience is what the edges that report to this router say of a channel.
type hostAudience struct {
	ViewerCount int `json:"viewer_count"`
	// CanDeliver is false if no edge reports, or if none that does can confirm that the channel is current.
	CanDeliver bool `json:"can_deliver"`
}

// WrapPage returns the endpoint of /host/{channel}/ingest.json, which passes every other path to page.
func (d HostDirectory) WrapPage(page httpserver.Endpoint) httpserver.Endpoint {
	return func(request *httpserver.Request, respond func(*httpserver.Response)) {
		channel, isDirectory := strings.CutSuffix(strings.TrimPrefix(request.Path, HostPathPrefix), "/ingest.json")
		if !isDirectory {
			page(request, respond)
			return
		}
		if err := media.ValidateChannelName(channel); err != nil {
			respond(frontend.NewError(http.StatusNotFound, "unknown_channel: "+err.Error()))
			return
		}
		query, _ := url.ParseQuery(request.Query) // A malformed parameter is absent.
		directory := d.listEndpoints(channel, isClientOnTLS(request, d.IsBehindTLSProxy))
		directory.hostAudience = d.describeAudience(channel, query.Get("audience_token"))
		body, _ := json.Marshal(directory) // Its fields always encode.
		respond(hostDirectoryHead.NewResponse(body))
	}
}

// listEndpoints returns the channel's rendezvous order, which spreads hosts, with this region first and the nodes that seem dead last.
func (d HostDirectory) listEndpoints(channel string, isTLS bool) hostDirectoryBody {
	const maxOwnURLCount, maxDistantURLCount = 8, 4
	endpoint := url.URL{Scheme: "http", Path: "/whip", RawQuery: url.Values{"channel": {channel}}.Encode()}
	if isTLS {
		endpoint.Scheme = "https"
	}
	var reporting, silent []topology.Node
	for _, node := range topology.PreferRegion(d.Region, topology.RankNodes(channel, d.Directory.ListNodes(topology.RoleIngest))) {
		switch {
		case node.IsDraining:
		case d.FindIngestReport(node.Name) != nil:
			reporting = append(reporting, node)
		default:
			silent = append(silent, node)
		}
	}
	body, counts := hostDirectoryBody{WHIPURLs: []string{}, Regions: map[string]string{}}, map[string]int{}
	for _, node := range append(reporting, silent...) {
		if counts[node.Region]++; counts[node.Region] > maxOwnURLCount || node.Region != d.Region && counts[node.Region] > maxDistantURLCount {
			continue
		}
		endpoint.Host = node.IngestAddress
		if body.WHIPURLs = append(body.WHIPURLs, endpoint.String()); node.Region != "" {
			body.Regions[endpoint.String()] = node.Region
		}
	}
	return body
}

// describeAudience returns nil unless an ingest node has given audienceToken to the channel's host. A router cannot check a
// stream key, and the size of a seller's audience is not public.
func (d HostDirectory) describeAudience(channel, audienceToken string) *hostAudience {
	isHost := slices.ContainsFunc(d.Directory.ListNodes(topology.RoleIngest), func(node topology.Node) bool {
		report := d.FindIngestReport(node.Name)
		return report != nil && report.AudienceTokens[audienceToken] == channel
	})
	if !isHost {
		return nil
	}
	audience := &hostAudience{}
	for _, edge := range d.Directory.ListNodes(topology.RoleEdge) {
		if load := d.FindEdgeLoad(edge.Name); load != nil {
			entry, _ := load.FindChannel(channel)
			audience.ViewerCount += entry.ViewerCount
			audience.CanDeliver = audience.CanDeliver || !entry.IsStale
		}
	}
	return audience
}
