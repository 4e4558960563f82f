// The map that the live page and the report share. It paints only when something has changed.

const POINTING_PX = 10;

class MapView {
  /** `onPick(robot)` is told of a click on a robot. With `scrolls`, the wheel zooms only after a click. */
  constructor(host, ground, { onPick = () => {}, scrolls = false } = {}) {
    Object.assign(this, { onPick, scrolls });
    this.ground = {
      tunnels: ground.tunnels.map((line) => unpacked(line, Float64Array)),
      landmarks: unpacked(ground.landmarks, Float64Array),
    };
    this.scene = { landmarks: null, paths: [], robots: [], links: [], picked: null, ages: null };
    this.asked = { ellipses: true, paths: true, robots: true, links: true, truth: false }; // The rest follow the scene.
    this.camera = new Camera();
    this.fitting = true; // Until the user moves the map, it keeps everything in view.
    this.canvas = element("canvas", { tabIndex: 0 });
    host.append(this.canvas);
    this.controls = new Controls(host, (name, value) => this.choose(name, value));
    this.listen();
    new ResizeObserver(() => this.show({})).observe(host);
  }

  /** Changes some of: landmarks, paths [{robot, place, marks}], robots, links [[a, b, load]], picked and ages. */
  show(changes) {
    Object.assign(this.scene, changes);
    this.stale = true;
    this.repaint();
  }

  choose(name, value) {
    if (name !== "fit") this.asked[name] = value;
    if (["fit", "space", "view", "level"].includes(name)) this.fitting = true;
    if (name === "view") this.camera.turn = this.camera.tilt = 0;
    this.show({});
  }

  repaint() {
    this.pending ??= requestAnimationFrame(() => {
      this.pending = null;
      this.paint();
    });
  }

  paint() {
    const { canvas, camera } = this;
    [camera.width, camera.height] = [canvas.clientWidth, canvas.clientHeight];
    const size = [camera.width, camera.height].map((pixels) => Math.round(pixels * devicePixelRatio));
    if (canvas.width !== size[0] || canvas.height !== size[1]) [canvas.width, canvas.height] = size;
    if (this.stale) this.digest();
    const pen = canvas.getContext("2d", { alpha: false });
    pen.setTransform(devicePixelRatio, 0, 0, devicePixelRatio, 0, 0);
    this.painter = new Painter(pen, camera, this.choices, this.colouring);
    this.choices.magnify = this.asked.magnify ?? this.fittingMagnification();
    this.painter.paint(this.ground, this.scene);
    this.controls.explain(this.colouring, this.choices.magnify, this.notes());
  }

  /** Makes the usual ellipse easy to see, but the smaller, the more landmarks there are on the screen. */
  fittingMagnification() {
    const {
      camera,
      scene: { landmarks },
    } = this;
    const crowd = landmarks?.count
      ? this.painter.visible(landmarks, camera.project(landmarks.positions), 0).length
      : 400;
    const most = clamp(150 / Math.sqrt(crowd), 2, 24) / (this.usualRadius * camera.scale);
    // They are shrunk only if they would hide the map, as those of a data set with loose stated noise do.
    const wanted = Math.max(most, most > 0.25 ? 1 : MAGNIFICATIONS[0]);
    return MAGNIFICATIONS.findLast((times) => times <= wanted) ?? 1;
  }

