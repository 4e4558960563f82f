// The report's map: the answers that the run saved.

const map = new MapView(byId("map"), DATA.ground, { scrolls: true });
const paths = DATA.paths.map(({ robot, path }, place) => ({ robot, place, marks: new Marks(path) }));
map.show({
  landmarks: new Marks(DATA.landmarks),
  paths,
  robots: paths.map(({ robot, place, marks }) => ({ id: robot, group: place, ...endOf(marks) })),
});
