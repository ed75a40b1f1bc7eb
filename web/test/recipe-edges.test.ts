import assert from "node:assert/strict";
import { test } from "node:test";

import { EdgeList } from "../examples/edges.js";

test("the hls.js recipe sends CMCD to an edge, and not to a CDN", () => {
  Object.assign(globalThis, { location: { href: "https://shop.example/" } });
  const resolveURL = (baseURL: string, query: string) => {
    const edges = new EdgeList("https://router/live/shop/index.m3u8");
    edges.addEdges(`${baseURL}/live/shop/240p.m3u8`);
    return edges.resolveURL(`https://other/live/shop/240p.m3u8${query}`).replace(`${baseURL}/live/shop/240p.m3u8`, "");
  };
  assert.equal(resolveURL("https://edge", "?CMCD=su"), "?CMCD=su");
  assert.deepEqual(["", "?CMCD=su", "?Policy=a~b&CMCD=su&_HLS_msn=1"].map((query) => resolveURL("https://cache/cdn/7", query)), ["", "", "?Policy=a~b&_HLS_msn=1"]);
});
