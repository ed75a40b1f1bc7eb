/** Returns h:mm:ss, or m:ss below an hour. */
export function formatSeconds(seconds: number): string {
  const fields = [seconds / 3600, (seconds / 60) % 60, seconds % 60].map((value) => String(Math.floor(value)).padStart(2, "0"));
  return fields.join(":").replace(/^(00:)?0?/, "");
}
