// The report's map: the answers that the run saved.

const map = new MapView(byId("map"), DATA.ground, { scrolls: true, onPick: (robot) => choose(robot) });
const paths = DATA.paths.map(({ robot, path }, place) => ({ robot, place, marks: new Marks(path) }));
const robots = paths.map(({ robot, place, marks }) => ({
  id: robot,
  colour: robotColour(place),
  ...endOf(marks),
}));

/** Shows that robot's landmarks if the file holds them, or else those of the whole fleet. */
function choose(robot) {
  const held = robot in DATA.maps ? robot : "fleet";
  byId("whose").value = held;
  map.show({ landmarks: new Marks(DATA.maps[held]), paths, robots, picked: held === "fleet" ? null : held });
}

byId("whose").onchange = (event) => choose(event.target.value);
for (const button of document.querySelectorAll("#groups button")) {
  button.onclick = () => {
    choose(button.dataset.map);
    map.goTo(button.dataset.id, button.dataset.robot);
    byId("map").scrollIntoView({ block: "nearest" });
  };
}
choose("fleet");
