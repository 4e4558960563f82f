"""A table that says which way tags face, and a detector that gives their rotations."""

import numpy as np
import pytest

from driftmap.formats.bags.settings import Settings
from driftmap.formats.bags.surveys import surveys_of
from driftmap.geometry import GROUPS
from driftmap.model.errors import InputError
from driftmap.model.measurements import Sighting, Survey
from tests.bridge.test_window import Played, assert_same
from tests.engines.clustered.fleet.table import Table
from tests.formats.bag_writer import SPACE, Drive, pose, write_bag
from tests.formats.test_bag_forms import is_tag, read

# A detector's axes in those of a tag that hangs upright, whose x is out of the wall.
Z_OUT, Z_IN = np.array([0, 0, 0, 0.5, 0.5, 0.5, 0.5]), np.array([0, 0, 0, -0.5, -0.5, 0.5, 0.5])
DRIVE, TAG, YAW = Drive(1, 2.0), 3, 2.0


def messages(axes, listed=False):
    """Only one tag is in view."""
    hung, own = SPACE.compose(pose(*DRIVE.tags[TAG], yaw=YAW), axes), f"tag36h11:{TAG}"
    seen = (x for x in DRIVE.messages() if x.child == own)
    seen = (x.but(value=SPACE.between(SPACE.compose(DRIVE.at(x.t), DRIVE.camera), hung)) for x in seen)
    seen = (x.but(topic="/tags", ids=(TAG,)) if listed else x for x in seen)
    return [*(x for x in DRIVE.messages() if not is_tag(x)), *seen]


def table_in(folder, text):
    (path := folder / "tags.csv").write_text(text)
    return str(path)


@pytest.mark.parametrize("dim", [2, 3])
@pytest.mark.parametrize(("axes", "listed"), [(Z_OUT, False), (Z_IN, True)])
def test_one_tag_places_the_vehicle(tmp_path, dim, axes, listed):
    x, y, z = DRIVE.tags[TAG]
    surveys = table_in(tmp_path, f"id,x,y,z,facing\n{TAG},{x},{y},{z},{90 - np.degrees(YAW)}")
    settings = {"dimension": dim, "tags": "/tags" if listed else "/tf"}
    log = read(write_bag(tmp_path / "a", messages(axes, listed)), surveys=surveys, **settings)
    answer = Table({0: log}).rest().pose(0)
    assert answer.frame == "mine"
    true = DRIVE.at(2.0)
    true = true if dim == 3 else np.append(true[:2], SPACE.log(true)[-1])
    assert GROUPS[dim].difference(np.array(answer.mean), true) == pytest.approx(0, abs=0.005)
    live = Played(messages(axes, listed), sigma_rad=0.1, **settings).made
    assert_same(live, read(tmp_path / "a", sigma_rad=0.1, **settings))


def test_other_sightings_give_positions(tmp_path):
    def models(name, messages, **settings):
        return {
            m.model for m in read(write_bag(tmp_path / name, messages), **settings) if isinstance(m, Sighting)
        }

    on_its_side = SPACE.compose(Z_OUT, pose(yaw=np.pi / 2))
    assert models("unasked", messages(Z_OUT)) == {"position"}
    assert models("no rotation", DRIVE.messages(), sigma_rad=0.1) == {"position"}
    assert models("on its side", messages(on_its_side), sigma_rad=0.1, dimension=3) == {"position"}
    assert models("in plan", messages(on_its_side), sigma_rad=0.1) == {"pose"}
    assert models("on the roof", messages(pose(yaw=1.0)), sigma_rad=0.1) == {"position"}


@pytest.mark.parametrize(
    "text",
    [
        "id,x,y,yaw,sigma_rad\n1,2,3,0.5235987756,0.01745329252",
        "id;x;y;Yaw (deg);Sigma [°];Azimuth\n1;2;3;30,0;1;77",
        "Point,Easting,Northing,Facing,sigma_deg\n1,2,3,60,1",
        "id,x,y,facing_gon,angle sigma (deg)\n1,2,3,66.66666667,1",
    ],
)
def test_a_direction_in_any_unit(tmp_path, text):
    (found,) = surveys_of(Settings(surveys=table_in(tmp_path, text)), lambda _: None)
    survey = found.measurement(0, 0.0, 2)
    assert survey.model == "pose"
    assert survey.value + survey.sigma == pytest.approx([2, 3, np.pi / 6, 0.01, 0.01, np.pi / 180])
    assert found.measurement(0, 0.0, 3) == Survey(
        seq=0, t=0, landmark=1, value=[2, 3, 0], sigma=[0.01, 0.01, 1e6]
    )


@pytest.mark.parametrize(
    ("text", "cause"),
    [
        ("id,x,y,yaw\n1,2,3,0\n2,3,4,90", "If it is in degrees"),
        ("id,x,y,yaw,facing\n1,2,3,0,90", "both a yaw and a facing"),
        ("id,x,y,yaw (mm)\n1,2,3,0", "degrees or radians"),
        ("id,x,y,yaw,sigma_rad\n1,2,3,0,0", "above zero"),
    ],
)
def test_a_doubtful_direction_is_refused(tmp_path, text, cause):
    with pytest.raises(InputError, match=cause):
        surveys_of(Settings(surveys=table_in(tmp_path, text)), lambda _: None)
