// The live page. It asks its server once a second, and not at all while it is hidden.

const POLL_MS = 1000;
const STATE_BADGES = { settled: "held", stalled: "broken", down: "broken" };
const words = (state) => state.replace("_", " ");

class Live {
  fleet = null;
  trails = new Map(); // Each robot's path, where no simulator says where the robots are.
  trailEdition = 0;

  constructor() {
    byId("name").textContent = DATA.name;
    this.map = new MapView(byId("map"), DATA.ground, { onPick: (robot) => this.pick(robot) });
    const named = DATA.robots.length <= 60 && DATA.robots.every((robot) => robot.length <= 3);
    this.chips = DATA.robots.map((robot) =>
      element(
        "button",
        { value: robot, ariaLabel: `robot ${robot}`, onclick: () => this.pick(robot) },
        named ? robot : "",
      ),
    );
    byId("robots").classList.toggle("many", !named);
    byId("robots").append(...this.chips);
    for (const button of byId("faults").children) button.onclick = () => this.inject(button.value);
    const asked = location.hash.slice(1);
    this.pick(DATA.robots.includes(asked) ? asked : DATA.robots[0]);
    this.keepUp();
  }

  pick(robot) {
    this.picked = {
      robot,
      place: DATA.robots.indexOf(robot),
      edition: 0,
      belief: null,
      landmarks: null,
      path: null,
    };
    history.replaceState(null, "", `#${robot}`);
    // The buttons act on this robot from now on, so nothing of the last one may stay beside them.
    byId("title").textContent = `Robot ${robot}`;
    for (const id of ["state", "reason", "facts", "outcome"]) byId(id).replaceChildren();
    if (this.fleet) this.update();
  }

  async keepUp() {
    for (;;) {
      const due = new Promise((resolve) => setTimeout(resolve, POLL_MS));
      if (!document.hidden) await this.update();
      await due;
    }
  }

  async update() {
    const { picked } = this;
    const answers = await Promise.all([
      ask("fleet"),
      ask(`robots/${picked.robot}/belief/${picked.edition}`),
      this.fleet?.positions === null ? ask(`paths/${this.trailEdition}`) : [],
    ]);
    const [fleet, belief, trails] = answers;
    if (answers.includes(null))
      return badge(byId("phase"), "the fleet has stopped, or doesn't answer", "broken");
    this.fleet = fleet;
    picked.belief = belief;
    if (belief.landmarks)
      Object.assign(picked, {
        edition: belief.edition,
        landmarks: new Marks(belief.landmarks),
        path: new Marks(belief.path),
      });
    for (const { robot, edition, path } of trails) {
      this.trails.set(robot, new Marks(path));
      this.trailEdition = Math.max(this.trailEdition, edition);
    }
    if (picked !== this.picked) return;
    this.showFleet();
    this.showPicked();
    this.showMap();
  }

  async inject(action) {
    byId("outcome").textContent = "…";
    const outcome = await ask(`robots/${this.picked.robot}/faults`, {
      method: "POST",
      body: JSON.stringify({ do: action }),
    });
    byId("outcome").textContent = outcome?.done ?? outcome?.error ?? "the fleet doesn't answer";
    await this.update();
  }

  showFleet() {
    const { shift_s, quiet_for_s, states, groups, isolated, plots } = this.fleet;
    const settled = states.filter((state) => state === "settled").length;
    const up = groups.filter((group) => group >= 0).length;
    if (quiet_for_s === null)
      badge(byId("phase"), `${clockText(shift_s)} of ${clockText(DATA.duration_s)}`, "unchecked");
    else if (up && settled === up) badge(byId("phase"), "settled", "held");
    else
      badge(
        byId("phase"),
        DATA.duration_s ? `settling for ${durationText(quiet_for_s)}` : "running",
        "unchecked",
      );
    Object.assign(byId("progress"), { hidden: quiet_for_s !== null, value: shift_s / DATA.duration_s || 0 });
    byId("summary").textContent =
      `${up} of ${counted(states.length, "robot")} up · ${counted(Math.max(...groups) + 1, "radio group")} · ${settled} settled`;
    this.chips.forEach((chip, place) => {
      chip.className = states[place];
      chip.classList.toggle("isolated", isolated.includes(place));
      chip.ariaPressed = place === this.picked.place;
      chip.title = `robot ${chip.value}: ${words(states[place])}`;
    });
    byId("plots").replaceChildren(
      ...plots.map((text) => new DOMParser().parseFromString(text, "image/svg+xml").documentElement),
    );
  }

