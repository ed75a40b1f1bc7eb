/**
 * - `idle`: `start` has not been called.
 * - `connecting`, `reconnecting`: the channel has not received media yet, or is not known to receive it still. The publisher
 *   keeps trying.
 * - `live`: a report of the last 5 s says that the cluster is committing the media.
 * - `ending`: `stop` has stopped the media, and repeats its request until the cluster confirms the end of the broadcast.
 * - `ended`: the broadcast is over, or `stop` has kept it. `errorReason` is `ended` if someone else ended it, and
 *   `timed_out` if the one that `start` named had reached its idle timeout.
 * - `refused`: the cluster does not accept the key or the media, another host is live, or an end was not confirmed. The
 *   publisher has stopped.
 */
export type State = "idle" | "connecting" | "live" | "reconnecting" | "ending" | "ended" | "refused";

/** The optional fields, except broadcastID, are undefined unless the state is `live`. */
export interface Status {
  state: State;
  /** The state is `reconnecting` only for lack of a recent report, so viewers may or may not see the host. */
  isUnconfirmed: boolean;
  /** The state is `reconnecting` because the show's backup stream is on the air. This stream takes over if that fails. */
  isStandby: boolean;
  /** Names the broadcast for a later `start`, from its first commit until the publisher stops. */
  broadcastID?: string;
  /** The age of the newest picture that has reached the cluster. */
  delaySeconds?: number;
  /** The uplink delays the video so much that viewers miss the deadline of a deal. */
  isLate: boolean;
  /** This and canDeliver are also undefined while no router answers. */
  viewerCount?: number;
  /** It is false if no edge that the router monitors can serve the channel. */
  canDeliver?: boolean;
  /** The state is `live`, but no router has told for 8 s whether an edge can serve the channel. */
  isDeliveryUnknown: boolean;
  /** A router has answered within 5 s, so the uplink works, and a failure is probably the cluster's. */
  isServiceReachable: boolean;
  /** The cluster's code for the most recent failure, such as `unauthorized` or `busy`, or "". */
  errorReason: string;
  errorMessage: string;
}

/** An attempt that fails for another reason may succeed later, or at another node. */
const finalReasons = ["unauthorized", "unknown_channel", "channel_suspended", "invalid_input", "busy", "ended"];

/** An ingest node's refusal, whose text has the form "reason: message". */
export class Refusal extends Error {
  readonly reason: string;
  readonly isFinal: boolean;

  constructor(text: string) {
    const [, reason = "unavailable", message = text] = /^(\w+): (.*)/.exec(text) ?? [];
    super(message);
    this.reason = reason;
    this.isFinal = finalReasons.includes(reason);
  }
}
