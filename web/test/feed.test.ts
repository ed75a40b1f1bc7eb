import assert from "node:assert/strict";
import { test } from "node:test";

import { parseFeed, replaceToken } from "../watch/feed.js";

test("each channel of a feed has only its own token, also after a reload", () => {
  const { channels, index } = parseFeed(new URL("https://live.example/watch/b?token=B&location=oslo&feed=a:A, b,,c"));
  assert.equal(index, 1);
  assert.deepEqual(channels.map((channel) => channel.playlistURL),
    ["/t/A/live/a/index.m3u8?location=oslo", "/t/B/live/b/index.m3u8?location=oslo", "/live/c/index.m3u8?location=oslo"]);
  const reloaded = parseFeed(new URL(channels[2].pageURL));
  assert.equal(reloaded.channels[reloaded.index].playlistURL, channels[2].playlistURL);
});

test("a reload after a swipe keeps the first channel and its token, in any letter case", () => {
  const { channels } = parseFeed(new URL("https://live.example/watch/Shop?token=S&feed=Garden:G"));
  assert.equal(channels[0].playlistURL, "/t/S/live/shop/index.m3u8");
  assert.deepEqual(parseFeed(new URL(channels[1].pageURL)), { channels, index: 1 });
});

test("an unlisted channel comes first, and a name stays one path segment", () => {
  const { channels } = parseFeed(new URL("https://live.example/watch/shop/?feed=../x"));
  assert.deepEqual(channels.map((channel) => channel.playlistURL), ["/live/shop/index.m3u8", "/live/..%2Fx/index.m3u8"]);
});

test("all URLs keep the path prefix of the page, which is never another host", () => {
  for (const [path, prefix, name] of [["/tv/watch/shop", "/tv", "shop"], ["/watch/watch/", "", "watch"], ["/watch/watch/shop", "/watch", "shop"]]) {
    const [channel] = parseFeed(new URL(`https://live.example${path}?token=T`)).channels;
    assert.equal(new URL(channel.pageURL).pathname, `${prefix}/watch/${name}`);
    assert.deepEqual([channel.playlistURL, channel.thumbnailURL], ["index.m3u8", "thumbnail.jpg"].map((file) => `${prefix}/t/T/live/${name}/${file}`));
  }
  assert.equal(parseFeed(new URL("https://live.example//other.example/watch/shop")).channels[0].name, "");
});

test("a renewed token replaces the channel's own, or is added", () => {
  for (const channel of parseFeed(new URL("https://live.example/tv/watch/a?token=old&feed=b&location=x/y")).channels) {
    replaceToken(channel, "new");
    const directory = `/tv/t/new/live/${channel.name}/`;
    assert.deepEqual([channel.playlistURL, channel.thumbnailURL], [`${directory}index.m3u8?location=x%2Fy`, `${directory}thumbnail.jpg`]);
  }
});
