// The controls and the legend that lie over the map. A control shows only while it has something to choose.

const LAYERS = {
  ellipses: "95% ellipses",
  paths: "Paths",
  robots: "Robots",
  links: "Radio links",
  truth: "Truth",
};
const MOST_NAMED = 6;
const MAGNIFICATIONS = [0.001, 0.01, 0.1, 1, 10, 100, 1000].flatMap((power) => [power, 2 * power, 5 * power]);

class Controls {
  /** `choose(name, value)` is told of each choice. `find(text)` says why, if it finds nothing. */
  constructor(host, choose, find) {
    this.find = find;
    const row = (text, ...inputs) => element("label", {}, element("span", {}, text), ...inputs);
    const select = (name) =>
      element("select", { name, onchange: (event) => choose(name, event.target.value) });
    this.layers = Object.entries(LAYERS).map(([name, text]) => {
      const box = element("input", { type: "checkbox", name, onchange: () => choose(name, box.checked) });
      return element("label", { className: "layer" }, box, text);
    });
    this.selects = {
      colour: select("colour"),
      space: select("space"),
      level: select("level"),
      view: select("view"),
    };
    this.slider = element("input", {
      type: "range",
      name: "magnify",
      min: 0,
      max: MAGNIFICATIONS.length - 1,
    });
    this.slider.oninput = () => choose("magnify", MAGNIFICATIONS[this.slider.value]);
    this.times = element("output");
    const titles = { colour: "Colour", space: "Frame", level: "Level", view: "View" };
    const wanted = element("input", { type: "search", name: "find", placeholder: "landmark id, or robot 3" });
    this.missing = element("span", { className: "warn", role: "status" });
    wanted.oninput = () => this.missing.replaceChildren();
    this.search = () => this.missing.replaceChildren(find(wanted.value) ?? "");
    wanted.onkeydown = (event) => event.key === "Enter" && this.search();
    const button = (name, text, ariaLabel) =>
      element("button", { name, ariaLabel, onclick: () => choose(name) }, text);
    this.panel = element(
      "div",
      { className: "overlay controls" },
      element("div", { className: "layers" }, ...this.layers),
      row("Magnify", this.slider, this.times),
      ...Object.entries(this.selects).map(([name, input]) => row(titles[name], input)),
      element(
        "div",
        {},
        button("fit", "Fit"),
        button("closer", "+", "zoom in"),
        button("further", "−", "zoom out"),
      ),
      row("Find", wanted, this.missing),
    );
    this.legend = element("div", { className: "overlay legend" });
    this.disputed = element("div", { className: "disputed" });
    this.key = element("div");
    this.legend.append(this.disputed, this.key);
    this.tip = element("div", { className: "overlay tip", role: "tooltip", hidden: true });
    this.mark = element("div", { className: "ring", hidden: true });
    host.append(this.mark, this.panel, this.legend, this.tip);
  }

  /** `offered` has, for each layer, whether it exists and, for each list, its [value, text] pairs. */
  offer(offered, chosen) {
    for (const label of this.layers) {
      const box = label.firstChild;
      label.hidden = !offered[box.name];
      box.checked = chosen[box.name];
    }
    for (const [name, select] of Object.entries(this.selects)) {
      const listed = JSON.stringify(offered[name]);
      // Touching a list that hasn't changed would close it under the user's hand.
      if (select.dataset.listed !== listed)
        select.replaceChildren(...offered[name].map(([value, text]) => new Option(text, value)));
      if (select.value !== chosen[name]) select.value = chosen[name];
      select.dataset.listed = listed;
      select.parentNode.hidden = offered[name].length < 2;
    }
  }

  /** A button for each of the first disputed tags. */
  listDisputed(ids) {
    if (this.disputed.dataset.listed === ids.join()) return;
    this.disputed.dataset.listed = ids.join();
    const buttons = ids
      .slice(0, MOST_NAMED)
      .map((id) => element("button", { onclick: () => this.find(id) }, id));
    this.disputed.replaceChildren(
      ...(ids.length ? [`◇ ${counted(ids.length, "disputed tag")}`, ...buttons] : []),
    );
  }

  explain(colouring, magnify, notes) {
    this.slider.value = MAGNIFICATIONS.indexOf(magnify);
    this.times.textContent = `×${magnify}`;
    const parts = notes.map((note) => element("div", { className: "quiet" }, note));
    if (colouring) {
      const bar = element("div", { className: "ramp" });
      bar.style.background = `linear-gradient(to right, ${colouring.colours.slice(0, SHADES)})`;
      const labels = element(
        "div",
        { className: "ends" },
        ...colouring.labels.map((text) => element("span", {}, text)),
      );
      const unknown = colouring.unknown ? [element("span", { className: "unknown" }, colouring.unknown)] : [];
      parts.unshift(
        colouring.title,
        element("div", { className: "scale" }, element("div", {}, bar, labels), ...unknown),
      );
    }
    this.key.replaceChildren(...parts);
    this.legend.hidden = !this.legend.textContent;
  }

  ring(at) {
    this.mark.hidden = !at;
    if (at) Object.assign(this.mark.style, { left: `${at[0]}px`, top: `${at[1]}px` });
  }

  /** Each thing is a title and more lines. */
  point(things, x, y) {
    this.tip.hidden = !things.length;
    if (!things.length) return;
    this.tip.replaceChildren(
      ...things.flatMap((lines) => lines.map((line, n) => element(n ? "div" : "b", {}, line))),
    );
    const fits = x + 16 + this.tip.offsetWidth <= this.tip.parentNode.clientWidth;
    const left = fits ? x + 16 : Math.max(x - 16 - this.tip.offsetWidth, 0);
    Object.assign(this.tip.style, {
      left: `${left}px`,
      top: `${Math.max(y - this.tip.offsetHeight - 12, 0)}px`,
    });
  }
}
