// Paints one frame of the map. Without a GPU, curves are what costs, so ellipses are culled and thinned.

const MOST_ELLIPSES = 1200;
const LEAST_ELLIPSE_PX = 3;
const TUNNEL_WIDTH_M = 8;
const MOST_LABELS = 120;
const LABELLED_LANDMARKS = 30;
const FONT = "600 11px Inter, system-ui, sans-serif";

class Painter {
  /** `choices` are the user's: the space, the level, the layers and the magnification. */
  constructor(pen, camera, choices, colouring) {
    Object.assign(this, { pen, camera, choices, colouring });
    this.targets = []; // The marks and the robots that can be pointed at, as drawn.
    this.placedRobots = [];
    this.tally = { landmarks: 0, ellipses: 0, thinned: false };
    this.labels = []; // The text and the box of each, as drawn.
    this.taken = []; // Boxes that no label may touch.
    pen.lineCap = pen.lineJoin = "round";
  }

  paint(ground, scene) {
    const { pen, camera, choices } = this;
    pen.fillStyle = INK.paper;
    pen.fillRect(0, 0, camera.width, camera.height);
    if (choices.space === MINE) this.tunnels(ground.tunnels);
    if (choices.space === MINE && choices.truth) this.trueLandmarks(ground.landmarks);
    if (choices.links) this.links(scene);
    const hasLandmarks = scene.landmarks?.count > 0;
    if (choices.paths)
      for (const path of scene.paths) this.path(path, path.robot === scene.picked, hasLandmarks, scene);
    if (hasLandmarks) this.landmarks(scene.landmarks);
    if (choices.robots) this.robots(scene);
    this.annotate(scene);
    this.scaleBar();
  }

  onLevel(z) {
    return !this.choices.level || (z >= this.choices.level.low && z <= this.choices.level.high);
  }

  /** The marks that are in the chosen space, on the chosen level and within `margin` of the screen. */
  visible(marks, pixels, margin) {
    const inSpace = marks.frames.map((frame) => frame.space === this.choices.space);
    const found = [];
    for (let i = 0; i < marks.count; i++) {
      const here = inSpace[marks.frameOf[i]] && this.onLevel(marks.positions[3 * i + 2]);
      if (here && this.camera.sees(pixels[2 * i], pixels[2 * i + 1], margin)) found.push(i);
    }
    return found;
  }

  stroke(shape, colour, width, alpha = 1) {
    Object.assign(this.pen, { strokeStyle: colour, lineWidth: width, globalAlpha: alpha });
    this.pen.stroke(shape);
    this.pen.globalAlpha = 1;
  }

  /** Adds the steps for which `drawn(i)` holds, less those off the screen or too short to see. */
  trace(shape, pixels, drawn, leastPx) {
    let from = 0,
      penDown = false;
    for (let i = 1; 2 * i < pixels.length; i++) {
      const x = pixels[2 * i],
        y = pixels[2 * i + 1];
      const length = Math.abs(x - pixels[2 * from]) + Math.abs(y - pixels[2 * from + 1]);
      if (!drawn(i) || !this.camera.sees(x, y, length + 200)) {
        from = i;
        penDown = false;
      } else if (length >= leastPx || 2 * i + 2 === pixels.length || !drawn(i + 1)) {
        if (!penDown) shape.moveTo(pixels[2 * from], pixels[2 * from + 1]);
        shape.lineTo(x, y);
        from = i;
        penDown = true;
      }
    }
    return shape;
  }

  tunnels(lines) {
    const width = Math.max(TUNNEL_WIDTH_M * this.camera.scale, 5);
    for (const line of lines) {
      const shape = this.trace(
        new Path2D(),
        this.camera.project(line),
        (i) => this.onLevel(line[3 * i + 2]),
        12,
      );
      this.stroke(shape, INK.rock, width);
    }
  }

  trueLandmarks(points) {
    const pixels = this.camera.project(points);
    this.pen.fillStyle = INK.unknown;
    for (let i = 0; 2 * i < pixels.length; i++) {
      const x = pixels[2 * i],
        y = pixels[2 * i + 1];
      if (this.onLevel(points[3 * i + 2]) && this.camera.sees(x, y, 2)) this.pen.fillRect(x - 1, y - 1, 2, 2);
    }
  }

