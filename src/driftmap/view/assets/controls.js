// The controls and the legend that lie over the map. A control shows only while it has something to choose.

const LAYERS = {
  ellipses: "95% ellipses",
  paths: "Paths",
  robots: "Robots",
  links: "Radio links",
  truth: "Truth",
};
const MAGNIFICATIONS = [0.001, 0.01, 0.1, 1, 10, 100, 1000].flatMap((power) => [power, 2 * power, 5 * power]);

class Controls {
  /** `choose(name, value)` is told of each choice. */
  constructor(host, choose) {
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
    this.panel = element(
      "div",
      { className: "overlay controls" },
      element("div", { className: "layers" }, ...this.layers),
      row("Magnify", this.slider, this.times),
      ...Object.entries(this.selects).map(([name, input]) => row(titles[name], input)),
      element("button", { name: "fit", onclick: () => choose("fit") }, "Fit"),
    );
    this.legend = element("div", { className: "overlay legend" });
    this.tip = element("div", { className: "overlay tip", hidden: true });
    host.append(this.panel, this.legend, this.tip);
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
    this.legend.replaceChildren(...parts);
    this.legend.hidden = !parts.length;
  }

  point(lines, x, y) {
    this.tip.hidden = !lines;
    if (!lines) return;
    this.tip.replaceChildren(...lines.map((line, n) => element(n ? "div" : "b", {}, line)));
    const left =
      x + 16 + this.tip.offsetWidth > this.tip.parentNode.clientWidth
        ? x - 16 - this.tip.offsetWidth
        : x + 16;
    Object.assign(this.tip.style, {
      left: `${left}px`,
      top: `${Math.max(y - this.tip.offsetHeight - 8, 0)}px`,
    });
  }
}
