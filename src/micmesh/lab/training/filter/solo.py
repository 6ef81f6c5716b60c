"""The guard's choice for one track, from the filter's own outlook alone. It scores a filter apart from identity."""

import numpy as np
from scipy.special import expit

from micmesh.dsp.guard import Guard
from micmesh.dsp.guard.choice import LEDGER, Outlooks, Prices
from micmesh.dsp.guard.decision import GuardDecision
from micmesh.dsp.guard.judge import Verdict, verdicts_on
from micmesh.dsp.mwf.estimate import Estimate, Outlook
from micmesh.dsp.mwf.network import FILTERED, OPTIONS, SILENCE

_TURN_KEEP = 0.9  # of the chance of a turn, in each frame of a pause


class SoloGuard:
    def __init__(self, caution: float) -> None:
        self.guard = Guard()
        self._prices = Prices(caution=caution)
        self._ledger = np.zeros(1, LEDGER)
        self._turn = 0.0

    def verdict(self, outlook: Outlook | None, active: float, level: float) -> Verdict:
        """`level` is the reference's energy, over the talker's usual energy there."""
        self._turn = max(active, _TURN_KEEP * self._turn)
        risks = expit(outlook.margin_logits[[FILTERED, SILENCE], 0]) if outlook else (1.0, active)
        log_errors = outlook.log_errors if outlook else np.zeros(len(OPTIONS))
        row = [*risks, self._turn], log_errors, outlook is not None, max(level, 1e-9), False
        return verdicts_on(Outlooks(*(np.array([field]) for field in row)), self._ledger, self._prices)[0]

    def decide(self, estimate: Estimate, members: tuple[int, ...] = ()) -> GuardDecision:
        """As `Guard.decide`."""
        assert estimate.reference is not None
        level = float(estimate.reference @ estimate.reference) / estimate.usual_energy
        return self.guard.decide(estimate, self.verdict(estimate.outlook, estimate.active, level), members)
