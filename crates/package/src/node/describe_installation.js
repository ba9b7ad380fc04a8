// Prints the fields of `Installation`, or nothing if this version is too old.

const { existsSync, realpathSync } = require("node:fs");

const BUILTIN_NAMES = ["acorn", "acorn-walk", "cjs-module-lexer", "minimatch", "undici"];

if (Number.parseInt(process.versions.node, 10) >= 18) {
  const configuration = JSON.stringify(process.config);
  const builtinPaths = configuration.includes("/usr/share/nodejs")
    ? BUILTIN_NAMES.map((name) => `/usr/share/nodejs/${name}`)
    : [];
  const installation = {
    executable: realpathSync(process.execPath),
    version: process.version,
    builtin_paths: builtinPaths.filter(existsSync),
  };
  console.log(JSON.stringify(installation));
}
