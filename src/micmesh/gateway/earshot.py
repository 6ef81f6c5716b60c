"""Which microphones hear the speech that is loudest at which others. It learns that from the room track's scores."""

from collections import Counter, defaultdict
from collections.abc import Mapping, Set

_SPEECH_DB = 8.0  # a piece's best score, if it is to count. Scores are means over bands and slots, and so are low.
_HEARD_SHARE = 0.5  # of the best score: a microphone with so much has heard that speech well
_LEAST_PIECES = 4  # a second of speech
_LEAST_SHARE = 0.75
_MOST_PIECES = 256  # then the older half is forgotten, since microphones are moved


class Earshot:
    """A *place* is a microphone, and its speech is the pieces that were loudest there."""

    def __init__(self) -> None:
        self._pieces = Counter[int]()  # by place
        self._heard = defaultdict[int, Counter[int]](Counter)  # by place, then by the microphone that heard them well

    def note(self, scores_db: Mapping[int, float]) -> None:
        """Takes one piece's scores, by microphone. See `room_track.choice`."""
        place = max(scores_db, key=scores_db.__getitem__)
        if scores_db[place] < _SPEECH_DB:
            return
        heard_db = _HEARD_SHARE * scores_db[place]
        self._pieces[place] += 1
        self._heard[place].update(node for node, score_db in scores_db.items() if score_db >= heard_db)
        if self._pieces[place] >= _MOST_PIECES:
            self._pieces[place] //= 2
            self._heard[place] = Counter({node: count // 2 for node, count in self._heard[place].items()})

    def covered(self, absent: Set[int], present: Set[int]) -> set[int]:
        """Returns the absent microphones whose speech the present ones would hear well.

        Where nobody has spoken, it asks whether the absent one heard the others' speech, since sound carries alike
        both ways. A mixing desk is the exception, so the present ones must first have heard some absent place.
        """
        spoken_at = {place for place, pieces in self._pieces.items() if pieces >= _LEAST_PIECES}
        heard = {place for place in absent & spoken_at if any(self._hears(node, place) for node in present)}
        if not heard:
            return set()
        return heard | {node for node in absent - spoken_at if any(self._hears(node, place) for place in heard)}

    def _hears(self, node: int, place: int) -> bool:
        return self._heard[place][node] >= _LEAST_SHARE * self._pieces[place]
