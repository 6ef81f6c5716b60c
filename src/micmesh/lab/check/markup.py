"""The pieces of an HTML report that needs no other file. Callers escape their own text."""

import base64
from collections.abc import Iterable, Sequence
from importlib.resources import files


def head(title: str) -> str:
    return f"""<!doctype html>
<html lang="en"><meta charset="utf-8"><meta name="viewport" content="width=device-width, initial-scale=1">
<title>micmesh: {title}</title><style>{files(__package__).joinpath("page.css").read_text()}</style>"""


def table(rows: Iterable[Sequence[object]], headings: Sequence[str] = ()) -> str:
    top = "<tr>" + "".join(f"<th>{heading}</th>" for heading in headings) + "</tr>" if headings else ""
    body = "".join("<tr>" + "".join(f"<td>{cell}</td>" for cell in row) + "</tr>" for row in rows)
    return f"<table>{top}{body}</table>"


def player(mp3: bytes | None) -> str:
    return "no stream" if mp3 is None else f'<audio controls src="{inline("audio/mpeg", mp3)}"></audio>'


def inline(kind: str, data: bytes) -> str:
    return f"data:{kind};base64,{base64.b64encode(data).decode()}"
