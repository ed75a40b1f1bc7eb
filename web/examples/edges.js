// The edges that a viewer can use. Every edge serves the same bytes under the same path, so a request can be sent to
// any of them without the player's knowledge.

const playbackPath = "/live/";

/**
 * A CDN's cache key has the whole query, so a viewer's CMCD would make every request a miss.
 * @param {string} url
 */
function removeCMCDOnCDN(url) {
  const [path, query = ""] = url.split("?");
  const sharedQuery = query.split("&").filter((parameter) => !parameter.startsWith("CMCD=")).join("&");
  return /\/cdn\/[^?]*\/live\//.test(path) ? path + (sharedQuery && `?${sharedQuery}`) : url;
}

export class EdgeList {
  /** The current edge first. Each entry is what precedes playbackPath in the edge's URLs. @type {string[]} */
  #baseURLs = [];
  #routerURL;
  #isRefilling = false;

  /** @param {string} routerURL The multivariant playlist. */
  constructor(routerURL) {
    this.#routerURL = new URL(routerURL, location.href).href;
  }

  /** @returns {string} The host of the current edge, or "". */
  getHost() {
    return this.#baseURLs.length > 0 ? new URL(this.#baseURLs[0]).host : "";
  }

  /**
   * Adds the edges of a multivariant playlist after those already known.
   * @param {string} playlist
   */
  addEdges(playlist) {
    const urls = playlist.split("\n").filter((line) => line.includes(playbackPath) && !line.startsWith("#"));
    this.#baseURLs = [...new Set([...this.#baseURLs, ...urls.map((url) => url.slice(0, url.indexOf(playbackPath)))])];
  }

  /**
   * Replaces all edges with those of a multivariant playlist.
   * @param {string} playlist
   */
  replaceEdges(playlist) {
    this.#baseURLs = [];
    this.addEdges(playlist);
  }

  /**
   * @param {string} url A URL on any edge.
   * @returns {string} The same resource on the current edge.
   */
  resolveURL(url) {
    return this.#baseURLs.length > 0 ? removeCMCDOnCDN(this.#baseURLs[0] + url.slice(url.indexOf(playbackPath))) : url;
  }

  /**
   * Moves to the next edge, and asks the router for a new backup.
   * @returns {boolean} Whether there was another edge.
   */
  advance() {
    const hasBackup = this.#baseURLs.length > 1;
    // The failed edge goes last: with the router down too, it is all that is left to try.
    if (hasBackup) this.#baseURLs.push(/** @type {string} */ (this.#baseURLs.shift()));
    if (this.#baseURLs.length > 0) this.#refill();
    return hasBackup;
  }

  async #refill() {
    if (this.#isRefilling) return;
    this.#isRefilling = true;
    try {
      // The router needs a second to notice that an edge has stopped.
      await new Promise((resolve) => setTimeout(resolve, 1000 + 2000 * Math.random()));
      const response = await fetch(this.#routerURL, { signal: AbortSignal.timeout(5000) });
      if (!response.ok) return;
      const playlist = await response.text();
      this.#baseURLs.length = 1;
      this.addEdges(playlist);
    } catch (error) {
      console.warn("the router gave no new backup edge:", error);
    } finally {
      this.#isRefilling = false;
    }
  }
}
