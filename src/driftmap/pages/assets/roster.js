// The live page's grid of robots, and its list of who is behind and why.

const NUMBERED_ROBOTS = 120;
const ROW = 20; // In a larger fleet, each row of so many is headed by its first robot's id.
const MOST_REASONS = 8;
const STOPPED = ["down", "paused", "starting"];
const isBehind = ({ state }) => !["settled", "catching_up", "unasked"].includes(state);
const BEHIND_S = 30;
/** Its last solve is that far behind, and only a fresh one can show whether it still is. */
const mayBeBehind = ({ state, lag_s }) => state === "catching_up" && lag_s > BEHIND_S;

/** The control room is C, and the relays are R1, R2 and so on. */
function shortName(robot) {
  const place = DATA.stations.indexOf(robot);
  return place < 0 ? robot : place ? `R${place}` : "C";
}

class Roster {
  constructor(pick) {
    this.button = (robot, text) =>
      element("button", { value: robot, ariaLabel: `robot ${robot}`, onclick: () => pick(robot) }, text);
    const names = DATA.robots.map(shortName);
    const named = names.length <= NUMBERED_ROBOTS && names.every((name) => name.length <= 3);
    this.chips = DATA.robots.map((robot, place) => this.button(robot, named ? names[place] : ""));
    const headed = (chip, place) => (named || place % ROW ? [chip] : [element("span", {}, chip.value), chip]);
    byId("robots").classList.toggle("many", !named);
    byId("robots").append(...this.chips.flatMap(headed));
  }

  /** `wordsOf(standing)` gives its state in words. */
  show(standings, picked, wordsOf) {
    this.chips.forEach((chip, place) => {
      chip.className = standings[place].state;
      chip.classList.toggle("alone", standings[place].alone);
      chip.ariaPressed = place === picked;
      chip.title = [`robot ${chip.value}: ${wordsOf(standings[place])}`, ...whyOf(standings[place])].join(
        "\n",
      );
    });
    this.listBehind(standings, wordsOf);
  }

  /** A row for each reason: robots that are not running first, then the furthest behind. */
  listBehind(standings, wordsOf) {
    const urgency = (each) =>
      STOPPED.includes(each.state) || each.state === "stalled" ? Number.MAX_VALUE : each.lag_s;
    const behind = standings
      .map((standing, place) => ({ ...standing, robot: DATA.robots[place] }))
      .filter(isBehind)
      .sort((a, b) => urgency(b) - urgency(a));
    const reasons = [
      ...grouped(behind, (each) => `${each.state} ${each.why} ${each.alone || each.group}`).values(),
    ];
    const rows = reasons.slice(0, MOST_REASONS).map((some) => {
      const [{ state, why, lag_s }] = some;
      const named = some.slice(0, MOST_NAMED).map(({ robot }) => robot);
      const lag = `${some.length > 1 ? "up to " : ""}${durationText(lag_s)} behind`;
      const said = state === "behind" ? [lag_s >= 1 && lag, why] : [wordsOf(some[0]), why];
      const more = some.length > named.length ? `and ${some.length - named.length} more · ` : "";
      return { state, named: named.sort((a, b) => a - b), text: more + said.filter(Boolean).join(": ") };
    });
    const list = byId("behind");
    const listed = JSON.stringify(rows.map(({ state, named }) => [state, named]));
    // Buttons that were replaced every second would lose clicks, and the keyboard's focus.
    if (list.dataset.listed !== listed)
      list.replaceChildren(
        ...rows.map(({ state, named }) =>
          element(
            "li",
            { className: state },
            ...named.map((robot) => this.button(robot, shortName(robot))),
            element("span"),
          ),
        ),
      );
    list.dataset.listed = listed;
    rows.forEach(({ text }, n) => (list.children[n].lastChild.textContent = text));
    const unlisted = reasons.slice(MOST_REASONS).flat().length;
    const nobody = standings.some((x) => x.state === "unasked" || mayBeBehind(x)) ? "Asking." : "Nobody.";
    byId("unlisted").textContent = !behind.length ? nobody : unlisted ? `And ${unlisted} more.` : "";
  }
}

function whyOf({ why, lag_s }) {
  return [
    why,
    lag_s >= 1 && `its news is ${durationText(lag_s)} behind its peers' logs, as last solved`,
  ].filter(Boolean);
}
