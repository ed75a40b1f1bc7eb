// Builds the files in built/, which are committed so that `go build` needs no Node.js.
//
//   node build.js            rebuilds them
//   node build.js check      fails if their sources have changed since
//   node build.js package    copies the player to player/dist, for `npm pack`

import { execFileSync } from "node:child_process";
import { createHash } from "node:crypto";
import { cpSync, mkdirSync, readdirSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { brotliCompressSync, brotliDecompressSync } from "node:zlib";

import { buildSync } from "esbuild";

const corePackage = "./player/core";

/** @param {string[]} parameters */
function runGo(...parameters) {
  return execFileSync("go", parameters, { encoding: "utf8", env: { ...process.env, GOOS: "wasip1", GOARCH: "wasm" } });
}

/** The name holds a digest of the sources, and not of the output, which differs between releases of Go. */
function computeCoreName() {
  const template = "{{if not .Standard}}{{range .GoFiles}}{{$.Dir}}/{{.}}\n{{end}}{{end}}";
  const hash = createHash("sha256");
  for (const path of runGo("list", "-deps", "-f", template, corePackage).trim().split(/\n+/).sort()) hash.update(readFileSync(path));
  return `core-${hash.digest("hex").slice(0, 16)}.wasm`;
}

function compileCore() {
  const path = "player/dist/core.wasm";
  runGo("build", "-buildmode=c-shared", "-trimpath", "-buildvcs=false", "-ldflags=-s -w", "-o", path, corePackage);
  return brotliCompressSync(readFileSync(path));
}

/** @param {string} entryPoint */
function bundleSource(entryPoint) {
  const define = { corePath: JSON.stringify(`/player/${coreName}`) };
  return buildSync({ entryPoints: [entryPoint], bundle: true, minify: true, format: "esm", target: "es2022", define, write: false }).outputFiles[0].text;
}

/** The page holds its script and its style, so that a first visit gets them in its first round trip. */
function renderPage() {
  /** @type {Record<string, string>} */
  const values = {
    icon: encodeURIComponent(readFileSync("assets/icon.svg", "utf8")), style: bundleSource("watch/watch.css"), script: bundleSource("watch/watch.ts"),
  };
  return readFileSync("watch/watch.html", "utf8").replace(/{{(\w+)}}/g, (_, name) => values[name]);
}

const coreName = computeCoreName();
const texts = Object.entries({ "built/player.js": bundleSource("player/index.ts"), "built/watch.html": renderPage() });
mkdirSync("built", { recursive: true });
const isCoreCurrent = readdirSync("built").includes(`${coreName}.br`);
const command = process.argv[2];
if (command && !(isCoreCurrent && texts.every(([path, text]) => readFileSync(path, "utf8") === text))) {
  console.error("web/built is older than its sources: run `npm run build` in web/, and commit the result");
  process.exit(1);
}
if (!isCoreCurrent) {
  const core = compileCore();
  for (const name of readdirSync("built")) rmSync(`built/${name}`);
  writeFileSync(`built/${coreName}.br`, core);
}
for (const [path, text] of texts) writeFileSync(path, text);
if (command === "package") {
  cpSync("built/player.js", "player/dist/player.js");
  writeFileSync("player/dist/core.wasm", brotliDecompressSync(readFileSync(`built/${coreName}.br`)));
}
