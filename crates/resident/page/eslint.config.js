// Its paths start at crates/, from which `npm run lint` runs it.

import js from "@eslint/js";
import globals from "globals";

const MARKUP = ["innerHTML", "outerHTML", "insertAdjacentHTML"];

export default [
  { ignores: ["resident/page/web/phone/{built,bundles}"] },
  js.configs.recommended,
  { rules: { eqeqeq: "error", "prefer-const": ["error", { destructuring: "all" }], "no-eval": "error" } },
  {
    files: ["resident/page/web/**", "operator/draw/src/**"],
    // The latest syntax that iOS 16.4 has in full.
    languageOptions: { globals: globals.browser, ecmaVersion: 2023 },
    rules: { "no-restricted-properties": ["error", ...MARKUP.map((property) => ({ property }))] },
  },
  { files: ["resident/page/bundle.js", "resident/page/browser/**", "resident/page/phones/**"], languageOptions: { globals: { ...globals.node, ...globals.browser } } },
];
