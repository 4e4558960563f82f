// What colours mean. A colouring sorts marks into a few shades, so that each shade is drawn in one go.

const INK = {
  paper: "#0d1117",
  rock: "#1b222d",
  text: "#e6edf3",
  plain: "#8fb4d9",
  unknown: "#66707d",
  link: "#6f86a3",
  busy: "#f0a35e",
  truth: "#7ee2a8",
  wrong: "#ff6b6b",
  disputed: "#ff5ce1",
  own: "#ffffff",
};
const ROBOT_COLOURS = [
  "#58a6ff",
  "#f0a35e",
  "#d2a8ff",
  "#56d4bc",
  "#f778ba",
  "#e3d35a",
  "#a5d66f",
  "#ff9b8a",
];
const SHADES = 12;

function ramp(...stops) {
  const channel = (stop, c) => parseInt(stop.slice(1 + 2 * c, 3 + 2 * c), 16);
  return Array.from({ length: SHADES }, (_, shade) => {
    const at = (shade / (SHADES - 1)) * (stops.length - 1);
    const first = Math.min(Math.floor(at), stops.length - 2);
    const mixed = (c) =>
      channel(stops[first], c) * (first + 1 - at) + channel(stops[first + 1], c) * (at - first);
    return `rgb(${[0, 1, 2].map((c) => Math.round(mixed(c))).join(" ")})`;
  });
}

const GOOD_TO_BAD = ramp("#4fd6c8", "#b9e07a", "#f5c354", "#f2795c", "#e0459b");
const LOW_TO_HIGH = ramp("#a68bff", "#4aa8f0", "#54d6a0", "#f2e265");
const robotColour = (place) => ROBOT_COLOURS[place % ROBOT_COLOURS.length];

/** A value that is NaN is unknown, and gets the shade after the last. */
function colouring({ title, colours, low, high, log, text, value, unknown }) {
  const linear = log ? Math.log : (x) => x;
  const [from, to] = [linear(low), linear(high)];
  const middle = log ? Math.sqrt(low * high) : (low + high) / 2;
  const known = new Map();
  const shade = (x) =>
    Number.isNaN(x) ? SHADES : clamp(Math.floor(((linear(x) - from) / (to - from)) * SHADES), 0, SHADES - 1);
  return {
    title,
    unknown,
    value,
    colours: [...colours, INK.unknown],
    labels: [low, middle, high].map(text),
    shades(marks) {
      if (!known.has(marks))
        known.set(
          marks,
          Uint8Array.from(marks.ids, (_, i) => shade(value(marks, i))),
        );
      return known.get(marks);
    },
  };
}

/** A landmark is as old as its newest sighting in the map; a path, as the map's newest news of its robot. */
function byAge({ landmarks, paths, picked, ages, now }) {
  const owners = new Map(paths.map(({ robot, marks }) => [marks, robot]));
  const ofRobot = (robot) => (robot === picked ? 0 : (ages[robot] ?? NaN));
  return colouring({
    title: landmarks?.count
      ? "Time since the newest sighting in this map"
      : "Age of the news from each robot",
    unknown: "unknown",
    colours: GOOD_TO_BAD,
    low: 3,
    high: 1200,
    log: true,
    text: durationText,
    value: (marks, i) =>
      owners.has(marks) ? ofRobot(owners.get(marks)) : Math.max(now - marks.sighted[i], 0),
  });
}

function byError(largest) {
  return colouring({
    title: "Distance from the truth",
    unknown: "unknown",
    colours: GOOD_TO_BAD,
    low: 0,
    high: largest || 1e-3,
    log: false,
    text: errorText,
    value: (marks, i) => marks.error(i),
  });
}

function byUncertainty(radii) {
  const low = roundedDown(Math.max(quantile(radii, 0.02) || 0, 1e-4));
  return colouring({
    title: "Longest radius of the 95% ellipse",
    colours: GOOD_TO_BAD,
    low,
    high: Math.max(quantile(radii, 1) || 0, 4 * low),
    log: true,
    text: errorText,
    value: (marks, i) => marks.radii[i],
  });
}

function byHeight([low, high]) {
  return colouring({
    title: "Height",
    colours: LOW_TO_HIGH,
    low,
    high: Math.max(high, low + 1),
    log: false,
    text: (z) => `${Math.round(z)} m`,
    value: (marks, i) => marks.positions[3 * i + 2],
  });
}