  links({ links, robots, picked }) {
    const ends = robots.map((robot) => this.place(robot));
    const alpha = links.length > 30 ? 0.3 : 0.5;
    for (const [a, b, load] of links) {
      if (!ends[a] || !ends[b]) continue;
      const own = robots[a].id === picked || robots[b].id === picked;
      const shape = new Path2D();
      shape.moveTo(...ends[a]);
      shape.lineTo(...ends[b]);
      this.stroke(shape, load > 0.5 ? INK.busy : INK.link, 1, own || load > 0.5 ? 0.9 : alpha);
    }
  }

  /** With landmarks on the map, paths keep their owners' colours; with none, they take the colouring. */
  path({ robot, marks, place, colour }, own, hasLandmarks, scene) {
    const pixels = this.camera.project(marks.positions);
    const here = new Uint8Array(marks.count);
    for (const i of this.visible(marks, pixels, Infinity)) here[i] = marks.joined[i];
    const shades = hasLandmarks ? null : this.colouring?.shades(marks);
    const ownColour = own && hasLandmarks ? INK.own : (colour ?? robotColour(place));
    const colourOf = (shade) => (shades ? this.colouring.colours[shade] : ownColour);
    for (const shade of new Set(shades ?? [0])) {
      const shape = this.trace(new Path2D(), pixels, (i) => here[i] && (!shades || shades[i] === shade), 2);
      this.stroke(shape, colourOf(shade), own ? 2 : 1, own || !hasLandmarks ? 0.95 : 0.55);
    }
    const shown = this.visible(marks, pixels, 40);
    this.targets.push({ marks, pixels, shown, robot, noun: `robot ${robot}, pose` });
    if (hasLandmarks && !own && marks.count > 1) return;
    const spaced = this.spacedOut(marks, pixels, shown);
    const most = own ? MOST_ELLIPSES / 4 : MOST_ELLIPSES / scene.paths.length;
    this.ellipses(marks, pixels, spaced, (i) => colourOf(shades?.[i]), most, marks.count > 1 ? 0.45 : 1);
    if (this.choices.truth) this.truths(marks, pixels, spaced);
  }

  /** Poses are dense, so only those that are about an ellipse apart get one. */
  spacedOut(marks, pixels, shown) {
    let last = null;
    return shown.filter((i) => {
      const gap =
        last === null
          ? Infinity
          : Math.hypot(pixels[2 * i] - pixels[2 * last], pixels[2 * i + 1] - pixels[2 * last + 1]);
      if (gap < Math.max(24, 2.5 * marks.radii[i] * this.camera.scale * this.choices.magnify)) return false;
      last = i;
      return true;
    });
  }

  landmarks(marks) {
    const pixels = this.camera.project(marks.positions);
    const shown = this.visible(marks, pixels, 40);
    const shades = this.colouring?.shades(marks);
    const colourOf = (i) => (shades ? this.colouring.colours[shades[i]] : INK.plain);
    this.ellipses(marks, pixels, shown, colourOf, MOST_ELLIPSES, 0.9);
    const size = shown.length > 1500 ? 2 : 3;
    for (const [colour, some] of grouped(shown, colourOf)) {
      this.pen.fillStyle = colour;
      for (const i of some)
        this.pen.fillRect(pixels[2 * i] - size / 2, pixels[2 * i + 1] - size / 2, size, size);
    }
    if (this.choices.truth) this.truths(marks, pixels, shown);
    this.tally.landmarks = shown.length;
    this.targets.push({ marks, pixels, shown, noun: "landmark" });
  }

