// Line plots over time, as SVG.

import { createCard, createElement, formatCount } from "./elements.js";

const width = 570, height = 190, left = 48, right = 14, top = 8, bottom = 22;
const gridLineCount = 4;
const windowChoicesSeconds = [60, 120, 300, 600];

function createShape(tag, attributes, text = "") {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) shape.setAttribute(name, value);
  shape.textContent = text;
  return shape;
}

// chooseStep returns the least of 1, 2 or 5 times a power of ten with which the grid covers maximum.
function chooseStep(maximum) {
  const least = Math.max(maximum / gridLineCount, 1);
  const power = 10 ** Math.floor(Math.log10(least));
  return power * [1, 2, 5, 10].find((factor) => factor * power >= least);
}

// createPlot takes series of the form {label, className, values}. The last value is the present, and null is unknown.
// gaps is true for each interval of which some gateway has no record.
export function createPlot(title, intervalSeconds, gaps, series) {
  const valueCount = series[0].values.length;
  const windowSeconds = windowChoicesSeconds.find((seconds) => seconds >= valueCount * intervalSeconds) ?? valueCount * intervalSeconds;
  const step = chooseStep(Math.max(0, ...series.flatMap(({ values }) => values)));
  const computeX = (ageSeconds) => width - right - ((width - left - right) * ageSeconds) / windowSeconds;
  const computeY = (value) => height - bottom - ((height - top - bottom) * value) / (step * gridLineCount);

  const plot = createShape("svg", { class: "plot", viewBox: `0 0 ${width} ${height}`, role: "img", "aria-label": title });
  const intervalWidth = computeX(0) - computeX(intervalSeconds);
  const gapCommands = gaps.map((isGap, index) => (isGap ? `M${computeX((valueCount - 1 - index) * intervalSeconds)},${top}h${-intervalWidth}V${height - bottom}h${intervalWidth}z` : ""));
  plot.append(createShape("path", { class: "gap", d: gapCommands.join("") }));
  for (let index = 0; index <= gridLineCount; index++) {
    const y = computeY(index * step), ageSeconds = (windowSeconds * index) / gridLineCount;
    plot.append(
      createShape("line", { x1: left, x2: width - right, y1: y, y2: y }),
      createShape("text", { x: left - 8, y: y + 4, "text-anchor": "end" }, formatCount(index * step)),
      createShape("text", { x: computeX(ageSeconds), y: height - 4, "text-anchor": "middle" }, index ? `−${ageSeconds} s` : "now"));
  }
  for (const { className, values } of series) {
    const commands = values.map((value, index) => {
      if (value === null) return "";
      const point = `${computeX((valueCount - 1 - index) * intervalSeconds)},${computeY(value)}`;
      return (values[index - 1] ?? null) === null ? `M${point}h0` : `L${point}`;
    });
    plot.append(createShape("path", { class: className.replace(".", " "), d: commands.join("") }));
  }
  const legend = series.map(({ label, className }) => createElement(`span.${className}`, label));
  return createCard(title, createElement("div.legend", legend, gaps.includes(true) && createElement("span.gap", "gateway missing")), plot);
}
