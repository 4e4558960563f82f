// Small helpers. Text reaches the page only through `element`, `textContent` or the canvas, so it stays text.

const DATA = JSON.parse(document.getElementById("data").textContent);
const MINE = "mine";

const byId = (id) => document.getElementById(id);
const clamp = (value, low, high) => Math.min(Math.max(value, low), high);
const counted = (count, noun) => `${count.toLocaleString("en")} ${noun}${count === 1 ? "" : "s"}`;

function element(tag, properties = {}, ...children) {
  const made = Object.assign(document.createElement(tag), properties);
  made.append(...children);
  return made;
}

function badge(target, text, kind) {
  Object.assign(target, { textContent: text, className: `badge ${kind}` });
}

/** From base64, or from a list of numbers. */
function unpacked(packed, Kind) {
  if (Array.isArray(packed)) return Kind.from(packed);
  const text = atob(packed);
  const bytes = new Uint8Array(text.length);
  for (let i = 0; i < text.length; i++) bytes[i] = text.charCodeAt(i);
  return new Kind(bytes.buffer);
}

function lengthText(metres) {
  const units = [
    [1000, "km"],
    [1, "m"],
    [0.01, "cm"],
  ];
  const [size, unit] = units.find(([size]) => Math.abs(metres) >= size * 0.999) ?? [0.001, "mm"];
  return `${Number((metres / size).toPrecision(2))} ${unit}`;
}

/** Errors and error bars are all in one unit, so that they can be compared at a glance. */
const errorText = (metres) => `${metres.toFixed(!metres ? 0 : metres < 0.01 ? 4 : metres < 10 ? 3 : 1)} m`;

function durationText(seconds) {
  if (seconds < 9.95) return `${Number(seconds.toFixed(1))} s`;
  if (seconds < 100) return `${Math.round(seconds)} s`;
  return seconds < 6000
    ? `${Number((seconds / 60).toFixed(seconds < 600 ? 1 : 0))} min`
    : `${(seconds / 3600).toFixed(1)} h`;
}

function quantile(values, share) {
  const sorted = Float64Array.from(values).sort();
  return sorted[Math.min(Math.floor(share * sorted.length), sorted.length - 1)];
}

/** The greatest of 1, 2, 5, 10, 20... that is at most `value`. */
function roundedDown(value) {
  const power = 10 ** Math.floor(Math.log10(value));
  return power * ([5, 2].find((factor) => factor * power <= value) ?? 1);
}

function grouped(items, keyOf) {
  const groups = new Map();
  for (const item of items) {
    const key = keyOf(item);
    if (!groups.has(key)) groups.set(key, []);
    groups.get(key).push(item);
  }
  return groups;
}
