// Turns CEA-608 byte pairs into the text of the channel CC1.

/*! Includes @svta/cml-608 of the Streaming Video Technology Alliance, under the Apache License 2.0: https://www.apache.org/licenses/LICENSE-2.0 */
import { Cta608Parser, type CaptionScreen } from "@svta/cml-608";

/** The first byte of CC1's commands, without its parity bit, and their second bytes (CEA-608 table 52). */
const commandPrefix = 0x14;
const [resumeLoading, rollUpTwoRows, carriageReturn] = [0x20, 0x25, 0x2d];
const captionModeCommands = [resumeLoading, rollUpTwoRows, 0x26, 0x27, 0x29];
const textModeCommands = [0x2a, 0x2b];

export class CaptionDecoder {
  #text = "";
  #parser = new Cta608Parser(1, { newCue: (_start: number, _end: number, screen: CaptionScreen) => (this.#text = screen.getDisplayText()) }, null);
  /** Characters are dropped in the text service T1, and before the first command, because they are the rest of a caption. */
  #mode: "unknown" | "captions" | "text" = "unknown";

  /** Returns the text on the screen after the pairs. */
  decodePairs(bytes: number[]): string {
    for (let index = 0; index < bytes.length; index += 2) {
      const [first, second] = [bytes[index] & 0x7f, bytes[index + 1] & 0x7f];
      if (first === commandPrefix && second >> 4 === 2) this.#followCommand(second);
      if (this.#mode === "captions") this.#parser.addData(0, [first, second]);
    }
    // The parser reports a screen only when its cue ends, and never an empty one.
    this.#text = "";
    this.#parser.cueSplitAtTime(0);
    return this.#text;
  }

  #followCommand(command: number): void {
    if (textModeCommands.includes(command)) {
      this.#mode = "text";
    } else if (captionModeCommands.includes(command)) {
      this.#mode = "captions";
    } else if (this.#mode === "unknown") {
      // An encoder need not repeat its style, and only the roll-up style has carriage returns.
      this.#parser.addData(0, [commandPrefix, command === carriageReturn ? rollUpTwoRows : resumeLoading]);
      this.#mode = "captions";
    }
  }
}
