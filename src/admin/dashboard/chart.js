// Line charts of the last minutes, with a value axis that fits the data.
"use strict";

const HISTORY_SECONDS = 300;
const CHART_MARGIN = { left: 64, right: 16, top: 8, bottom: 20 };
const MAX_GAP_SECONDS = 5;

function createSvgElement(tag, attributes, text = "") {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  Object.entries(attributes).forEach(([name, value]) => element.setAttribute(name, value));
  element.textContent = text;
  return element;
}

// Returns a round step that divides `maximum` into at most four.
function chooseStep(maximum, isBinary) {
  const power = isBinary ? 2 ** Math.floor(Math.log2(maximum / 4)) : 10 ** Math.floor(Math.log10(maximum / 4));
  return (isBinary ? [1, 2] : [1, 2, 5, 10]).map((factor) => factor * power).find((step) => 4 * step >= maximum);
}

// `series` maps a key of `samples` to a color class. With `omitsZero`, 0 means "no value".
// `limit` is drawn if it lies within the axis.
function drawChart(svg, samples, now, { series, format, minimum, isBinary, omitsZero, limit }) {
  const { width, height } = svg.getBoundingClientRect();
  const highest = Math.max(minimum, ...samples.flatMap((sample) => Object.keys(series).map((key) => sample[key])));
  const step = chooseStep(highest, isBinary);
  const stepCount = Math.ceil(highest / step);
  const [left, right] = [CHART_MARGIN.left, width - CHART_MARGIN.right];
  const bottom = height - CHART_MARGIN.bottom;
  const getX = (time) => right - (right - left) * (now - time) / HISTORY_SECONDS;
  const getY = (value) => bottom - (bottom - CHART_MARGIN.top) * value / (step * stepCount);
  const createLine = (value, className) =>
    createSvgElement("line", { class: className, x1: left, x2: right, y1: getY(value), y2: getY(value) });
  const elements = [];
  for (let index = 0; index <= stepCount; ++index) {
    elements.push(createLine(index * step, "grid"),
                  createSvgElement("text", { class: "value", x: left - 6, y: getY(index * step) + 4 }, format(index * step)));
  }
  for (let age = 0; age <= HISTORY_SECONDS; age += 60) {
    elements.push(createSvgElement("text", { class: "time", x: getX(now - age), y: height - 4 },
                                   age === 0 ? "now" : `\u2212${age / 60} min`));
  }
  if (limit <= step * stepCount) {
    elements.push(createLine(limit, "limit"));
  }
  for (const [key, color] of Object.entries(series)) {
    const points = samples.filter((sample) => now - sample.time <= HISTORY_SECONDS && (!omitsZero || sample[key] > 0));
    const path = points.map((sample, index) => {
      const isConnected = index > 0 && sample.time - points[index - 1].time <= MAX_GAP_SECONDS;
      return `${isConnected ? "L" : "M"}${getX(sample.time).toFixed(1)},${getY(sample[key]).toFixed(1)}h0`;
    });
    elements.push(createSvgElement("path", { class: color, d: path.join("") }));
  }
  svg.replaceChildren(...elements);
}
