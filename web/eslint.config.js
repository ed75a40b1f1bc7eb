import js from "@eslint/js";
import globals from "globals";

export default [
  { ignores: ["assets/hls.js/", "examples/hls.js/"] },
  js.configs.recommended,
  { languageOptions: { globals: globals.browser } },
];
