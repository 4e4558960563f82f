// The live page. It asks its server once a second, and not at all while it is hidden.

const POLL_MS = 1000;
const PATIENCE_MS = 4000; // The server answers within two seconds, whatever the robots do.
const STATE_BADGES = { settled: "held", behind: "warn", stalled: "broken", down: "broken" };

class Live {
  fleet = null;
  lost = false; // The server didn't answer in time when it was last asked.
  trails = new Map(); // The paths of the robots that no simulator places.
  trailEdition = 0;

  constructor() {
    byId("name").textContent = DATA.name;
    this.map = new MapView(byId("map"), DATA.ground, { onPick: (robot) => this.pick(robot) });
    this.roster = new Roster((robot) => this.pick(robot));
    for (const button of byId("faults").children) button.onclick = () => this.inject(button.value);
    const follow = () => {
      const asked = location.hash.slice(1);
      const known = DATA.robots.includes(asked);
      this.pick(known ? asked : (this.picked?.robot ?? DATA.robots[0]));
      if (known || !asked) return;
      this.picked.outcome = `the fleet has no robot ${asked}`;
      this.showPicked();
    };
    addEventListener("hashchange", follow);
    follow();
    this.keepUp();
  }

  /** The buttons act on this robot from now on, so nothing of the last one may stay beside them. */
  pick(robot) {
    history.replaceState(null, "", `#${robot}`);
    if (robot === this.picked?.robot) return;
    const place = DATA.robots.indexOf(robot);
    this.picked = { robot, place, edition: 0, belief: null, landmarks: null, path: null, outcome: "" };
    this.show();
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
    const overdue = setTimeout(() => {
      this.lost = true;
      this.show();
    }, PATIENCE_MS);
    const answers = await Promise.all([
      ask("fleet"),
      ask(`robots/${picked.robot}/belief/${picked.edition}`),
      ask(`paths/${this.trailEdition}`),
    ]);
    clearTimeout(overdue);
    const [fleet, belief, trails] = answers;
    this.lost = answers.includes(null);
    if (this.lost) return this.show();
    if (fleet.standings.length !== DATA.robots.length) return location.reload(); // A vehicle was added.
    Object.assign(this, { fleet, heard: new Date() });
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
    this.show();
  }

  async inject(action) {
    const { picked } = this;
    const { state } = this.fleet.standings[picked.place];
    const warning = `Robot ${picked.robot} is not down. Kill it and start it again?`;
    if (action === "restart" && state !== "down" && !confirm(warning)) return;
    Object.assign(picked, { acting: true, outcome: "…" });
    this.showPicked();
    const outcome = await ask(`robots/${picked.robot}/faults`, {
      method: "POST",
      body: JSON.stringify({ do: action }),
    });
    picked.outcome = outcome?.done ?? outcome?.error ?? "the fleet doesn't answer";
    if (outcome?.done && action === "heal" && STOPPED.includes(state))
      picked.outcome = `robot ${picked.robot}'s radio is back, but it is still ${state}`;
    await this.update();
    picked.acting = false;
    this.showPicked();
  }

  /** While measurements flow, a robot that is not behind is doing all that it can. */
  wordsOf({ state, lag_s }) {
    if (mayBeBehind({ state, lag_s })) return "may be behind";
    if (state === "catching_up") return this.fleet.quiet_for_s === null ? "keeping up" : "catching up";
    return { silent: "not heard from", unasked: "not asked yet" }[state] ?? state;
  }

  show() {
    document.body.classList.toggle("lost", this.lost);
    if (this.lost) this.showLoss();
    else if (this.fleet) this.showFleet();
    this.showPicked();
    if (!this.fleet) return;
    const unknown = { state: "silent", why: "", lag_s: 0, alone: false };
    this.standings = this.fleet.standings.map((standing) => (this.lost ? unknown : standing));
    this.roster.show(this.standings, this.picked.place, (standing) => this.wordsOf(standing));
    this.showMap();
  }

