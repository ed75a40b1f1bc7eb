export type { Cue } from "./cues.js";
export { Player, type PlayerOptions } from "./player.js";
export type { State, Status } from "./status.js";
