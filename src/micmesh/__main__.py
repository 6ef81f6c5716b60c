"""Lets `python -m micmesh` stand for `micmesh`."""

from micmesh.commands.cli import main

raise SystemExit(main())
