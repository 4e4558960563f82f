// Landmarks and paths as the server packs them (see drawing.py), and what is worked out from them.

const LEVEL_HEIGHT_M = 12;
const RAMP_M = 30; // At 1:8 a ramp climbs more in this distance than its tags differ in height.

class Marks {
  constructor(packed) {
    this.ids = packed.ids;
    this.count = packed.ids.length;
    this.dimension = packed.dimension;
    this.frames = packed.frames;
    this.frameOf = unpacked(packed.frame_of, Uint32Array);
    this.positions = unpacked(packed.positions, Float64Array);
    this.shapes = unpacked(packed.shapes, Float32Array);
    this.errors = unpacked(packed.errors, Float32Array);
    this.stated = packed.stated ? unpacked(packed.stated, Float64Array) : this.positions;
    this.disputed = packed.disputed;
    this.sighted = unpacked(packed.sighted_s, Float64Array);
    this.radii = Float32Array.from(this.ids, (_, i) => longestRadius(this.shapes.subarray(6 * i, 6 * i + 6)));
  }

  frame(i) {
    return this.frames[this.frameOf[i]];
  }

  position(i) {
    return this.positions.subarray(3 * i, 3 * i + 3);
  }

  /** The distance from the truth; NaN if that is unknown. */
  error(i) {
    return this.errors.length ? Math.hypot(...this.errors.subarray(4 * i, 4 * i + 3)) : NaN;
  }

  /** The lines of text about one of them. `now` is the time in the shift, if the map is live. */
  describe(i, noun, now) {
    const axes = [..."xyz"].slice(0, this.dimension);
    const place = axes.map((axis, k) => `${axis} ${this.stated[3 * i + k].toFixed(3)} m`).join(", ");
    const age = now - this.sighted[i];
    return [
      `${noun} ${this.ids[i]}`,
      this.disputed.includes(i) && "disputed: it has moved, or its id is used twice",
      `${place}, in the frame ${this.frame(i).name}`,
      `95% within ${errorText(this.radii[i])}`,
      this.error(i) >= 0 && `${errorText(this.error(i))} from the truth`,
      !Number.isNaN(age) && `newest sighting in this map: ${durationText(Math.max(age, 0))} ago`,
    ].filter(Boolean);
  }

  /** For each pose of a path, whether to draw a line to it. A path may have gaps, and change its frame. */
  get joined() {
    if (!this.joins) {
      const steps = this.ids.map((_, i) => (i ? distance(this.position(i - 1), this.position(i)) : 0));
      const longest = 5 * quantile(steps, 0.9);
      this.joins = steps.map(
        (step, i) => i > 0 && step <= longest && this.frameOf[i - 1] === this.frameOf[i],
      );
    }
    return this.joins;
  }
}

const distance = (a, b) => Math.hypot(a[0] - b[0], a[1] - b[1], a[2] - b[2]);

/** The root of a symmetric 3 by 3 matrix's greatest eigenvalue, by the trigonometric solution of its cubic. */
function longestRadius([xx, xy, xz, yy, yz, zz]) {
  const mean = (xx + yy + zz) / 3;
  const [a, b, c] = [xx - mean, yy - mean, zz - mean];
  const spread = Math.sqrt((a * a + b * b + c * c + 2 * (xy * xy + xz * xz + yz * yz)) / 6);
  if (!spread) return Math.sqrt(mean);
  const determinant = a * (b * c - yz * yz) - xy * (xy * c - yz * xz) + xz * (xy * yz - b * xz);
  const angle = Math.acos(clamp(determinant / (2 * spread ** 3), -1, 1)) / 3;
  return Math.sqrt(mean + 2 * spread * Math.cos(angle));
}

/** The whole metres of height at which x, y, z points lie further apart than on one ramp. */
function flatHeightsOf(points) {
  const firsts = new Map();
  const flat = new Set();
  for (let i = 0; i < points.length; i += 3) {
    const height = Math.round(points[i + 2]);
    if (!firsts.has(height)) firsts.set(height, i);
    const first = firsts.get(height);
    if (Math.hypot(points[i] - points[first], points[i + 1] - points[first + 1]) > RAMP_M) flat.add(height);
  }
  return flat;
}

/** The bands of height, top first, that hold far more points than those just above and below. */
function levelsIn(heights, flat = new Set(heights.map(Math.round))) {
  const counts = new Map();
  for (const height of heights) counts.set(Math.round(height), (counts.get(Math.round(height)) ?? 0) + 1);
  const around = (middle) => {
    let sum = 0;
    for (let step = -LEVEL_HEIGHT_M / 2; step <= LEVEL_HEIGHT_M / 2; step++)
      sum += counts.get(middle + step) ?? 0;
    return sum;
  };
  const candidates = [...flat].sort(
    (a, b) => around(b) - around(a) || counts.get(b) - counts.get(a),
  );
  const middles = [];
  for (const middle of candidates) {
    const beside = around(middle - LEVEL_HEIGHT_M - 1) + around(middle + LEVEL_HEIGHT_M + 1);
    const standsOut = around(middle) > Math.max(beside, 0.1 * around(candidates[0]));
    if (standsOut && middles.every((other) => Math.abs(other - middle) > LEVEL_HEIGHT_M))
      middles.push(middle);
  }
  return middles.sort((a, b) => b - a).map((middle) => levelNear(middle, heights));
}

/** The fullest band leans towards a ramp, so it is centred on its median, and cut to its own spread. */
function levelNear(guess, heights) {
  const near = (middle) => heights.filter((z) => Math.abs(z - middle) <= 0.75 * LEVEL_HEIGHT_M);
  const middle = quantile(near(quantile(near(guess), 0.5)), 0.5);
  const spread = quantile(
    near(middle).map((z) => Math.abs(z - middle)),
    0.5,
  );
  const half = Math.min(3 + 3 * spread, 0.75 * LEVEL_HEIGHT_M);
  return { middle, low: middle - half, high: middle + half };
}
