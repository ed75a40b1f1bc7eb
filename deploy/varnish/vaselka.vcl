vcl 4.1;

import std;

# Varnish 7 in front of one Vaselka edge. Unlike an ordinary cache, it verifies playback tokens and keeps promise P3.
# Change the backend, the secret and the edge's HTTPS port, and leave the rest. docs/reference/cdn.md has the commands.

backend edge {
    .host = "127.0.0.1:8440";
    .connect_timeout = 500ms;
    # The edge holds a request for media for up to 4 s.
    .first_byte_timeout = 5s;
    .between_bytes_timeout = 5s;
}

sub vcl_recv {
    if (req.restarts == 0) {
        unset req.http.X-Requested-URL;
        unset req.http.X-Recheck-Time;
        set req.http.X-Arrival-Time = std.real(time=now);
        if (req.url ~ "^(/t/[^/?]+)?/replay/[^?]*/clip\.mp4(\?|$)") {
            # Varnish reads a passed body into memory at the edge's speed, and would send it long after a takedown.
            # A pipe runs at the viewer's speed, but HTTP/2 has none.
            if (req.proto == "HTTP/2.0") {
                return (synth(307));
            }
            return (pipe);
        }
        if (req.url ~ "^(/t/[^/?]+)?/replay/") {
            # The edge checks the access to a recording, and has its own cache.
            return (pass);
        }
        if (req.url !~ "^(/t/[^/?]+)?(/long-hold)?/live/[^/?]+/") {
            return (synth(404));
        }
        if (req.method != "GET" && req.method != "HEAD") {
            return (pass);
        }
        # Viewers with different tokens share cached objects, so the edge is first asked whether this token, or the
        # lack of one, may play the channel. Its answer is cached per token, and vcl_deliver restarts the request.
        call request_authorization;
    }
    if (req.http.X-Requested-URL) {
        return (hash);
    }
    if (req.url ~ "^[^?]*\.m3u8") {
        if (req.url !~ "[?&]_HLS_msn=") {
            # A plain playlist must be newer than the request, so it can be neither cached nor coalesced.
            return (pass);
        }
        call keep_blocking_directives;
    } else {
        set req.url = regsub(req.url, "\?.*$", "");
    }
    return (hash);
}

sub vcl_synth {
    if (resp.status == 307) {
        # The port is that of the edge's own https-listen.
        set resp.http.Location = "https://" + regsub(req.http.Host, ":[0-9]+$", "") + ":8444" + req.url;
        set resp.http.Cache-Control = "no-store";
        set resp.http.Access-Control-Allow-Origin = "*";
        return (deliver);
    }
}

sub request_authorization {
    set req.http.X-Requested-URL = req.url;
    set req.url = regsub(req.url, "^(/t/[^/?]+)?(/long-hold)?(/live/[^/?]+/).*$", "\1\3authorize");
}

# Other parameters, such as CMCD, differ per viewer and would defeat coalescing.
sub keep_blocking_directives {
    set req.http.X-Query = "?" + regsub(req.url, "^.*?[?&](_HLS_msn=[^&]*).*$", "\1");
    if (req.url ~ "[?&]_HLS_part=") {
        set req.http.X-Query = req.http.X-Query + "&" + regsub(req.url, "^.*?[?&](_HLS_part=[^&]*).*$", "\1");
    }
    if (req.url ~ "[?&]_HLS_skip=(YES|v2|PARTS|ALL|NEXT)(&|$)") {
        set req.http.X-Query = req.http.X-Query + "&" + regsub(req.url, "^.*?[?&](_HLS_skip=(YES|v2|PARTS|ALL|NEXT))(&.*)?$", "\1");
    }
    if (req.url ~ "[?&]stream=") {
        set req.http.X-Query = req.http.X-Query + "&" + regsub(req.url, "^.*?[?&](stream=[^&]*).*$", "\1");
    }
    set req.url = regsub(req.url, "\?.*$", "") + req.http.X-Query;
    unset req.http.X-Query;
}

sub vcl_hash {
    if (req.url ~ "/authorize$") {
        hash_data(req.url);
        # Varnish compares a lifetime with the request's arrival, so a second check would find the first one's answer.
        hash_data(req.http.X-Recheck-Time);
    } else {
        # Channels that have the same name, one after the other, share no object.
        hash_data(req.http.X-Cache-Key);
        hash_data(regsub(req.url, "^/t/[^/?]+", ""));
    }
    return (lookup);
}