  showPicked() {
    const { place, belief, landmarks } = this.picked;
    const answering = belief.answering && this.fleet.groups[place] >= 0;
    const state = answering ? belief.state : this.fleet.states[place];
    const cutOff = this.fleet.isolated.includes(place);
    badge(byId("state"), words(state) + (cutOff ? ", cut off" : ""), STATE_BADGES[state] ?? "unchecked");
    byId("reason").textContent = answering
      ? belief.reason
      : `it doesn't answer${landmarks ? "; this is its last map" : ""}`;
    const ages = Object.values(belief.peer_ages_s);
    const late = belief.fetched_ago_s > 2 ? `, as of ${durationText(belief.fetched_ago_s)} ago` : "";
    const facts = {
      Map: landmarks ? `${counted(landmarks.count, "landmark")}${late}` : "not yet fetched",
      Stored: counted(belief.acknowledged + 1, "measurement"),
      Peers: `${belief.in_reach} in reach, news from ${ages.length}`,
      News: ages.length
        ? `newest ${durationText(Math.min(...ages))}, oldest ${durationText(Math.max(...ages))}`
        : "none",
      ...(belief.noise_scale > 1.05 && { Noise: `${belief.noise_scale.toFixed(2)} times that stated` }),
    };
    const rows = Object.entries(facts).map(([name, text]) =>
      element("tr", {}, element("th", {}, name), element("td", {}, text)),
    );
    byId("facts").replaceChildren(...rows);
    // Only a robot's own machine knows whether it is cut off, so healing is always on offer.
    const pointless = { isolate: cutOff, kill: state === "down" };
    for (const button of byId("faults").children) button.disabled = Boolean(pointless[button.value]);
  }

  showMap() {
    const { fleet, picked } = this;
    const positions = fleet.positions === null ? null : unpacked(fleet.positions, Float64Array);
    const pathOf = (robot) => (robot === picked.robot && picked.path) || this.trails.get(robot);
    const ages = picked.belief.peer_ages_s;
    const robots = DATA.robots.map((id, place) => ({
      id,
      state: fleet.states[place],
      group: fleet.groups[place],
      isolated: fleet.isolated.includes(place),
      about: [
        words(fleet.states[place]),
        ...(id in ages ? [`robot ${picked.robot}'s news of it is ${durationText(ages[id])} old`] : []),
      ],
      ...(positions
        ? { position: positions.subarray(3 * place, 3 * place + 3), space: MINE }
        : endOf(pathOf(id))),
    }));
    // Where every pair is linked, only the picked robot's links are drawn.
    const group = fleet.groups[picked.place];
    const star = robots.flatMap((robot, place) =>
      group >= 0 && robot.group === group ? [[picked.place, place, 0]] : [],
    );
    const paths = DATA.robots
      .map((robot, place) => ({ robot, place, marks: pathOf(robot) }))
      .filter((path) => path.marks);
    this.map.show({
      landmarks: picked.landmarks,
      paths,
      robots,
      links: fleet.links ?? star,
      picked: picked.robot,
      ages,
    });
  }
}

/** The answer's JSON, or null if none came. */
function ask(path, options = {}) {
  return fetch(path, { signal: AbortSignal.timeout(30000), ...options })
    .then((answer) => answer.json())
    .catch(() => null);
}

function badge(target, text, kind) {
  Object.assign(target, { textContent: text, className: `badge ${kind}` });
}

function clockText(seconds) {
  const [hours, minutes, rest] = [seconds / 3600, (seconds / 60) % 60, seconds % 60].map(Math.floor);
  const padded = (value) => `${value}`.padStart(2, "0");
  return hours ? `${hours}:${padded(minutes)}:${padded(rest)}` : `${minutes}:${padded(rest)}`;
}

const live = new Live();
