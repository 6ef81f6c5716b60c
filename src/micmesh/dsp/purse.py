"""Keeps a stream its talker's, by counting its sound where that is published: at a gateway, or in a file.

A stream that has more of another voice than of its own is that other person's. All its silence in their turns then
misses the 1 dB promise, earlier silence too. No head can prevent that: it knows neither what the stream had under
other heads, nor what a gateway sent in its place.

**The invariant:** the sound that has been counted, weighted by energy, has a mean chance of at least `BREAK_EVEN` of
being in its talker's turn. The frame that would break this is not published. The purse is then *shut*, and nothing goes
out under that talker's name until they surely speak again. journal/the-purse.md has the figures.
"""

from typing import NamedTuple

BREAK_EVEN = 0.65
SURE = 0.8


class Purse(NamedTuple):
    balance: float = 0.0  # the sum over its frames of energy times (the chance of a turn - `BREAK_EVEN`)
    is_shut: bool = False

    def after(self, energy: float, turn: float) -> "Purse":
        """Returns the purse with one more frame, which may be published unless that purse is shut.

        `turn` is the chance that the frame is in its talker's turn.
        """
        is_their_speech = energy > 0 and turn >= SURE
        if self.is_shut and not is_their_speech:
            return self
        balance = self.balance + energy * (turn - BREAK_EVEN)
        return Purse(balance) if balance >= 0 else SHUT


EMPTY = Purse()
SHUT = Purse(is_shut=True)
