// Places in the words of the mine's drawing.

const FURTHEST_ASIDE_M = 15;

/** Such as "level 2, 40 m in", by the nearest centre line. A map in 2D can't tell levels that overlap. */
function placeText(tunnels, position, dimension) {
  let best = { aside: FURTHEST_ASIDE_M };
  for (const { name, points } of tunnels) {
    let driven = 0;
    for (let i = 1; i < points.length; i++) {
      const [from, to] = [points[i - 1], points[i]].map((point) => point.slice(0, dimension));
      const leg = to.map((x, k) => x - from[k]);
      const length = Math.hypot(...leg);
      const ahead = clamp(leg.reduce((sum, x, k) => sum + x * (position[k] - from[k]), 0) / length || 0, 0, length);
      const aside = Math.hypot(...leg.map((x, k) => from[k] + (x * ahead) / (length || 1) - position[k]));
      if (aside < best.aside) best = { aside, name, along: driven + ahead };
      driven += length;
    }
  }
  if (best.name === undefined) return "outside the drawing";
  return best.name ? `${best.name}, ${Math.round(best.along)} m in` : "an unnamed tunnel";
}

/** What most of the tunnels that lie within those heights are called, up to a comma. */
function levelName(tunnels, { low, high }) {
  const counts = new Map();
  for (const { name, points } of tunnels) {
    const short = name.split(",")[0].trim();
    if (short && points.every(([, , z]) => z >= low && z <= high)) counts.set(short, (counts.get(short) ?? 0) + 1);
  }
  return [...counts].sort((a, b) => b[1] - a[1])[0]?.[0];
}

/** The drawing's levels, top first: the heights of its legs that are nearly flat, in bands. */
function levelsOfDrawing(tunnels) {
  const heights = tunnels.flatMap(({ points }) =>
    points.slice(1).flatMap(([x, y, z], i) => {
      const length = Math.hypot(x - points[i][0], y - points[i][1]);
      return length > 20 * Math.abs(z - points[i][2]) && length > 0 ? [z, points[i][2]] : [];
    }),
  );
  const bands = [];
  for (const z of heights.sort((a, b) => b - a)) {
    if (!bands.length || bands.at(-1)[1] - z > LEVEL_HEIGHT_M / 2) bands.push([z, z]);
    bands.at(-1)[1] = z;
  }
  return bands.map(([top, floor]) => {
    const level = { middle: (top + floor) / 2, low: floor - 1, high: top + 5 };
    return { ...level, name: levelName(tunnels, level) };
  });
}
