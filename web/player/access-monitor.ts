// Detects a takedown while the element shows media for which no request is sent: in a pause, in a replay, and behind a CDN that refuses.

const checkIntervalMs = 1000;
const checkTimeoutMs = 5000;

export interface AccessObserver {
  /** Returns the `authorize` resource of the router, and then those of the known edges and CDNs. */
  listCheckURLs(): string[];
  hasToken(): boolean;
  sendCheck(url: string, signal: AbortSignal): Promise<Response>;
  handleRefusal(status: number, message: string): void;
}

/** Reports a 403, or a 404 for a channel that does not exist. */
export function isAccessRefusal({ status, headers }: Response): boolean {
  return status === 403 || (status === 404 && headers.get("Vaselka-Reason") === "no-such-channel");
}

/** It matches the URLs of a CDN. */
export const cdnPathPattern = /\/cdn\/(private|\d+)\//;

export class AccessMonitor {
  #observer;
  /** It increases whenever the answers to earlier checks become obsolete. */
  #generation = 0;
  #checkTime = -Infinity;
  /** When a playlist request last got an answer other than 403. It is -Infinity after a 403. */
  #answerTime = 0;
  #pendingPlaylistCount = 0;
  #hasPlaylistFailed = false;
  /** The router has not answered the previous check yet, so this one goes to the edges too. */
  #isRouterLate = false;

  constructor(observer: AccessObserver) {
    this.#observer = observer;
  }

  /** Follows a change of the channel, of the token, or between live and replay. */
  discardChecks(): void {
    this.#generation++;
    [this.#isRouterLate, this.#hasPlaylistFailed, this.#answerTime] = [false, false, performance.now()];
  }

  /** An edge checks the access for each playlist, so a player that gets playlists, or waits for one, needs no other request. */
  async observePlaylist(request: Promise<Response>, signal: AbortSignal): Promise<Response> {
    this.#pendingPlaylistCount++;
    try {
      const response = await request;
      this.#hasPlaylistFailed = response.status === 403;
      this.#answerTime = this.#hasPlaylistFailed ? -Infinity : performance.now();
      return response;
    } catch (error) {
      this.#hasPlaylistFailed ||= !signal.aborted;
      throw error;
    } finally {
      this.#pendingPlaylistCount--;
    }
  }

  /** Sends a check if one is due. */
  update(): void {
    const now = performance.now();
    if (now < Math.max(this.#checkTime, this.#answerTime) + checkIntervalMs || (this.#pendingPlaylistCount && !this.#hasPlaylistFailed)) return;
    const [routerURL, ...edgeURLs] = this.#observer.listCheckURLs();
    const generation = this.#generation;
    const checkEdges = () => edgeURLs.forEach((url) => void this.#checkServer(url, generation));
    const isRouterLate = this.#isRouterLate;
    [this.#checkTime, this.#isRouterLate] = [now, true];
    if (isRouterLate) checkEdges();
    void this.#checkServer(routerURL, generation).then((isDecided) => {
      this.#isRouterLate = !isDecided;
      if (!isDecided && !isRouterLate) checkEdges();
    });
  }

  /** Reports whether the server has either confirmed or refused the access. */
  async #checkServer(url: string, generation: number): Promise<boolean> {
    try {
      const response = await this.#observer.sendCheck(url, AbortSignal.timeout(checkTimeoutMs));
      const message = (await response.text()).trim();
      const reason = response.headers.get("Vaselka-Reason");
      // A CDN's own 403, as for an expired signature, has no reason. Its URL lacks the page's token, which only a router or an edge can judge.
      const isUndecided = cdnPathPattern.test(url) && (!reason || (reason === "token-required" && this.#observer.hasToken()));
      if (!isAccessRefusal(response) || isUndecided) return response.ok;
      if (generation === this.#generation) this.#observer.handleRefusal(response.status, message);
      return true;
    } catch {
      return false;
    }
  }
}