  /** Works out what the scene offers, and settles each choice: the user's if it is on offer, or else the first. */
  digest() {
    this.stale = false;
    const { scene, ground, asked } = this;
    const all = [scene.landmarks, ...scene.paths.map((path) => path.marks)].filter((marks) => marks?.count);
    const offered = { space: this.spaces(all) };
    const settled = (name) =>
      offered[name].some(([value]) => value === asked[name]) ? asked[name] : offered[name][0][0];
    const space = settled("space");
    const inSpace = (marks) => [...marks.ids.keys()].filter((i) => marks.frame(i).space === space);
    const believed = all.map((marks) =>
      Float64Array.from(inSpace(marks).flatMap((i) => [...marks.position(i)])),
    );
    const points = space === MINE && ground.tunnels.length ? joinedUp(ground.tunnels) : joinedUp(believed);
    const spatial = all.some((marks) => marks.dimension === 3);
    const levels = spatial ? levelsIn(points.filter((_, i) => i % 3 === 2)) : [];
    const levelNames = levels.map(({ middle }, n) => [`${n}`, `${n + 1}, at ${middle} m`]);
    Object.assign(offered, {
      level: [["all", "All"], ...(levels.length > 1 ? levelNames : [])],
      view: [...(spatial ? [["tilted", "Tilted"]] : []), ["above", "From above"]],
      colour: this.colourings(spatial),
      ellipses: true,
      paths: true,
      robots: scene.robots.length > 0,
      links: scene.ages !== null,
      truth: ground.landmarks.length > 0 || all.some((marks) => marks.errors.length > 0),
    });
    const chosen = {
      ...asked,
      space,
      level: settled("level"),
      view: settled("view"),
      colour: settled("colour"),
    };
    this.controls.offer(offered, chosen);
    this.choices = { ...chosen, level: levels[chosen.level] };
    const radii = scene.landmarks?.count ? scene.landmarks.radii : joinedUp(all.map((marks) => marks.radii));
    this.usualRadius = quantile(radii, 0.7);
    const colourings = {
      age: () => byAge(scene, space),
      uncertainty: () => byUncertainty(radii),
      height: () => byHeight(boundsOf(points, 3)[2]),
    };
    this.colouring = colourings[chosen.colour]?.();
    this.aim(points, chosen.view === "tilted", levels);
  }

  /** The spaces that hold anything, that of the picked robot's newest pose first. */
  spaces(all) {
    const own = this.scene.paths.find((path) => path.robot === this.scene.picked && path.marks.count)?.marks;
    const names = new Set([...(own ? [own.frame(own.count - 1).space] : [])]);
    const present = all.flatMap((marks) => marks.frames.map((frame) => frame.space));
    if (present.includes(MINE) || this.ground.tunnels.length || !present.length) names.add(MINE);
    for (const name of present) names.add(name);
    return [...names].map((name) => [name, name]);
  }

  colourings(spatial) {
    const live = this.scene.ages ? [["age", "Age"]] : [];
    const rest = [...(spatial ? [["height", "Height"]] : []), ["uncertainty", "Uncertainty"]];
    const owner = [["robot", "Robot"]];
    return this.scene.landmarks?.count ? [...live, ...rest, ...owner] : [...owner, ...live, ...rest];
  }

  aim(points, tilted, levels) {
    const { camera, choices } = this;
    if (!tilted) camera.turn = camera.tilt = 0;
    else if (!camera.turn && !camera.tilt) [camera.turn, camera.tilt] = [0.35, 1.15];
    // Levels are drawn far enough apart that, when tilted, one doesn't hide the next.
    const [[west, east], [south, north]] = boundsOf(points, 3);
    const drop =
      levels.length > 1 ? (levels[0].middle - levels.at(-1).middle) / (levels.length - 1) : Infinity;
    camera.stretch = tilted
      ? Math.max(Math.round((0.35 * Math.hypot(east - west, north - south)) / 1.4 / drop) || 1, 1)
      : 1;
    if (!this.fitting) return;
    const { low, high } = choices.level ?? { low: -Infinity, high: Infinity };
    const shown = points.filter((_, i) => points[i - (i % 3) + 2] >= low && points[i - (i % 3) + 2] <= high);
    camera.fit(shown, [45, this.controls.panel.offsetHeight + 45, 45, 85]);
  }

  notes() {
    const { space, truth } = this.choices;
    const all = [this.scene.landmarks, ...this.scene.paths.map((path) => path.marks)];
    const frames = all.flatMap((marks) => marks?.frames ?? []);
    const elsewhere = new Set(frames.map((frame) => frame.space).filter((other) => other !== space)).size;
    return [
      this.painter.tally.thinned && "Only some ellipses are drawn; zoom in for all.",
      truth && "+ is the truth, magnified as the ellipses are; red is outside.",
      space === MINE &&
        frames.some((frame) => frame.name !== frame.space) &&
        "Dashed: a local frame, drawn from its origin's true pose.",
      space !== MINE && `The frame ${space} is not tied to the mine.`,
      elsewhere > 0 && `Not shown: ${counted(elsewhere, "other frame")}.`,
      this.camera.stretch > 1 && `Heights ×${this.camera.stretch}. Shift-drag to turn.`,
    ].filter(Boolean);
  }

