// Builds the files in built/, which are committed so that `go build` needs no Node.js.
//
//   node build.js            rebuilds them
//   node build.js check      fails if their sources have changed since
//   node build.js package    also copies each module to {name}/dist, for `npm pack`

import { cpSync, readdirSync, readFileSync, writeFileSync } from "node:fs";

import { buildSync } from "esbuild";

/** A module is built from {name}/index.ts, and a page from {name}/{name}.html, .css and .ts. */
const moduleNames = ["player", "publisher"];
const pageNames = ["watch", "host", "self-test"];

/** @param {string} directory */
function listSources(directory) {
  return readdirSync(directory, { recursive: true }).map((name) => `${directory}/${name}`).filter((path) => /\.[jt]s$/.test(path) && !path.includes("/dist/"));
}

/**
 * Returns the words in camel case of the files.
 * @param {string[]} paths
 */
function listNames(paths) {
  return new Set(paths.flatMap((path) => readFileSync(path, "utf8").match(/\b[a-z]+[A-Z]\w*/g) ?? []));
}

/** These files are behind no public interface, and use only the browser APIs that TypeScript declares. */
const internalFileNames = [
  "access-monitor", "activity", "boxes", "element-controller", "fetch-driver", "frame-fetch", "media-buffer", "reporter", "rotator", "socket-pool", "source-playback", "source-writer",
  "replay/selection", "replay/source-replay",
];
const internalPathPattern = new RegExp(`^player/(core/|(${internalFileNames.join("|")})\\.ts)`);
const sharedNames = listNames([
  ...[...moduleNames, ...pageNames, "assets"].flatMap(listSources).filter((path) => !internalPathPattern.test(path)),
  ...listSources("node_modules/typescript/lib").filter((path) => /\/lib\.[^/]*\.d\.ts$/.test(path)),
]);
/** The properties that only internal files name get short names, which saves the watch page over 1 kB. */
const internalNames = [...listNames(listSources("player").filter((path) => internalPathPattern.test(path)))].filter((name) => !sharedNames.has(name));
const privateNames = new RegExp(`^(${internalNames.join("|")})$`);

/**
 * @param {string} entryPoint
 * @param {Record<string, string>} define
 */
function bundleSource(entryPoint, define = { socketFrameScript: JSON.stringify(socketFrameScript) }) {
  return buildSync({
    entryPoints: [entryPoint], bundle: true, minify: true, mangleProps: privateNames, mangleQuoted: true, format: "esm", target: "es2022", write: false, define,
  }).outputFiles[0].text;
}

/** The player holds it as a string. The pages' content security policy has its hash. */
const socketFrameScript = bundleSource("player/socket-frame.ts", {});

/**
 * A page holds its script and its style, so that a first visit needs one request.
 * @param {string} name
 */
function renderPage(name) {
  const path = `${name}/${name}`;
  // Only these two characters need an escape in a data URL within an attribute, and the rest compresses like the page's other markup.
  const icon = readFileSync("assets/icon.svg", "utf8").trim().replaceAll('"', "'").replaceAll("#", "%23");
  /** @type {Record<string, string>} */
  const values = {
    icon, style: bundleSource(`${path}.css`), script: bundleSource(`${path}.ts`),
  };
  // A line break between two tags can be a visible space, except on the watch page, whose elements are all blocks or flex or grid items.
  const markup = readFileSync(`${path}.html`, "utf8").replace(/^ +/gm, "");
  return (name === "watch" ? markup.replaceAll(">\n<", "><") : markup).replace(/{{(\w+)}}/g, (_, key) => values[key]);
}

const command = process.argv[2];
const files = [
  ...moduleNames.map((name) => [`built/${name}.js`, bundleSource(`${name}/index.ts`)]),
  ["built/socket-frame.js", socketFrameScript],
  // The watch page imports these on demand.
  ["built/timeline.js", bundleSource("watch/timeline.ts")],
  ["built/captions.js", bundleSource("watch/captions.ts")],
  ...pageNames.map((name) => [`built/${name}.html`, renderPage(name)]),
];
for (const [path, text] of files) {
  if (!command) {
    writeFileSync(path, text);
  } else if (readFileSync(path, "utf8") !== text) {
    console.error(`web/${path} is older than its sources: run \`npm run build\` in web/, and commit the result`);
    process.exit(1);
  }
}
if (command === "package") for (const name of moduleNames) cpSync(`built/${name}.js`, `${name}/dist/${name}.js`);
