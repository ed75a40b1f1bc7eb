export { Publisher, type PublisherOptions } from "./publisher.js";
export type { State, Status } from "./status.js";
