// Fails if the page uses anything that the oldest browsers in docs/reference/phones.md lack, going by MDN's tables.
//
// TypeScript tells which interface each name in a script belongs to. A name that is followed by `?.` counts as
// guarded, and so does all inside `@supports`. ESLint checks the syntax.

import { readFileSync, readdirSync } from "node:fs";
import { createRequire } from "node:module";
import { join, relative } from "node:path";
import { fileURLToPath } from "node:url";

import * as css from "css-tree";
import ts from "typescript";

/** @import {Identifier} from "@mdn/browser-compat-data" */
/** @typedef {{feature: string, line: number}} Use A feature is a path in MDN's tables. */

/** @type {Identifier} */
const TABLES = createRequire(import.meta.url)("@mdn/browser-compat-data");
const PAGE = fileURLToPath(new URL("..", import.meta.url));
const PROMISE = /It needs Chrome ([\d.]+), Firefox ([\d.]+) or iOS (\d+\.\d+)/;
const [, chrome, firefox, ios] =
  PROMISE.exec(readFileSync(join(PAGE, "../../../docs/reference/phones.md"), "utf8")) ?? [];
const OLDEST = /** @type {const} */ ([
  ["chrome_android", chrome],
  ["firefox_android", firefox],
  ["safari_ios", ios],
]);

/** Where one of these is missing, the page does without it. Each entry covers its parts too. */
const OPTIONAL = [
  "api.CanvasRenderingContext2D.imageSmoothingQuality",
  "api.HTMLVideoElement.playsInline",
  "api.Notification.tag",
  "api.NotificationEvent",
  "api.UserActivation",
  "css.properties.cursor",
  "css.properties.font-family",
  "css.properties.resize",
  "css.properties.scrollbar-width",
  "css.properties.user-select",
  "javascript.builtins.Intl.Segmenter",
];

/** @param {string} feature */
function find(feature) {
  return feature.split(".").reduce((/** @type {Identifier | undefined} */ table, key) => table?.[key], TABLES);
}

/** @param {string} feature */
function lackedBy(feature) {
  const support = find(feature)?.__compat?.support;
  if (!support || OPTIONAL.some((name) => `${feature}.`.startsWith(`${name}.`))) return [];
  const isAtMost = (/** @type {string} */ version, /** @type {string} */ oldest) =>
    version.replace("≤", "").localeCompare(oldest, "en", { numeric: true }) <= 0;
  const has = (/** @type {(typeof OLDEST)[number]} */ [browser, oldest]) =>
    [support[browser] ?? []]
      .flat()
      .filter((it) => !it.flags && !it.prefix && !it.alternative_name)
      .filter((it) => !it.version_removed || !isAtMost(it.version_removed, oldest))
      .some((it) => it.version_added && isAtMost(it.version_added, oldest));
  return OLDEST.filter((each) => !has(each)).map((each) => each.join(" "));
}

/**
 * The path of the first table under `within` that has this name. Functions are filed by their kind of value.
 * @param {string} within
 * @param {string} name
 * @returns {string | undefined}
 */
function search(within, name) {
  const keys = Object.keys(find(within) ?? {}).filter((key) => key !== "__compat");
  return keys.includes(name) ? `${within}.${name}` : keys.map((key) => search(`${within}.${key}`, name)).find(Boolean);
}

/** @param {string} text */
function usesInStyle(text) {
  /** @type {Use[]} */
  const uses = [];
  css.walk(css.parse(text, { positions: true, parseCustomProperty: true }), function (node) {
    if (node.type === "Atrule" && node.name === "supports") return css.walk.skip;
    const use = (feature = "") => uses.push({ feature, line: node.loc?.start.line ?? 0 });
    if (node.type === "Declaration") use(`css.properties.${node.property}`);
    if (node.type === "Identifier") use(`css.properties.${this.declaration?.property}.${node.name}`);
    if (node.type === "Function") use(search("css.types", node.name));
    if (node.type === "Dimension") use(`css.types.length.${node.unit}`);
    if (node.type === "PseudoClassSelector" || node.type === "PseudoElementSelector") use(`css.selectors.${node.name}`);
    if (node.type === "Atrule") use(`css.at-rules.${node.name}`);
    if (node.type === "Feature") use(`css.at-rules.media.${node.name}`);
    // The parser leaves a nested rule raw, unless it begins with "&".
    const isBlock = node.type === "Rule" || node.type === "Atrule" || (node.type === "Raw" && node.value.includes("{"));
    if (isBlock && this.rule) use("css.selectors.nesting");
  });
  return uses;
}

