"""Lets `python -m micmesh` stand for `micmesh`."""

from micmesh.cli import main

raise SystemExit(main())
