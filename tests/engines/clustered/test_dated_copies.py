"""A term that lists a repeated survey is as new as that survey."""

from dataclasses import replace

from driftmap.engines.clustered.wire.singles import Single, checksum_of_survey
from driftmap.model.measurements import Survey
from tests.engines.clustered.drives import drive
from tests.engines.clustered.owner import Owner, numbered


class Surveyed(Owner):
    """Its last measurement is a survey that some record states already."""

    @property
    def view(self):
        survey = checksum_of_survey(self.group, Single.of(self.group, self.log[-1]))
        return replace(super().view, surveys={survey: 1})


def test_yesterdays_path_with_todays_survey_is_dated_today():
    log = numbered(
        [*drive(2, 100), Survey(seq=0, t=1000.0, landmark=1, value=[8.0, -2.0], sigma=[0.005] * 2)]
    )
    [term] = Surveyed(2, log).feed(len(log) - 1, flush=False).feed().terms
    assert len(term.cover.copies) == 1
    assert term.cover.taken_s == 1000.0