/**
 * @param {ts.Program} program
 * @param {ts.SourceFile} file
 */
function usesInScript(program, file) {
  const checker = program.getTypeChecker();
  /** @type {(type: ts.Type) => string[]} Its own name, and those of all that it extends. */
  const lineage = (type) => {
    const target = /** @type {ts.TypeReference} */ (type).target ?? type;
    const bases = type.isUnionOrIntersection() ? type.types : (target.getBaseTypes() ?? []);
    return [type.symbol?.name.replace(/^Readonly|Constructor$/, ""), ...bases.flatMap(lineage)];
  };
  /** @param {ts.Node} node */
  const features = (node) => {
    if (!ts.isIdentifier(node)) return [];
    const { parent, text } = node;
    const isMember = ts.isPropertyAccessExpression(parent) && parent.name === node;
    const user = /** @type {ts.CallExpression} */ (isMember ? parent.parent : parent);
    if (user.questionDotToken && user.expression === (isMember ? parent : node)) return [];
    const owner = isMember
      ? checker.getTypeAtLocation(parent.expression)
      : ts.isPropertyAssignment(parent) && parent.name === node
        ? checker.getContextualType(parent.parent)
        : ts.isBindingElement(parent) && checker.getTypeAtLocation(parent.parent);
    const symbol = owner ? owner.getNonNullableType().getProperty(text) : checker.getSymbolAtLocation(node);
    const declared = symbol?.declarations?.find((it) => program.isSourceFileDefaultLibrary(it.getSourceFile()));
    if (!declared) return [];
    const owners = [
      /** @type {ts.InterfaceDeclaration} */ (declared.parent).name?.text.replace(/^Readonly|Constructor$/, ""),
      ...(owner ? lineage(checker.getApparentType(owner.getNonNullableType())) : ["Window"]),
      isMember && parent.expression.getText(),
    ];
    const paths = owners.flatMap((name) => [`${name}.${text}`, `${name}.${text}_static`]).concat(owner ? [] : text);
    const roots = ["api", "javascript.builtins", "javascript.builtins.Intl", "webassembly.api"];
    return paths.flatMap((path) => roots.map((root) => `${root}.${path}`)).filter(find);
  };
  /** @type {Use[]} */
  const uses = [];
  const visit = (/** @type {ts.Node} */ node) => {
    const [feature] = features(node);
    if (feature) uses.push({ feature, line: file.getLineAndCharacterOfPosition(node.getStart()).line + 1 });
    ts.forEachChild(node, visit);
  };
  visit(file);
  return uses;
}

/** @param {string} folder It has a tsconfig.json. */
function scripts(folder) {
  const host = { ...ts.sys, onUnRecoverableConfigFileDiagnostic() {} };
  const config = ts.getParsedCommandLineOfConfigFile(join(PAGE, folder, "tsconfig.json"), {}, host);
  const names = config?.fileNames.filter((name) => name.startsWith(join(PAGE, "web")) && name.endsWith(".js")) ?? [];
  const program = ts.createProgram(names, config?.options ?? {});
  const files = program.getSourceFiles().filter((file) => names.includes(file.fileName));
  return files.map((file) => ({ path: file.fileName, uses: usesInScript(program, file) }));
}

const styles = readdirSync(join(PAGE, "web"), { recursive: true, encoding: "utf8" })
  .filter((name) => name.endsWith(".css") && !name.startsWith("phone/bundles"))
  .map((name) => join(PAGE, "web", name))
  .map((path) => ({ path, uses: usesInStyle(readFileSync(path, "utf8")) }));

for (const { path, uses } of [...styles, ...scripts("."), ...scripts("web/phone/worker")]) {
  for (const { feature, line } of uses.filter((use) => lackedBy(use.feature).length)) {
    console.error(`${relative(PAGE, path)}:${line}: ${feature} is missing from ${lackedBy(feature).join(", ")}`);
    process.exitCode = 1;
  }
}
