// Verifies the URLs of a router's --cdn-signing NAME=hmac:FILE, in nginx's JavaScript module. docs/guide/cdn.md has the configuration.

import crypto from "crypto";

/** Returns the path and query to forward, or "" if the signature is wrong or has expired. */
function verifyURL(request) {
  const match = /^\/signed\/(\d+)\.([0-9a-f]{64})((\/cdn\/private\/[^/?]+\/).*)$/.exec(request.variables.request_uri);
  if (!match || Number(match[1]) * 1000 <= Date.now()) return "";
  const sign = (text) => crypto.createHmac("sha256", request.variables.signing_key).update(text).digest("hex");
  // Signing both sides again keeps the time of the comparison from revealing the signature.
  return sign(sign(match[1] + match[4])) === sign(match[2]) ? match[3] : "";
}

export default { verifyURL };
