// Builds elements and formats numbers. A string always becomes a text node.

const getElement = (id) => document.getElementById(id);

function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

function createBar(fraction, className) {
  const fill = createElement("span", className);
  fill.style.width = `${100 * Math.min(fraction || 0, 1)}%`;
  return createElement("span", "bar", fill);
}

// A header that starts with ">" marks a right-aligned column.
function fillTable(id, headers, rows, emptyText = "None") {
  const getClass = (index) => (headers[index].startsWith(">") ? "number" : "");
  const createRow = (tag, cells) =>
    createElement("tr", "", ...cells.map((cell, index) => createElement(tag, getClass(index), cell)));
  const titles = headers.map((header) => header.replace(">", ""));
  getElement(id).replaceChildren(
    ...(rows.length > 0 && titles.some(Boolean) ? [createRow("th", titles)] : []),
    ...(rows.length > 0 ? rows : [[emptyText]]).map((cells) => createRow("td", cells)),
  );
}

const formatCount = (count) => Math.round(count).toLocaleString("en-US");
const formatNumber = (value) => value.toLocaleString("en-US", { maximumSignificantDigits: 3 });
const formatTime = (unixTimeMs) => new Date(unixTimeMs).toLocaleTimeString("en-GB");

function formatDuration(durationMs) {
  if (durationMs === undefined) return "–";
  const units = [[86400e3, "d"], [3600e3, "h"], [60e3, "min"], [1e3, "s"]];
  const [size, unit] = units.find(([size]) => durationMs >= size) ?? [1, "ms"];
  return `${(durationMs / size).toLocaleString("en-US", { maximumSignificantDigits: 2 })} ${unit}`;
}

function formatBytes(byteCount) {
  const exponent = Math.min(Math.floor(Math.log2(Math.max(byteCount, 1)) / 10), 4);
  return `${formatNumber(byteCount / 1024 ** exponent)} ${["B", "KiB", "MiB", "GiB", "TiB"][exponent]}`;
}
