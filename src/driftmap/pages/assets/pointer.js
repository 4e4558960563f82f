// The mouse, a finger and the keyboard on the map, and the figures of whatever they point at.

const POINTING_PX = 10;
const PAN_PX = 60;
const KEYS = "Arrows move, + and − zoom, N and P go to the next and the previous landmark.";

class Pointer {
  hovering = null; // The mouse's pixel.
  held = null; // What was tapped or found: a landmark's {id}, or a pose's {id, robot}.
  dragged = null;

  constructor(map) {
    this.map = map;
    const { canvas } = map;
    canvas.onpointerdown = (event) => {
      this.dragged = { far: 0, x: event.clientX, y: event.clientY };
      canvas.setPointerCapture(event.pointerId);
    };
    canvas.onpointermove = (event) => this.move(event);
    canvas.onpointerup = (event) => {
      if (this.dragged?.far < 4)
        this.tap(event.offsetX, event.offsetY, event.pointerType === "touch" ? 2 : 1);
      this.dragged = null;
    };
    canvas.onpointercancel = () => (this.dragged = null);
    canvas.onpointerleave = () => this.hover(null);
    canvas.onwheel = (event) => {
      if (map.scrolls && document.activeElement !== canvas) return;
      event.preventDefault();
      map.zoom(Math.exp(-clamp(event.deltaY, -150, 150) / 400), event.offsetX, event.offsetY);
    };
    canvas.onkeydown = (event) => this.press(event);
    canvas.onfocus = canvas.onblur = () => map.repaint();
  }

  hover(pixel) {
    this.hovering = pixel;
    this.explain();
  }

  hold(held) {
    Object.assign(this, { held, hovering: null });
    this.map.repaint();
  }

  move(event) {
    const { map, dragged } = this;
    if (!dragged) return this.hover([event.offsetX, event.offsetY]);
    const [dx, dy] = [event.clientX - dragged.x, event.clientY - dragged.y];
    this.dragged = { far: dragged.far + Math.hypot(dx, dy), x: event.clientX, y: event.clientY };
    if (this.dragged.far < 4) return;
    if (event.shiftKey && map.choices.view === "tilted") map.camera.orbit(dx, dy);
    else map.camera.pan(dx, dy);
    this.hovering = null;
    map.moved();
  }

  tap(x, y, reach) {
    const robot = this.robotAt(x, y, reach);
    const found = this.markAt(x, y, reach);
    if (robot) this.map.onPick(robot.id);
    this.hold(found && !robot ? { id: found.target.marks.ids[found.i], robot: found.target.robot } : null);
  }

  press(event) {
    const { map } = this;
    const pan = (dx, dy) => {
      map.camera.pan(dx * PAN_PX, dy * PAN_PX);
      map.moved();
    };
    const step = (by) => {
      const ids = map.scene.landmarks?.ids ?? [];
      const from = this.held && !this.held.robot ? ids.indexOf(this.held.id) : Math.min(-by, 0);
      map.goTo(ids.at((from + by) % ids.length));
    };
    const action = {
      arrowleft: () => pan(1, 0),
      arrowright: () => pan(-1, 0),
      arrowup: () => pan(0, 1),
      arrowdown: () => pan(0, -1),
      "+": () => map.choose("closer"),
      "=": () => map.choose("closer"),
      "-": () => map.choose("further"),
      n: () => step(1),
      p: () => step(-1),
      escape: () => this.hold(null),
    }[event.key.toLowerCase()];
    if (!action || event.ctrlKey || event.metaKey || event.altKey) return;
    event.preventDefault();
    action();
  }

  robotAt(x, y, reach = 1) {
    const gap = ([, at]) => Math.hypot(at[0] - x, at[1] - y);
    return this.map.painter?.placedRobots
      .filter((each) => gap(each) < reach * POINTING_PX)
      .sort((a, b) => gap(a) - gap(b))[0]?.[0];
  }

  /** The nearest landmark or, failing that, the nearest pose: a path passes close by every landmark. */
  markAt(x, y, reach = 1) {
    const nearestOf = (targets) => {
      let best = null;
      for (const target of targets) {
        for (const i of target.shown) {
          const gap = Math.hypot(target.pixels[2 * i] - x, target.pixels[2 * i + 1] - y);
          if (gap <= (best?.gap ?? reach * POINTING_PX)) best = { gap, target, i };
        }
      }
      return best;
    };
    const targets = this.map.painter?.targets ?? [];
    return nearestOf(targets.filter((target) => !target.robot)) ?? nearestOf(targets);
  }

  /** Called after each frame too, so that the figures are those of what is there now. */
  explain() {
    const { painter, controls, scene, canvas } = this.map;
    const about = ({ target, i }) => target.marks.describe(i, target.noun, scene.now);
    const robot = this.hovering && this.robotAt(...this.hovering);
    const found = this.hovering && this.markAt(...this.hovering);
    canvas.style.cursor = robot ? "pointer" : "";
    const target = this.held && painter?.targets.find((each) => each.robot === this.held.robot);
    const i = target?.shown.find((i) => target.marks.ids[i] === this.held.id);
    const at = i >= 0 ? target.pixels.subarray(2 * i, 2 * i + 2) : null;
    controls.ring(at);
    if (robot || found) {
      const things = [robot && [`robot ${robot.id}`, ...(robot.about ?? [])], found && about(found)];
      controls.point(things.filter(Boolean), ...this.hovering);
    } else if (at) controls.point([about({ target, i })], ...at);
    else controls.point([]);
  }
}
