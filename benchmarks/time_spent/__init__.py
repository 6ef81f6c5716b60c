"""Shows where a venue's time goes: the rig of journal/where-the-time-goes.md.

python -m benchmarks.time_spent.meter scenarios/venue-1800.toml --out RUN [other options of `micmesh run`]
python -m benchmarks.time_spent.machines RUN [RUN of another machine ...]
python -m benchmarks.time_spent.frames RUN

`python -m benchmarks.venue` does all that for one machine, and adds the checker's figures.
"""
