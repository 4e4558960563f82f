// One robot's own page. It asks that robot alone, as any client may, and not at all while it is hidden.

const POLL_MS = 1000;
const BUSY_SHARE = 0.2; // An answer may cost a solve, so the robot is left alone for the rest of the time.
const LONGEST_REST_MS = 15000;
// A vehicle in reach sends word about every 15 s. Among very many, a distant one does so every 45 s.
const staleAfter = (peers) => (peers < 100 ? 30 : 75);
const CHI_SQUARE_95 = { 2: 5.991465, 3: 7.814728 };
const UPPER = [
  [0, 0],
  [0, 1],
  [0, 2],
  [1, 1],
  [1, 2],
  [2, 2],
];

class Room {
  status = null;
  trouble = ""; // Why the last call for the status failed,
  beliefTrouble = ""; // and the last for the belief.
  vehicles = [];
  landmarks = null;
  version = null; // Of the belief that `landmarks` is from.
  picked = null;
  tunnels = null; // Of its drawing.

  constructor() {
    const ground = { tunnels: [], landmarks: [], levels: [] };
    this.map = new MapView(byId("map"), ground, { onPick: (robot) => this.pick(robot) });
    const given = new URLSearchParams(location.hash.slice(1)).get("token");
    if (given) sessionStorage.token = given;
    history.replaceState(null, "", location.pathname);
    byId("token").onchange = ({ target }) => (sessionStorage.token = target.value.trim());
    byId("speed").oninput = () => this.show();
    this.repeat(() => this.hear(), 1);
    this.repeat(() => this.fetchBelief(), BUSY_SHARE);
    setInterval(() => this.show(), POLL_MS); // Ages grow, whether or not the robot answers.
  }

  async repeat(work, share) {
    for (;;) {
      const began = performance.now();
      if (!document.hidden) await work();
      this.show();
      const rest = clamp((performance.now() - began) * (1 / share - 1), POLL_MS, LONGEST_REST_MS);
      await new Promise((resolve) => setTimeout(resolve, rest));
    }
  }

  async hear() {
    try {
      Object.assign(this, { status: await call("status", 4000), trouble: "", heard: new Date() });
      byId("locked").hidden = true;
      if (!this.tunnels) this.lay((await call("tunnels")).tunnels);
    } catch (error) {
      this.trouble = error.message;
      byId("locked").hidden = error.cause !== 401;
    }
  }

  lay(tunnels) {
    const { ground } = this.map;
    this.tunnels = tunnels;
    ground.tunnels = tunnels.map(({ points }) => Float64Array.from(points.flat()));
    const generated = this.status.datum.levels.map(([middle, low, high]) => ({ middle, low, high }));
    ground.levels = tunnels.length ? levelsOfDrawing(tunnels) : generated;
    byId("vehicles").classList.toggle("undrawn", !tunnels.length);
  }

  /** Each is worked out once. */
  placeOf(marks) {
    if (!this.tunnels?.length || marks.frame(0).name !== MINE) return "";
    return (marks.place ??= placeText(this.tunnels, marks.position(0), marks.dimension));
  }

  async fetchBelief() {
    if (!this.status || this.trouble) return;
    const { belief_version, newest_pose } = this.status;
    try {
      const others = (await call("robots")).robots.map(vehicleOf);
      const own = newest_pose === null ? null : await ownVehicle(this.status).catch(() => null);
      this.vehicles = [...(own ? [own] : []), ...others];
      if (belief_version !== this.version) this.landmarks = marksOf((await call("map")).landmarks);
      Object.assign(this, { version: belief_version, beliefTrouble: "" });
    } catch (error) {
      this.beliefTrouble = `its newest map could not be fetched: ${error.message}`;
    }
  }

  pick(robot) {
    this.picked = robot;
    this.show();
  }

  show() {
    const { status, trouble } = this;
    document.body.classList.toggle("lost", Boolean(trouble));
    const peers = new Set(status?.peers.map(String));
    const others = this.vehicles.filter(({ id }) => id !== `${status.robot}`);
    const areAllAway = others.length && !others.some(({ id }) => peers.has(id));
    if (trouble) badge(byId("phase"), byId("locked").hidden ? "no answer" : "locked", "broken");
    else if (status?.state === "stalled") badge(byId("phase"), "stalled", "broken");
    else if (status && !peers.size) badge(byId("phase"), "no radio link", "warn");
    else if (areAllAway) badge(byId("phase"), "no vehicle in reach", "warn");
    else if (status?.settled) badge(byId("phase"), "settled with those in reach", "held");
    else if (status) badge(byId("phase"), "taking in news", "unchecked");
    const since = this.heard && `last heard at ${this.heard.toLocaleTimeString("en-GB")}`;
    const reasons = trouble ? [trouble, since] : [this.beliefTrouble, status?.reason];
    byId("why").textContent = reasons.filter(Boolean).join("; ");
    if (!status) return;
    byId("name").textContent = `Robot ${status.robot}`;
    byId("refused").replaceChildren(
      ...status.refused.map(({ robot, address, why }) =>
        element("li", {}, `Refused: robot ${robot} at ${address}; ${why}`),
      ),
    );
    const vehicles = this.vehicles.map((vehicle) => {
      const age_s = (Date.now() - vehicle.taken) / 1000;
      const isOwn = vehicle.id === `${status.robot}`;
      const radio = trouble
        ? "unknown"
        : isOwn
          ? "this one"
          : peers.has(vehicle.id)
            ? "in reach"
            : "out of reach";
      const alone = radio === "out of reach";
      const isStale = age_s > staleAfter(peers.size);
      return { ...vehicle, age_s, radio, alone, state: alone || isStale ? "behind" : "settled" };
    });
    const away = vehicles.filter(({ alone }) => alone).length;
    byId("summary").textContent = [
      this.landmarks && counted(this.landmarks.count, "landmark"),
      counted(vehicles.length, "vehicle"),
      away && `${away} out of reach`,
      "only what it has heard of",
    ]
      .filter(Boolean)
      .join(" · ");
    this.list(vehicles);
    this.draw(vehicles);
  }

