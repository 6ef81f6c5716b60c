"""Decides how each stream's frame is to be sent, from a view of all the room's places."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from micmesh.dsp.guard import net
from micmesh.dsp.guard.choice import IN_TURN, LEDGER, MISS_IF_SILENT, Outlooks, Prices, are_spent, choose, usual_errors
from micmesh.dsp.guard.features import Features, Memory
from micmesh.dsp.guard.view import Field, View
from micmesh.dsp.mwf.estimate import Outlook
from micmesh.dsp.mwf.network import PASSTHROUGH
from micmesh.dsp.native import Indices, kernel
from micmesh.dsp.primitives.units import Floats


class Verdict(NamedTuple):
    """On one frame of one stream."""

    option: int
    turn: float = 1.0  # the chance that its person is in one
    silent_risk: float = 0.0  # the chance that silence would miss the promise, since they are heard at the reference
    is_degraded: bool = False  # it is a passthrough that only covers that risk, and probably carries somebody else
    usual_error: float = 1.0  # that the filter leaves in a frame, over the person's usual energy
    is_spent: bool = False  # the stream is to end, as soon as its person is silent


class Judge:
    """Serves all of a head's streams. `caution` scales the price of a miss."""

    def __init__(self, caution: float) -> None:
        self._prices = Prices(caution=caution)
        self._features = Features()
        self._ledgers = Memory(LEDGER)

    def judge(self, view: View) -> dict[int, Verdict]:
        """Returns the verdicts by track. A candidate has none."""
        if not view.places:
            return {}
        inputs = self._features.of(view)
        places = [view.places[row] for row in inputs.rows.tolist()]
        ledgers = self._ledgers.of([place.stream for place in places])
        if not places:
            return {}
        chances = net.chances(inputs)
        log_errors = Outlook.read(view.outlooks).log_errors.take(inputs.rows, 0)
        is_judged = view.sounds[:, Field.IS_JUDGED].take(inputs.rows) > 0
        is_waiting = np.array([place.waits_at != 0 for place in places])
        outlooks = Outlooks(chances, log_errors, is_judged, inputs.levels, is_waiting)
        verdicts = verdicts_on(outlooks, ledgers, self._prices)
        return {place.track: verdict for place, verdict in zip(places, verdicts, strict=True)}


def verdicts_on(outlooks: Outlooks, ledgers: NDArray[np.void], prices: Prices) -> list[Verdict]:
    """Returns the verdict on each stream's frame, and enters it in that stream's ledger."""
    chances, log_errors, is_judged, levels, is_waiting = outlooks
    chances, log_errors, levels = (np.ascontiguousarray(each, np.float32) for each in (chances, log_errors, levels))
    outlooks = Outlooks(chances, log_errors, is_judged, levels, is_waiting)
    columns = _verdicts(outlooks, ledgers.view(np.float32).reshape(len(ledgers), -1), np.array(prices, np.float32))
    return [*map(Verdict, *(column.tolist() for column in columns))]


@kernel("_choice")
def _verdicts(
    outlooks: Outlooks, ledger_rows: Floats, price_list: Floats
) -> tuple[Indices, Floats, Floats, NDArray[np.bool_], Floats, NDArray[np.bool_]]:
    """Returns each field of the verdicts."""
    ledgers, prices = ledger_rows.view(LEDGER)[:, 0], Prices(*price_list.tolist())
    options = choose(outlooks, ledgers, prices)
    turn, silent_risk = outlooks.chances[:, IN_TURN], outlooks.chances[:, MISS_IF_SILENT]
    is_degraded = (options == PASSTHROUGH) & (turn < prices.unlikely_turn)
    return options, turn, silent_risk, is_degraded, usual_errors(ledgers), are_spent(ledgers, prices)
