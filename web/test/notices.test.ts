import assert from "node:assert/strict";
import { test } from "node:test";

import { describeStatus } from "../watch/notices.js";

test("a show is not called live while its host is later than the deadline", () => {
  const status = { state: "live", isReconnecting: false, errorMessage: "", latencySeconds: 10.2 } as const;
  assert.deepEqual(describeStatus({ ...status, sourceDelaySeconds: 0.3 }), { label: "Live" });
  assert.match(describeStatus({ ...status, sourceDelaySeconds: 8 }).notice!, /host's connection.* 10 s behind/);
});
