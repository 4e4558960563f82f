// The map that the live page and the report share. It paints only when something has changed.

const FOUND_PX_PER_M = 6;
const ZOOM_STEP = 1.5;

class MapView {
  /** `onPick(robot)` is told of a click on a robot. With `scrolls`, the wheel zooms only after a click. */
  constructor(host, ground, { onPick = () => {}, scrolls = false } = {}) {
    Object.assign(this, { onPick, scrolls });
    this.ground = {
      tunnels: ground.tunnels.map((line) => unpacked(line, Float64Array)),
      landmarks: unpacked(ground.landmarks, Float64Array),
      levels: ground.levels,
    };
    this.scene = { landmarks: null, paths: [], robots: [], links: [], picked: null, ages: null, now: NaN };
    this.asked = { ellipses: true, paths: true, robots: true, links: true, truth: false }; // The rest follow the scene.
    this.camera = new Camera();
    this.fitting = true; // Until the user moves the map, it keeps everything in view.
    this.canvas = element("canvas", { tabIndex: 0, ariaLabel: KEYS });
    host.append(this.canvas);
    this.controls = new Controls(
      host,
      (name, value) => this.choose(name, value),
      (text) => this.find(text),
    );
    this.pointer = new Pointer(this);
    new ResizeObserver(() => this.show({})).observe(host);
  }

  /** Changes some of: landmarks, paths [{robot, place, marks}], robots, links [[a, b, load]], picked, ages and now. */
  show(changes) {
    const isNewMap = changes.landmarks && changes.landmarks !== this.scene.landmarks;
    Object.assign(this.scene, changes);
    this.stale = true;
    this.repaint();
    if (isNewMap && this.controls.missing.textContent) this.controls.search(); // It may be there now.
  }

  choose(name, value) {
    if (name === "closer" || name === "further")
      return this.zoom(name === "closer" ? ZOOM_STEP : 1 / ZOOM_STEP);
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
    this.painter.paint(this.ground, { ...this.scene, worst: this.worst });
    this.controls.explain(this.colouring, this.choices.magnify, this.notes());
    this.pointer.explain();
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
    if (all.length) this.isSpatial = all.some((marks) => marks.dimension === 3); // A robot that is down has none.
    const spatial = this.isSpatial;
    const levels = spatial ? this.levelsOf(points, space) : [];
    const errors = all.flatMap((marks) =>
      marks.errors.length && (marks === scene.landmarks || !scene.landmarks?.count)
        ? marks.ids.map((_, i) => marks.error(i) || 0)
        : [],
    );
    const largest = errors.length ? quantile(errors, 1) : NaN;
    const levelNames = levels.map(({ middle, name }, n) => [`${n}`, `${name ?? n + 1}, at ${Math.round(middle) + 0} m`]);
    Object.assign(offered, {
      level: [["all", "All"], ...(levels.length > 1 ? levelNames : [])],
      view: [...(spatial ? [["tilted", "Tilted"]] : []), ["above", "From above"]],
      colour: this.colourings(spatial, largest >= 0),
      ellipses: true,
      paths: !scene.paths.length || scene.paths.some((path) => path.marks.count !== 1),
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
      age: () => byAge(scene),
      error: () => byError(largest),
      uncertainty: () => byUncertainty(radii),
      height: () => byHeight(boundsOf(points, 3)[2]),
    };
    this.colouring = colourings[chosen.colour]?.();
    const i = chosen.colour === "error" && scene.landmarks?.count ? errors.indexOf(largest) : -1;
    this.worst =
      i < 0 ? null : { i, text: `largest error: tag ${scene.landmarks.ids[i]}, ${errorText(largest)}` };
    this.controls.listDisputed(scene.landmarks?.disputed.map((row) => scene.landmarks.ids[row]) ?? []);
    this.aim(points, chosen.view === "tilted", levels);
  }

  levelsOf(points, space) {
    const known = space === MINE && this.ground.levels.length;
    const heights = points.filter((_, i) => i % 3 === 2);
    return known ? this.ground.levels : levelsIn(heights, flatHeightsOf(points));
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

  colourings(spatial, hasTruth) {
    const first = [...(this.scene.ages ? [["age", "Age"]] : []), ...(hasTruth ? [["error", "Error"]] : [])];
    const rest = [...(spatial ? [["height", "Height"]] : []), ["uncertainty", "Uncertainty"]];
    const owner = [["robot", "Robot"]];
    return this.scene.landmarks?.count ? [...first, ...rest, ...owner] : [...owner, ...first, ...rest];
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
      this.canvas.matches(":focus-visible") && KEYS,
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

  zoom(factor, x = this.camera.width / 2, y = this.camera.height / 2) {
    this.camera.zoom(factor, x, y);
    this.moved();
  }

  moved() {
    this.fitting = false;
    this.repaint();
  }

  /** Goes to a landmark, as in "18", or to a robot, as in "robot 3" or "R1". If it can't, it says why. */
  find(text) {
    const stations = this.scene.robots.filter(({ fixed }) => fixed);
    if (stations.length && /^\s*(c|r\d+)\s*$/i.test(text)) {
      const station = stations.find(({ label }) => label === text.trim().toUpperCase());
      return station ? this.find(`robot ${station.id}`) : `no relay ${text.trim()}`;
    }
    const [, isRobot, digits] = /^\s*(?:(r|robot)|l|landmark|tag)?[\s:#]*0*(\d+)\s*$/i.exec(text) ?? [];
    if (!digits) return text.trim() ? "type a number" : null;
    if (!isRobot) return this.goTo(digits) ? null : `no landmark ${digits} in this map`;
    const robot = this.scene.robots.find(({ id }) => id === digits);
    if (!robot) return `no robot ${digits}`;
    this.onPick(digits);
    if (robot.position) this.centreOn(robot.position, robot.space);
    return null;
  }

  /** Centres a landmark, or a pose of that `robot`, and keeps its figures up. */
  goTo(id, robot) {
    const marks = robot ? this.scene.paths.find((path) => path.robot === robot)?.marks : this.scene.landmarks;
    const i = marks?.ids.indexOf(id) ?? -1;
    if (i < 0) return false;
    if (robot) this.asked.paths = true;
    this.pointer.hold({ id, robot });
    this.centreOn(marks.position(i), marks.frame(i).space);
    return true;
  }

  centreOn(position, space) {
    const { level } = this.choices ?? {};
    if (level && !(position[2] >= level.low && position[2] <= level.high)) this.asked.level = "all";
    if (space !== this.choices?.space) this.choose("space", space);
    this.digest();
    this.camera.centre = [...position];
    this.camera.scale = Math.max(this.camera.scale, FOUND_PX_PER_M);
    this.moved();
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