  showLoss() {
    const ended = this.fleet?.answered;
    badge(
      byId("phase"),
      ended ? "the run has ended" : "the fleet has stopped, or doesn't answer",
      ended ? "unchecked" : "broken",
    );
    byId("progress").hidden = true;
    const report =
      DATA.report && `${ended ? "after the audit" : "if the run finished"}, its report is ${DATA.report}`;
    const heard = this.heard && `last heard at ${this.heard.toLocaleTimeString("en-GB")}`;
    byId("summary").textContent = [heard, report].filter(Boolean).join(" · ");
  }

  showFleet() {
    const { shift_s, quiet_for_s, answered, standings, median_lag_s, plots } = this.fleet;
    const count = (test) => standings.filter(test).length;
    const up = count(({ state }) => !STOPPED.includes(state));
    const [settled, silent, unasked] = ["settled", "silent", "unasked"].map((wanted) =>
      count(({ state }) => state === wanted),
    );
    const behind = count(isBehind) - silent;
    const parts = Math.max(...standings.map(({ group }) => group)) + 1;
    const troubles = [
      ...[...STOPPED, "stalled"].map((state) => [count((each) => each.state === state), state]),
      [parts > 1 && parts, "radio groups"],
    ].flatMap(([number, what]) => (number ? [`${number} ${what}`] : []));
    const phase = byId("phase");
    if (answered) badge(phase, "the run's own checks", "unchecked");
    else if (quiet_for_s === null)
      badge(phase, `${clockText(shift_s)} of ${clockText(DATA.duration_s)}`, "unchecked");
    else if (settled === standings.length) badge(phase, "settled", "held");
    else if (troubles.length) badge(phase, `not whole: ${troubles.join(", ")}`, "warn");
    else badge(phase, DATA.duration_s ? `settling for ${durationText(quiet_for_s)}` : "running", "unchecked");
    Object.assign(byId("progress"), { hidden: quiet_for_s !== null, value: shift_s / DATA.duration_s || 0 });
    const counts = [
      `${up} of ${counted(standings.length, "robot")} up`,
      DATA.stations.length && `${DATA.stations.length} of them fixed`,
      counted(parts, "radio group"),
      (behind || !(settled || silent || unasked)) && `${behind || "none"} behind`,
      silent && `${silent} not heard from`,
      unasked && `${unasked} not asked yet`,
      settled && `${settled} settled`,
    ];
    byId("summary").textContent = answered
      ? "the answers are saved; now the run restarts a robot and cuts them all off"
      : counts.filter(Boolean).join(" · ");
    byId("typical").textContent =
      median_lag_s >= 1 ? `The median robot lags by ${durationText(median_lag_s)}, as last solved.` : "";
    byId("catching").textContent = this.wordsOf({ state: "catching_up" });
    byId("plots").replaceChildren(
      ...plots.map((text) => new DOMParser().parseFromString(text, "image/svg+xml").documentElement),
    );
  }

  showPicked() {
    const { robot, place, belief, landmarks, acting, outcome } = this.picked;
    const standing = this.lost ? null : this.fleet?.standings[place];
    const answering = standing && belief?.answering && !STOPPED.includes(standing.state);
    byId("title").textContent =
      `${["Robot", "Control room"][DATA.stations.indexOf(robot) + 1] ?? "Relay"} ${robot}`;
    badge(
      byId("state"),
      standing ? this.wordsOf(standing) : "",
      STATE_BADGES[standing?.state] ?? "unchecked",
    );
    const silence = `${this.lost ? "the fleet" : "it"} doesn't answer${landmarks ? "; this is its last map" : ""}`;
    const reasons = answering
      ? [...whyOf(standing), belief.account.reason]
      : belief || this.lost
        ? [silence]
        : [];
    byId("reason").textContent = [...new Set(reasons)].filter(Boolean).join("; ");
    byId("outcome").textContent = outcome;
    byId("facts").replaceChildren(
      ...Object.entries(belief && !this.lost ? factsOf(belief, landmarks, answering) : {}).map(
        ([name, text]) => element("tr", {}, element("th", {}, name), element("td", {}, text)),
      ),
    );
    const useful = standing &&
      !acting && {
        isolate: !standing.cut_off,
        heal: standing.cut_off || DATA.elsewhere.includes(robot), // Only its own machine knows.
        kill: standing.state !== "down",
        restart: true,
      };
    for (const button of byId("faults").children) button.disabled = !useful?.[button.value];
  }

