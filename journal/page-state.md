# The pages show confirmed state

## Problem

Independent tests found pages that showed their last knowledge as the present, or a default as a fact.

| Case | Cause | Now |
|---|---|---|
| The host page showed LIVE for as long as its report requests failed | The last report never expired | A report counts for 5 s from its request, which outlasts one timeout. The page then shows "Unconfirmed". |
| No warning with every edge down | The page knew only of commits | The router's directory has `can_deliver`. It and the viewer count expire after 10 s without a router. |
| A reload forgot the show and the mute | No state was kept | The history entry holds the broadcast's ID, the camera and the mute. |
| A slow first visit said that the player could not be loaded | That text came before the script, which removed it | The text follows the script, which hides it. |
| A live channel was offline below a path prefix | The page's URLs started at the root | Both pages take the prefix from their own path. |
| The fifth deal was invisible at 375x553 | The next column showed only from six deals on | Any two deals leave room for it, and five fit. |
| The Away notice covered a price at 844x340 | It had a fixed position | It is in the column that holds the deals. |
| Two fingers changed the channel | One finger's end was compared with the other's start | A second pointer cancels the swipe. |

## Decisions

**"Unconfirmed" is a flag of the state `reconnecting`, and no new state.** An embedder's code for the existing states stays right. The page
does not say "No connection", because the media may well arrive. For the same reason it keeps its session.

**A reload goes live by itself, and nothing else does.** A seller who pulls the page down by mistake should not have to notice that. But a
page that turns a camera on by itself is a risk, so it continues only the same broadcast, only after a reload, and only with the same camera.
The idle timeout, after which a running page opens a new broadcast, is final here. The camera is compared by its label, since a
browser may change its `deviceId`. The first version saved the newly opened camera at once, so a second reload went live with it; the
end-to-end test found that. `sessionStorage` was not used, because it throws where cookies are blocked, and would apply to another key's link.

**The load error follows the script in the document**, so it does not depend on the link's speed. It stays invisible for 1 s, in which a module
runs. `<noscript>` misses a browser that cannot parse the script. The first version used a classic script, which needs no delay because it runs
before the text is parsed. With it, WebKitGTK's driver blocked for 30 s on its first command in 7 of 8 runs, and in 0 of 8 with a module. The page
played meanwhile, and the cause is unknown. My first suspect, the infinite duration, made no difference.

**`MediaSource.duration` is set to infinity.** Safari is reported to pause at an underrun otherwise. No Apple device was available, so the test
shows only that it is set before the first append.

## A silent change of address

The page froze for 18 s after two such changes. [A second socket per edge](browser-sockets.md) has ended that.

**Tests.** `TestHostPageGuessesNoState` in `e2e/host`, `TestWatchPageOnAPhone` in `e2e/watch`, and `web/test/publisher.test.ts`.
