// The channels that the page's URL names: {prefix}/watch/{channel}?token=&location=&feed={channel}[:{token}],...
// The prefix is that of a proxy before the router.

export interface Channel {
  name: string;
  pageURL: string;
  playlistURL: string;
  thumbnailURL: string;
}

function describeChannel(currentURL: URL, pathPrefix: string, name: string, token: string): Channel {
  const page = new URL(`${currentURL.origin}${pathPrefix}/watch/${encodeURIComponent(name)}${currentURL.search}`);
  if (token) page.searchParams.set("token", token);
  else page.searchParams.delete("token");
  const directory = `${pathPrefix}${token ? `/t/${encodeURIComponent(token)}` : ""}/live/${encodeURIComponent(name)}/`;
  const viewerLocation = page.searchParams.get("location");
  const query = viewerLocation ? `?location=${encodeURIComponent(viewerLocation)}` : "";
  return { name, pageURL: page.href, playlistURL: `${directory}index.m3u8${query}`, thumbnailURL: `${directory}thumbnail.jpg` };
}

/** Gives channel a renewed token, which then outlasts a swipe away and back. */
export function replaceToken(channel: Channel, token: string): void {
  for (const field of ["playlistURL", "thumbnailURL"] as const) channel[field] = channel[field].replace(/(\/t\/[^/]+)?(?=\/live\/[^/]+\/[^/]+$)/, `/t/${token}`);
}

/** Returns the feed, which starts with the path's channel unless it lists it, and that channel's index. Names may be in any case. */
export function parseFeed(url: URL): { channels: Channel[]; index: number } {
  const [, pathPrefix = "", pathName = ""] = /^((?:\/[^/]+)*?)\/watch\/([^/]*)\/?$/.exec(url.pathname) ?? [];
  const currentName = pathName.toLowerCase();
  const entries = (url.searchParams.get("feed") ?? "").split(",").flatMap((entry) => {
    const [name, token = ""] = entry.trim().split(":");
    return name ? { name: name.toLowerCase(), token } : [];
  });
  if (!entries.some(({ name }) => name === currentName)) entries.unshift({ name: currentName, token: "" });
  const index = entries.findIndex(({ name }) => name === currentName);
  entries[index].token = url.searchParams.get("token") || entries[index].token;
  // Each page's URL lists the whole feed, so that a reload after a swipe loses no channel and no token.
  const feedURL = new URL(url);
  feedURL.searchParams.set("feed", entries.map(({ name, token }) => (token ? `${name}:${token}` : name)).join());
  return { channels: entries.map(({ name, token }) => describeChannel(feedURL, pathPrefix, name, token)), index };
}
