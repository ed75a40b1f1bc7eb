package scenario

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
)

// ClientBrowser is the Audience.Client that runs each viewer as a page in headless Chromium.
const ClientBrowser = "browser"

// maxBrowserCount bounds an audience whose every viewer takes about 400 MB and half a core.
const maxBrowserCount = 500

// HasBrowsers reports whether the viewers are browsers. The channels then have audio, and there are no probes.
func (s *Scenario) HasBrowsers() bool {
	return slices.ContainsFunc(s.Audiences, func(audience Audience) bool { return audience.Client == ClientBrowser })
}

func (s *Scenario) validateClient(v *validator, index int) {
	audience, path := s.Audiences[index], fmt.Sprintf("audiences[%d].", index)
	if !s.HasBrowsers() {
		v.require(audience.Client == "", path+"client", audience.Client, "browser, or no client for the Go player")
		v.require(audience.Page == "", path+"page", audience.Page, "no page, because client is not browser")
		v.require(!audience.IsCached, path+"cached", audience.IsCached, "false, because client is not browser")
		return
	}
	const reason = ", because client is browser"
	v.require(audience.Client == ClientBrowser, path+"client", fmt.Sprintf("%q", audience.Client), "browser, as in the other audiences")
	v.require(s.Shaper == ShaperPacket, "shaper", s.Shaper, "packet"+reason)
	v.require(s.Protocol == ProtocolHTTP2TLS, "protocol", s.Protocol, "http2-tls"+reason)
	requireRange(v, path+"viewers", audience.ViewerCount, 1, maxBrowserCount)
	v.require(len(audience.ABR) == 0, path+"abr", audience.ABR, "no abr"+reason)
	v.require(audience.MaxBitrateKbps == 0, path+"max_bitrate_kbps", audience.MaxBitrateKbps, "0"+reason)
	v.require(audience.Link == "", path+"link", audience.Link, "no link"+reason)
	v.require(audience.Page == "" || !audience.IsCached && audience.MeanSwipeInterval == 0, path+"page", audience.Page,
		"no page, because cached and mean_swipe_interval need the watch page")
}

func (s *Scenario) resolvePages(directory string) error {
	for index := range s.Audiences {
		page := &s.Audiences[index].Page
		if *page == "" {
			continue
		}
		if !filepath.IsAbs(*page) {
			*page = filepath.Join(directory, *page)
		}
		if _, err := os.Stat(*page); err != nil {
			return fmt.Errorf("audiences[%d].page: %w", index, err)
		}
	}
	return nil
}
