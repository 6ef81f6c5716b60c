"""Whose stream each track feeds just now. It follows from the seats' beliefs alone, so it changes back when they do."""

from collections.abc import Mapping

from micmesh.dsp.identity.evidence import Seat, Talker
from micmesh.dsp.tracking.track import REFRESH_SLOTS


def seat_everyone(
    seats: Mapping[int, Seat], homes: Mapping[Talker, int], before: Mapping[int, Talker], follow: float, stay: float
) -> dict[int, Talker]:
    """A track for each talker who has a home. The first of `seats` have the first choice.

    A talker goes to another track at the chance `follow`, and remains there down to the chance `stay`.
    """
    speakers: dict[int, Talker] = {}
    for track, seat in seats.items():
        for talker, (chance, segments) in seat.beliefs.items():
            if talker is None or talker is seat.holder or talker not in homes or talker in speakers.values():
                continue
            home, was_here = seats[homes[talker]], before.get(track) is talker
            was_heard_last = home.heard_slot < seat.heard_slot - REFRESH_SLOTS * (not was_here)
            is_away = was_heard_last or home.chance_of(talker) < 0.5
            can_be_undone = talker.is_live and (segments or seat.holder not in homes)
            if is_away and can_be_undone and chance > (stay if was_here else follow):
                speakers.setdefault(track, talker)
    for talker, home_track in homes.items():
        if talker not in speakers.values():
            track = home_track
            while track in speakers:  # to the seat of whoever has taken theirs
                track = homes[speakers[track]]
            speakers[track] = talker
    return speakers
