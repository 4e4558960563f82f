from dataclasses import replace

import numpy as np

from driftmap.model.answers import Snapshot
from driftmap.model.beliefs import Estimates, Evidence

TAGS = Estimates(np.array([3, 8]), ["mine"] * 2, np.zeros((2, 2)), np.tile(np.eye(2), (2, 1, 1)))
EVIDENCE = Evidence({3: np.array([[0, 2000]])}, np.empty((0, 2), dtype=np.int64))


def test_a_clean_answer_names_no_dispute_and_no_anonymous_track():
    text = Snapshot(0, None, TAGS, Estimates.empty(), EVIDENCE).to_json()
    assert b"disputed" not in text and b"anonymous" not in text


def test_disputes_and_anonymous_tracks_survive_json_and_selection():
    tags = replace(TAGS, disputed=np.array([8]))
    evidence = replace(EVIDENCE, anonymous=np.array([[3, 40, 179, 8, 0]]))
    text = Snapshot(0, None, tags, Estimates.empty(), evidence).to_json()
    assert text.count(b'"disputed":true') == 1 and b'"anonymous":[[3,40,179,8]]' in text
    back = Snapshot.from_json(text)
    assert back.evidence.anonymous.tolist() == [[3, 40, 179, 8, 0]]
    assert [back.landmarks.where(tags.ids == tag).disputed.tolist() for tag in (3, 8)] == [[], [8]]
