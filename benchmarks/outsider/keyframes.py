"""A vehicle whose steps are from keyframes. It posts through the project's client, which is under test."""

from driftmap import RobotClient, RobotError


class KeyframeClient:
    def __init__(self, url, log):
        self._client, self._log = RobotClient(url, patience_s=1, timeout_s=60), log
        self._poster, self._offered, self._pauses = None, 0, set()

    def offer(self, made, has_restarted, pauses):
        """Returns a status and a body. After a start or a failure it makes a new poster."""
        self._pauses |= {made} if pauses else set()
        try:
            found = {}
            if has_restarted or not self._poster:
                self._poster = self._client.keyframes()
                self._offered, found = self._poster.resume_seq, {"resumed": self._poster.acknowledged}
            for end in sorted({made} | {x for x in self._pauses if x > self._offered}):
                self._poster.post(self._log[self._offered : end], pause=end in self._pauses)
                self._offered = end
            return 200, {"acknowledged": self._poster.acknowledged, **found}
        except RobotError as error:
            self._poster = None
            return error.status or 0, {"error": str(error)}