# With this, the edge serves a cache outside /cdn/, and shares its capacity for recordings by X-Forwarded-For.
sub add_verifier_secret {
    set bereq.http.Vaselka-Verifier-Secret = "SECRET_OF_THE_EDGES_CDN_SECRET_FILE";
}

sub vcl_pipe {
    call add_verifier_secret;
}

sub vcl_backend_fetch {
    call add_verifier_secret;
    set bereq.http.Vaselka-CDN-Secret = bereq.http.Vaselka-Verifier-Secret;
    # A request below /long-hold is held for up to 3 s, and is outside P3.
    if (bereq.url ~ "\.m3u8\?_HLS_msn=|/authorize$" && bereq.url !~ "^(/t/[^/?]+)?/long-hold/") {
        # The edge holds a request for up to 400 ms. The authorization and the playlist share the promised 600 ms.
        set bereq.first_byte_timeout = std.time(bereq.http.X-Arrival-Time, now) + 570ms - now;
        if (bereq.first_byte_timeout < 10ms) {
            return (error);
        }
        set bereq.connect_timeout = bereq.first_byte_timeout;
        set bereq.between_bytes_timeout = bereq.first_byte_timeout;
    }
}

sub vcl_backend_response {
    if (bereq.url ~ "^(/t/[^/?]+)?/replay/") {
        # A recording's Content-Length shows a truncation.
        return (deliver);
    }
    # Serving an expired playlist during a refresh would present a stale one as fresh.
    set beresp.grace = 0s;
    # If a streamed fetch fails, Varnish ends the response as if it were complete, on HTTP/2 and HTTP/1.0.
    set beresp.do_stream = false;
    if (beresp.http.Vaselka-Reason == "not-ready" && bereq.url !~ "\.m3u8") {
        # The first request for this media may have come too early for its hold, unlike those that were coalesced with it.
        set beresp.uncacheable = true;
        set beresp.ttl = 1ms;
    } elsif (beresp.status == 404 || beresp.status >= 500) {
        call share_with_waiting_requests;
    } elsif (beresp.status == 403 || (beresp.status == 204 && beresp.ttl <= 0s)) {
        # One token is invalid or about to expire. The coalesced requests must ask for themselves, and not in turn.
        set beresp.uncacheable = true;
        set beresp.ttl = 1s;
    } elsif (beresp.status >= 400) {
        # One client's header fields may have caused this. Later requests are coalesced again.
        set beresp.uncacheable = true;
        set beresp.ttl = 1ms;
    } elsif (bereq.url ~ "\.m3u8\?_HLS_msn=") {
        if (now - std.time(bereq.http.X-Arrival-Time, now) > 600ms && bereq.url !~ "^(/t/[^/?]+)?/long-hold/") {
            # Varnish itself was stalled, and later requests may have been coalesced with an old answer.
            return (error);
        }
        # The playlist may already be as old as is promised.
        call share_with_waiting_requests;
    }
    return (deliver);
}

sub vcl_backend_error {
    set beresp.http.Retry-After = "1";
    set beresp.http.Vaselka-Reason = "unconfirmed";
    set beresp.http.Cache-Control = "no-store";
    set beresp.http.Access-Control-Allow-Origin = "*";
    set beresp.body = "the edge behind this cache does not answer";
    set beresp.grace = 0s;
    call share_with_waiting_requests;
    return (deliver);
}

# An uncacheable error would send every coalesced request to the edge, to be held a second time and miss its 600 ms
# bound. Varnish compares an object's lifetime with the time at which a request arrived, so this one reaches the
# requests that already wait, and no later one.
sub share_with_waiting_requests {
    set beresp.ttl = 1ms;
    set beresp.keep = 1s;
}

sub vcl_deliver {
    if (req.http.X-Requested-URL && resp.status == 204) {
        set req.url = req.http.X-Requested-URL;
        set req.http.X-Cache-Key = resp.http.Vaselka-Cache-Key;
        unset req.http.X-Requested-URL;
        return (restart);
    }
    if (req.restarts == 1 && resp.status < 300 && req.url !~ "\.m3u8" && now - std.time(req.http.X-Arrival-Time, now) > 1s) {
        # The request has waited for its media, perhaps under another viewer's token. Its own may no longer be accepted.
        set req.http.X-Recheck-Time = now;
        set req.http.X-Arrival-Time = std.real(time=now);
        call request_authorization;
        return (restart);
    }
    # hls.js reads Age as a sign that it is behind, and asks for parts too far ahead.
    unset resp.http.Age;
}
