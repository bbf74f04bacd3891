import { createBox, createCard, createElement, createMuted, updateChildren } from "./dom.js";
import { formatClock } from "./format.js";
import type { Sample } from "./reports.js";

const height = 190;
const margin = { top: 10, right: 14, bottom: 24, left: 62 };
const minWindowMs = 60_000;
const gridLineCount = 4;
/** Samples that are further apart, as around a pause of the server, are not joined. */
const maxSampleDistanceMs = 2500;

export interface Series {
  name: string;
  /** null leaves a gap. */
  getValue: (sample: Sample) => number | null;
}

export interface PlotOptions {
  title: string;
  series: Series[];
  format: (value: number) => string;
  /** The least top of the axis, so that noise does not fill the plot. */
  minTop: number;
}

function createShape(tag: string, attributes: Record<string, string | number>, text = ""): SVGElement {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) shape.setAttribute(name, String(value));
  shape.textContent = text;
  return shape;
}

/** Returns the least of 1, 2, 2.5 and 5 times a power of ten that is at least value. */
function roundUpStep(value: number): number {
  const magnitude = 10 ** Math.floor(Math.log10(value));
  return magnitude * ([1, 2, 2.5, 5].find((factor) => factor * magnitude >= value) ?? 10);
}

/** Returns a card with a line plot. Its legend shows the sample under the pointer, or the newest. */
export function createPlot({ title, series, format, minTop }: PlotOptions) {
  const svg = createShape("svg", {
    class: "plot",
    height,
    role: "img",
    "aria-label": title,
  });
  const legend = createBox("legend");
  let samples: Sample[] = [];
  let pointerX: number | undefined;

  function drawPlot(): void {
    const right = svg.clientWidth - margin.right;
    const bottom = height - margin.bottom;
    const endTime = samples.at(-1)?.time ?? Date.now();
    const windowMs = Math.max(minWindowMs, endTime - (samples[0]?.time ?? endTime));
    const values = samples.flatMap((sample) => series.map(({ getValue }) => getValue(sample) ?? 0));
    const step = roundUpStep(Math.max(minTop, ...values) / gridLineCount);
    const getX = (time: number) => right - ((endTime - time) / windowMs) * (right - margin.left);
    const getY = (value: number) => bottom - (value / (step * gridLineCount)) * (bottom - margin.top);

    svg.replaceChildren();
    for (let index = 0; index <= gridLineCount; index++) {
      const y = getY(index * step);
      svg.append(
        createShape("line", { x1: margin.left, x2: right, y1: y, y2: y }),
        createShape("text", { x: margin.left - 8, y: y + 4, "text-anchor": "end" }, format(index * step)),
      );
    }
    ["start", "middle", "end"].forEach((anchor, index) => {
      const time = endTime - windowMs * (1 - index / 2);
      svg.append(createShape("text", { x: getX(time), y: height - 6, "text-anchor": anchor }, formatClock(time)));
    });
    series.forEach(({ getValue }, index) => {
      let isAfterGap = true;
      const commands = samples.map((sample, sampleIndex) => {
        const value = getValue(sample);
        isAfterGap ||= sample.time - (samples[sampleIndex - 1]?.time ?? 0) > maxSampleDistanceMs;
        // "h0" draws a dot for a sample between two gaps.
        const command = value === null ? "" : `${isAfterGap ? "M" : "L"}${getX(sample.time)} ${getY(value)}h0`;
        isAfterGap = value === null;
        return command;
      });
      svg.append(createShape("path", { class: `series-${index}`, d: commands.join("") }));
    });

    const pointed = samples.find((sample) => getX(sample.time) >= (pointerX ?? Infinity));
    if (pointed) {
      const x = getX(pointed.time);
      svg.append(
        createShape("line", {
          class: "pointer",
          x1: x,
          x2: x,
          y1: margin.top,
          y2: bottom,
        }),
      );
    }
    const shown = pointed ?? samples.at(-1);
    const entries = series.map(({ name, getValue }, index) => {
      const value = shown ? getValue(shown) : null;
      const text = createElement("b", {}, value === null ? "–" : format(value));
      return createElement("span", { className: `series-${index}` }, createMuted(`${name} `), text);
    });
    updateChildren(legend, pointed ? formatClock(pointed.time) : "", ...entries);
  }

  svg.onpointermove = svg.onpointerleave = (event) => {
    pointerX = event.type === "pointerleave" ? undefined : event.clientX - svg.getBoundingClientRect().left;
    drawPlot();
  };
  return {
    element: createCard(title, legend, svg),
    setSamples(newest: Sample[]): void {
      samples = newest;
      drawPlot();
    },
  };
}