  /** What must stand out goes on top of everything else, and has first call on the room for labels. */
  annotate({ landmarks, picked, worst }) {
    const { pixels, shown } = this.targets.find((target) => target.marks === landmarks) ?? { shown: [] };
    const at = (i) => [pixels[2 * i], pixels[2 * i + 1]];
    const disputed = new Set(landmarks?.disputed);
    for (const i of shown.filter((i) => disputed.has(i))) {
      this.stroke(new Path2D(`M${at(i).join(" ")}m-9 0l9 -9l9 9l-9 9z`), INK.disputed, 2);
      this.labelBeside(landmarks.ids[i], ...at(i), 9, INK.disputed);
    }
    if (worst && shown.includes(worst.i)) {
      this.stroke(circle(...at(worst.i), 9), INK.wrong, 2);
      this.labelBeside(worst.text, ...at(worst.i), 10, INK.wrong);
    }
    const few = this.placedRobots.length <= MOST_LABELS;
    const rank = ([robot]) => (robot.id === picked ? 0 : robot.standsOut ? 1 : 2);
    const named = this.placedRobots.filter((each) => few || rank(each) < 2).sort((a, b) => rank(a) - rank(b));
    for (const [robot, [x, y]] of named.slice(0, MOST_LABELS))
      this.labelBeside(robot.label ?? robot.id, x, y, robot.id === picked ? 12 : 7, INK.text);
    if (shown.length <= LABELLED_LANDMARKS)
      for (const i of shown.filter((i) => !disputed.has(i)))
        this.labelBeside(`tag ${landmarks.ids[i]}`, ...at(i), 4, INK.plain);
  }

  /** An ellipsoid's outline is the ellipse of its matrix projected on the screen's axes. Local frames are dashed. */
  ellipses(marks, pixels, shown, colourOf, most, alpha) {
    if (!this.choices.ellipses) return;
    const { pen } = this;
    const gain = this.camera.scale * this.choices.magnify;
    const large = shown.filter(
      (i) => marks.radii[i] * gain >= LEAST_ELLIPSE_PX && marks.radii[i] * gain < 5000,
    );
    const stride = 2 ** Math.max(Math.ceil(Math.log2(large.length / most)), 0); // Steady while the map moves.
    const [right, down] = this.camera.axes();
    this.tally.thinned ||= stride > 1;
    for (const i of large.filter((i) => i % stride === 0)) {
      const shape = marks.shapes.subarray(6 * i, 6 * i + 6);
      const [xx, xy, yy] = [
        between(right, shape, right),
        between(right, shape, down),
        between(down, shape, down),
      ];
      const half = Math.hypot((xx - yy) / 2, xy);
      const [long, short] = [half, -half].map(
        (offset) => gain * Math.sqrt(Math.max((xx + yy) / 2 + offset, 0)),
      );
      pen.beginPath();
      pen.ellipse(
        pixels[2 * i],
        pixels[2 * i + 1],
        long,
        short,
        Math.atan2(2 * xy, xx - yy) / 2,
        0,
        2 * Math.PI,
      );
      pen.fillStyle = pen.strokeStyle = colourOf(i);
      pen.globalAlpha = 0.18 * alpha;
      if (long < 40 && large.length < most / 2) pen.fill();
      pen.setLineDash(marks.frame(i).name === MINE ? [] : [2, 4]);
      Object.assign(pen, { globalAlpha: alpha, lineWidth: 1 }).stroke();
      this.tally.ellipses++;
    }
    pen.setLineDash([]);
    pen.globalAlpha = 1;
  }

  /** Errors are magnified as the ellipses are, so a cross inside one is a true position inside it. */
  truths(marks, pixels, shown) {
    const gain = this.camera.scale * this.choices.magnify;
    const [right, down] = this.camera.axes();
    const arm = shown.length > MOST_ELLIPSES ? 1 : 3;
    for (const i of shown) {
      const [x, y, z, reach] = marks.errors.subarray(4 * i, 4 * i + 4);
      if (!(reach >= 0) || (arm === 1 && reach <= 1)) continue;
      const atX = pixels[2 * i] + gain * (right[0] * x + right[1] * y);
      const atY = pixels[2 * i + 1] + gain * (down[0] * x + down[1] * y + down[2] * z);
      this.pen.fillStyle = reach <= 1 ? INK.text : INK.wrong;
      this.pen.fillRect(atX - arm - 0.5, atY - 0.5, 2 * arm + 1, 1);
      this.pen.fillRect(atX - 0.5, atY - arm - 0.5, 1, 2 * arm + 1);
    }
  }

  place(robot) {
    const here = robot.position && robot.space === this.choices.space && this.onLevel(robot.position[2]);
    return here ? this.camera.project(robot.position) : null;
  }

