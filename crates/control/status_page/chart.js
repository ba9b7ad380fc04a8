// Line charts with one point for each second.

const CHART = { height: 190, left: 56, right: 8, top: 8, bottom: 20 };
const TIME_TICK_INTERVAL_S = 30;

function createShape(tag, attributes, ...children) {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) shape.setAttribute(name, value);
  shape.append(...children);
  return shape;
}

function createLinearAxis(values) {
  const minStep = Math.max(4, ...values) / 4;
  const power = 10 ** Math.floor(Math.log10(minStep));
  const step = [1, 2, 3, 5, 10].map((factor) => factor * power).find((step) => step >= minStep);
  const ticks = [0, 1, 2, 3, 4].map((index) => index * step);
  return { ticks, getFraction: (value) => value / (4 * step), formatValue: formatCount };
}

// Logarithmic, because a burst's latency can be a thousand times a warm request's.
function createDurationAxis(values) {
  const low = Math.floor(Math.log10(Math.max(Math.min(1, ...values), 0.01)));
  const high = Math.ceil(Math.log10(Math.max(10, ...values)));
  const ticks = Array.from({ length: high - low + 1 }, (_, index) => 10 ** (low + index));
  const getFraction = (value) => Math.max(Math.log10(value) - low, 0) / (high - low);
  return { ticks, getFraction, formatValue: formatDuration };
}

// Each series is [name, class name, a function from a second to its value or undefined].
function drawChart(id, seconds, allSeries, createAxis) {
  const container = getElement(id);
  const [right, bottom] = [container.clientWidth - CHART.right, CHART.height - CHART.bottom];
  const allValues = allSeries.map(([, , getValue]) => seconds.map(getValue));
  const axis = createAxis(allValues.flat().filter((value) => value !== undefined));
  const getX = (index) => CHART.left + ((right - CHART.left) * index) / (seconds.length - 1);
  const getY = (value) => bottom - (bottom - CHART.top) * axis.getFraction(value);

  const chart = createShape("svg", { width: "100%", height: CHART.height, role: "img" });
  chart.ariaLabel = allSeries.map(([name]) => name).join(", ");
  for (const tick of axis.ticks) {
    const y = getY(tick);
    chart.append(
      createShape("line", { x1: CHART.left, x2: right, y1: y, y2: y }),
      createShape("text", { x: CHART.left - 6, y: y + 4, "text-anchor": "end" }, axis.formatValue(tick)),
    );
  }
  seconds.forEach((second, index) => {
    if (second.unix_time_s % TIME_TICK_INTERVAL_S !== 0 || getX(index) > right - 24) return;
    const position = { x: getX(index), y: CHART.height - 4, "text-anchor": "middle" };
    chart.append(createShape("text", position, formatTime(second.unix_time_s * 1000)));
  });
  const legend = createElement("div", "legend");
  allSeries.forEach(([name, className], seriesIndex) => {
    const values = allValues[seriesIndex];
    // "h0" with a round cap shows a point that has no neighbor.
    const commands = values.map((value, index) => {
      if (value === undefined) return "";
      const point = `${getX(index)} ${getY(value)}`;
      return values[index - 1] === undefined ? `M${point}h0` : `L${point}`;
    });
    chart.prepend(createShape("path", { d: commands.join(""), class: className }));
    const latestText = values.at(-1) === undefined ? "–" : axis.formatValue(values.at(-1));
    legend.append(createElement("span", "", createElement("i", className), `${name} ${latestText}`));
  });
  container.replaceChildren(chart, legend);
}