  list(vehicles) {
    const body = byId("vehicles").tBodies[0];
    const listed = vehicles.map(({ id }) => id).join();
    const row = ({ id }) => {
      const button = element(
        "button",
        { ariaLabel: `robot ${id}`, onclick: () => this.map.find(`robot ${id}`) },
        id,
      );
      return element("tr", {}, element("td", {}, button), ...[1, 2, 3, 4].map(() => element("td")));
    };
    // Buttons that were replaced every second would lose clicks, and the keyboard's focus.
    if (body.dataset.listed !== listed) body.replaceChildren(...vehicles.map(row));
    body.dataset.listed = listed;
    vehicles.forEach(({ marks, age_s, radio, state }, n) => {
      const within = marks.frame(0).name === MINE ? errorText(marks.radii[0]) : "not tied to the mine";
      body.rows[n].className = state;
      [durationText(age_s), within, radio, this.placeOf(marks)].forEach(
        (text, k) => (body.rows[n].cells[k + 1].textContent = text),
      );
    });
  }

  draw(vehicles) {
    const style = getComputedStyle(document.body);
    const colourOf = (state) => style.getPropertyValue(`--${state}`);
    const speed = Math.max(byId("speed").valueAsNumber || 0, 0);
    this.map.show({
      landmarks: this.landmarks,
      paths: vehicles.map(({ id, marks, state }, place) => ({
        robot: id,
        place,
        marks,
        colour: colourOf(state),
      })),
      robots: vehicles.map(({ id, marks, age_s, radio, alone, state }) => ({
        id,
        alone,
        standsOut: alone,
        colour: colourOf(state),
        label: `${id} · ${durationText(Math.round(age_s))}`,
        age_s,
        reach_m: speed * age_s,
        about: [
          `was here ${durationText(age_s)} ago`,
          this.placeOf(marks),
          `at ${speed} m/s it may have gone ${Math.ceil(speed * age_s)} m since`,
          radio,
        ].filter(Boolean),
        ...endOf(marks),
      })),
      picked: this.picked,
    });
  }
}

/** Ids over 2⁵³ stay text. An error's `cause` is the HTTP status, if there was one. */
async function call(name, patienceMs = 120000) {
  const headers = sessionStorage.token
    ? { Authorization: `Bearer ${encodeURIComponent(sessionStorage.token)}` }
    : {};
  const whole = (_, value, { source } = {}) =>
    value > Number.MAX_SAFE_INTEGER && /^\d+$/.test(source) ? source : value;
  let answer, body;
  try {
    answer = await fetch(`v1/${name}`, { headers, signal: AbortSignal.timeout(patienceMs) });
    const text = await answer.text();
    body = /[[:,]\d{16}/.test(text) ? JSON.parse(text, whole) : JSON.parse(text);
  } catch {
    throw new Error("the robot has stopped, or doesn't answer");
  }
  if (!answer.ok) throw new Error(body.error, { cause: answer.status });
  return body;
}

/** A status has the age of the newest measurement, which may be a survey that came long after the pose. */
async function ownVehicle({ robot, acknowledged, own_age_s }) {
  const [pose, [newest]] = await Promise.all([call("pose"), call(`measurements?from=${acknowledged}&limit=1`)]);
  return vehicleOf({ ...pose, robot, age_s: own_age_s + Math.max(newest.t - pose.t, 0) });
}

function vehicleOf(pose) {
  return { id: `${pose.robot}`, marks: marksOf([pose]), taken: Date.now() - 1000 * pose.age_s };
}

/** Landmarks or poses, as the API gives them. */
function marksOf(items) {
  const isPose = items.length > 0 && "t" in items[0];
  const dimension = items[0]?.mean.length === (isPose ? 7 : 3) ? 3 : 2;
  const names = [...new Set(items.map(({ frame }) => frame))];
  const shape = ({ covariance }) =>
    UPPER.map(([i, k]) => (k < dimension ? CHI_SQUARE_95[dimension] * covariance[i][k] : 0));
  return new Marks({
    ids: items.map(({ id }) => `${id}`),
    dimension,
    frames: names.map((name) => ({ name, space: name })),
    frame_of: items.map(({ frame }) => names.indexOf(frame)),
    positions: items.flatMap(({ mean }) => [mean[0], mean[1], dimension === 3 ? mean[2] : 0]),
    shapes: items.flatMap(shape),
    errors: [],
    disputed: items.flatMap(({ disputed }, row) => (disputed ? [row] : [])),
    sighted_s: [],
  });
}

const live = new Room();