  showMap() {
    const { fleet, picked, standings } = this;
    const positions = fleet.positions === null ? null : unpacked(fleet.positions, Float64Array);
    const pathOf = (robot) => (robot === picked.robot && picked.path) || this.trails.get(robot);
    const ages = picked.belief?.account?.peer_ages_s ?? {};
    const style = getComputedStyle(document.body);
    const robots = DATA.robots.map((id, place) => ({
      id,
      colour: style.getPropertyValue(`--${standings[place].state}`),
      fixed: DATA.stations.includes(id),
      label: shortName(id),
      stopped: STOPPED.includes(standings[place].state),
      alone: standings[place].alone,
      standsOut: STOPPED.includes(standings[place].state) || standings[place].alone,
      about: [
        this.wordsOf(standings[place]),
        ...whyOf(standings[place]),
        ...(id in ages ? [`robot ${picked.robot}'s news of it is ${durationText(ages[id])} old`] : []),
      ],
      ...(positions && !Number.isNaN(positions[3 * place])
        ? { position: positions.subarray(3 * place, 3 * place + 3), space: MINE }
        : endOf(pathOf(id))),
    }));
    // Where every pair is linked, only the picked robot's links are drawn.
    const group = standings[picked.place].group;
    const star = standings.flatMap((other, place) =>
      group >= 0 && other.group === group ? [[picked.place, place, 0]] : [],
    );
    const paths = DATA.robots
      .map((robot, place) => ({ robot, place, marks: pathOf(robot) }))
      .filter((path) => path.marks);
    this.map.show({
      landmarks: picked.landmarks,
      paths,
      robots,
      links: this.lost ? [] : (fleet.links ?? star),
      picked: picked.robot,
      ages,
      now: this.lost ? NaN : picked.belief?.now_s,
    });
  }
}

/** Of a robot that doesn't answer, only what stays true is given, and with its age. */
function factsOf({ account, heard_ago_s, fetched_ago_s }, landmarks, answering) {
  const asOf = (seconds) => (seconds > 2 || !answering ? `, as of ${durationText(seconds)} ago` : "");
  const facts = {
    Map: landmarks
      ? counted(landmarks.count, "landmark") + asOf(fetched_ago_s)
      : answering
        ? "on its way"
        : "unknown",
    Stored: account
      ? counted(account.acknowledged + 1, "measurement") + (answering ? "" : asOf(heard_ago_s))
      : "unknown",
  };
  if (!answering) return facts;
  const ages = Object.values(account.peer_ages_s);
  return {
    ...facts,
    Peers: `${account.peers.length} in reach, news from ${ages.length}`,
    News: ages.length
      ? `newest ${durationText(Math.min(...ages))}, oldest ${durationText(Math.max(...ages))}`
      : "none",
    ...(account.noise_scale > 1.05 && { Noise: `${account.noise_scale.toFixed(2)} times that stated` }),
  };
}

/** The answer's JSON, or null if none came. */
function ask(path, options = {}) {
  return fetch(path, { signal: AbortSignal.timeout(30000), ...options })
    .then((answer) => answer.json())
    .catch(() => null);
}

function clockText(seconds) {
  const [hours, minutes, rest] = [seconds / 3600, (seconds / 60) % 60, seconds % 60].map(Math.floor);
  const padded = (value) => `${value}`.padStart(2, "0");
  return hours ? `${hours}:${padded(minutes)}:${padded(rest)}` : `${minutes}:${padded(rest)}`;
}

const live = new Live();