  listen() {
    const { canvas, camera } = this;
    let dragged = null;
    const moved = () => {
      this.fitting = false;
      this.controls.point(null);
      this.repaint();
    };
    canvas.onpointerdown = (event) => {
      dragged = { far: 0, x: event.clientX, y: event.clientY };
      canvas.setPointerCapture(event.pointerId);
    };
    canvas.onpointermove = (event) => {
      if (!dragged)
        return this.controls.point(this.describe(event.offsetX, event.offsetY), event.offsetX, event.offsetY);
      const [dx, dy] = [event.clientX - dragged.x, event.clientY - dragged.y];
      dragged = { far: dragged.far + Math.hypot(dx, dy), x: event.clientX, y: event.clientY };
      if (dragged.far < 4) return;
      if (event.shiftKey && this.choices.view === "tilted") camera.orbit(dx, dy);
      else camera.pan(dx, dy);
      moved();
    };
    canvas.onpointerup = (event) => {
      const robot = dragged?.far < 4 && this.robotAt(event.offsetX, event.offsetY);
      if (robot) this.onPick(robot.id);
      dragged = null;
    };
    canvas.onpointercancel = () => (dragged = null);
    canvas.onpointerleave = () => this.controls.point(null);
    canvas.onwheel = (event) => {
      if (this.scrolls && document.activeElement !== canvas) return;
      event.preventDefault();
      camera.zoom(Math.exp(-clamp(event.deltaY, -150, 150) / 400), event.offsetX, event.offsetY);
      moved();
    };
  }

  robotAt(x, y) {
    const gap = ([, at]) => Math.hypot(at[0] - x, at[1] - y);
    return this.painter?.placedRobots
      .filter((each) => gap(each) < POINTING_PX)
      .sort((a, b) => gap(a) - gap(b))[0]?.[0];
  }

  /** The lines of text about whatever is at this pixel; null if nothing is. */
  describe(x, y) {
    const robot = this.robotAt(x, y);
    this.canvas.style.cursor = robot ? "pointer" : "";
    if (robot) return [`robot ${robot.id}`, ...(robot.about ?? [])];
    let best = { gap: POINTING_PX };
    for (const { marks, pixels, shown, noun } of this.painter?.targets ?? []) {
      for (const i of shown) {
        const gap = Math.hypot(pixels[2 * i] - x, pixels[2 * i + 1] - y);
        if (gap <= best.gap) best = { gap, marks, i, noun };
      }
    }
    const { marks, i, noun } = best;
    if (!marks) return null;
    const { name, space } = marks.frame(i);
    const place = [...marks.position(i)]
      .slice(0, marks.dimension)
      .map((value) => value.toFixed(3))
      .join(", ");
    const error = Math.hypot(...marks.errors.subarray(4 * i, 4 * i + 3));
    const age = this.choices.colour === "age" ? this.colouring.value(marks, i) : NaN;
    return [
      `${noun} ${marks.ids[i]}`,
      name === space ? `${place} in ${name}` : `in ${name}`,
      `95% within ${lengthText(marks.radii[i])}`,
      error > 0 && `${lengthText(error)} from the truth`,
      age > 0 && `news from here is ${durationText(age)} old`,
    ].filter(Boolean);
  }
}

function joinedUp(arrays) {
  const all = new Float64Array(arrays.reduce((sum, array) => sum + array.length, 0));
  arrays.reduce((at, array) => (all.set(array, at), at + array.length), 0);
  return all;
}

/** Where a robot is by its own path, in the form that the map takes. */
function endOf(marks) {
  return marks?.count
    ? { position: marks.position(marks.count - 1), space: marks.frame(marks.count - 1).space }
    : {};
}
