*Current.*

# The tracker learns in wider rooms

**The problem.** In training every seated talker had a node within 1.2 m, no room had over ten people, and noises were of eight
kinds. With nodes at one end of a room, far talkers were taken for one another.

**The choice.** One sampler for every net (`lab/training/rooms.py`). A quarter of its rooms have nodes at one end, a fifth have 9 to
26 people, a third have 1 to 8 loudspeakers, and half have `equal_voices`. Any recorded noise may play any part, and so may
invented tones, hisses and rattles (`noises.py`). Alarms, pouring and footsteps are never trained on.

Both nets also changed. The detection net looks at each detection beside its three most coherent twins. The association net is
told by how much each track leads its rivals, and learns by playing the real tracker, with its own hints, and no longer from
detections that the truth had hinted.

## The weights

1,066 rooms of 80 s (seeds 40000 to 41199), each also with only some of its nodes: 25 core-hours to render. The detection net took
10,000 steps in 8 processes. The association net took four rounds on stored detections, and then two of real play in 32 processes.
`micmesh train tracker` now plays in every round, and the tracker's rules for ties and loudspeakers were mended after the fit, so
it will not make the same weights.

## Wrong guesses

- **That averaging gradients over four machines would be cheap.** Averaging the weights every 12 steps ran half as fast again.
- **That more seeds would find far talkers.** Six in place of three changed nothing. They are detected, and then confused: two
  people in line with the nodes differ by a few samples, no more than one does who leans.
- **That twins would agree on which of them is clearest.** A walker gives two detections of about the same height, and each was
  taken for the other's copy. A detection is now also judged without its fainter twins.
- **That a track which absorbs another has been heard.** It had not been compared again, so a far talker who was joined at every
  hearing was never confirmed, nor reported to the owner of identity.