  robots({ robots, picked }) {
    const placed = robots
      .map((robot) => [robot, this.place(robot)])
      .filter(([, at]) => at && this.camera.sees(...at, 20));
    const few = placed.length <= MOST_LABELS;
    this.pen.setLineDash([3, 5]);
    for (const [{ id, reach_m, colour }, [x, y]] of placed)
      if (reach_m && (few || id === picked)) this.stroke(circle(x, y, reach_m * this.camera.scale), colour, 1);
    this.pen.setLineDash([]);
    for (const [robot, [x, y]] of placed) {
      this.robot(robot, x, y, few ? 6 : clamp(8 * Math.sqrt(this.camera.scale), 2, 5));
      if (few) this.taken.push([x - 5, y - 5, x + 5, y + 5]);
    }
    for (const [robot, [x, y]] of placed.filter(([robot]) => robot.id === picked)) {
      this.robot(robot, x, y, 6);
      this.stroke(circle(x, y, 11), INK.own, 2);
    }
    this.placedRobots = placed;
  }

  robot(robot, x, y, radius) {
    const { pen } = this;
    pen.fillStyle = INK.paper;
    pen.fill(circle(x, y, radius + 1));
    if (robot.stopped) {
      const cross = new Path2D(`M${x - 4} ${y - 4}l8 8m0 -8l-8 8`);
      this.stroke(cross, robot.colour, 2);
    } else if (robot.fixed) {
      const [square, side] = [new Path2D(), 1.6 * radius];
      square.rect(x - side / 2, y - side / 2, side, side);
      pen.fillStyle = robot.alone ? INK.paper : robot.colour;
      pen.fill(square);
      this.stroke(square, robot.colour, 1.5);
    } else if (robot.alone) {
      this.stroke(circle(x, y, Math.max(radius - 1, 3)), robot.colour, 2);
    } else {
      pen.fillStyle = robot.colour;
      pen.fill(circle(x, y, radius));
    }
  }

  /** In the first free place round the point, or not at all: two numbers that touch read as one. */
  labelBeside(text, x, y, gap, colour) {
    this.pen.font = FONT;
    const width = this.pen.measureText(text).width;
    const lefts = [x + 0.8 * gap, x - 0.8 * gap - width, x - width / 2];
    const boxes = lefts.flatMap((left) =>
      [y - gap - 11, y + gap + 1].map((top) => [left, top, left + width, top + 10]),
    );
    const touches = (a, b) => a[0] < b[2] + 1 && b[0] < a[2] + 1 && a[1] < b[3] && b[1] < a[3];
    const box = boxes.find(
      (a) => a[0] >= 0 && a[2] <= this.camera.width && !this.taken.some((b) => touches(a, b)),
    );
    if (!box) return;
    this.taken.push([box[0] - 7, box[1] - 1, box[2] + 7, box[3] + 1]);
    this.labels.push({ text, box });
    this.label(text, box[0], box[3] - 1, colour);
  }

  label(text, x, y, colour = INK.text) {
    const { pen } = this;
    Object.assign(pen, { font: FONT, fillStyle: colour, strokeStyle: INK.paper, lineWidth: 3 });
    pen.strokeText(text, x, y);
    pen.fillText(text, x, y);
  }

  scaleBar() {
    const { scale, width, height } = this.camera;
    const metres = roundedDown(140 / scale);
    const left = width - 20 - metres * scale;
    this.stroke(new Path2D(`M${left} ${height - 24}v5H${width - 20}v-5`), INK.text, 1.5, 0.8);
    const magnified = this.choices.ellipses && this.choices.magnify !== 1;
    this.pen.textAlign = "right";
    this.label(
      lengthText(metres) + (magnified ? ` (${lengthText(metres / this.choices.magnify)} in an ellipse)` : ""),
      width - 20,
      height - 30,
    );
    this.pen.textAlign = "left";
  }
}

function circle(x, y, radius) {
  const shape = new Path2D();
  shape.arc(x, y, radius, 0, 2 * Math.PI);
  return shape;
}

/** aᵀ S b, for S given by its upper triangle. */
function between(a, [xx, xy, xz, yy, yz, zz], b) {
  return (
    a[0] * (xx * b[0] + xy * b[1] + xz * b[2]) +
    a[1] * (xy * b[0] + yy * b[1] + yz * b[2]) +
    a[2] * (xz * b[0] + yz * b[1] + zz * b[2])
  );
}
