// The channels that the page's URL names: /watch/{channel}?token=&location=&feed={channel}[:{token}],...

const pagePathPrefix = "/watch/";

export interface Channel {
  name: string;
  pageURL: string;
  playlistURL: string;
  thumbnailURL: string;
}

function describeChannel(currentURL: URL, name: string, token?: string | null): Channel {
  const page = new URL(pagePathPrefix + encodeURIComponent(name) + currentURL.search, currentURL);
  if (token) page.searchParams.set("token", token);
  else page.searchParams.delete("token");
  const directory = `${token ? `/t/${encodeURIComponent(token)}` : ""}/live/${encodeURIComponent(name)}/`;
  const viewerLocation = page.searchParams.get("location");
  const query = viewerLocation ? `?location=${encodeURIComponent(viewerLocation)}` : "";
  return { name, pageURL: page.href, playlistURL: `${directory}index.m3u8${query}`, thumbnailURL: `${directory}thumbnail.jpg` };
}

/** Returns the feed, which starts with the path's channel unless it lists it, and that channel's index. */
export function parseFeed(url: URL): { channels: Channel[]; index: number } {
  const name = url.pathname.slice(pagePathPrefix.length).replace(/\/$/, "");
  const entries = (url.searchParams.get("feed") ?? "").split(",").map((entry) => entry.trim().split(":")).filter(([listed]) => listed);
  if (!entries.some(([listed]) => listed === name)) entries.unshift([name]);
  const channels = entries.map(([listed, token]) => describeChannel(url, listed, token ?? (listed === name ? url.searchParams.get("token") : null)));
  return { channels, index: channels.findIndex((channel) => channel.name === name) };
}
