"""Reads a TOML file that a person typed, and says what to type instead where it is wrong."""

import difflib
import re
import tomllib
from pathlib import Path
from typing import Any

import msgspec
from msgspec import inspect

from micmesh.common import InputError

_WORDS = {"object": "a table", "array": "a list", "str": "text", "int": "a whole number", "float": "a number"}
_WORDS |= {"bool": "true or false"}
_HINTS = {
    "[\u201c\u201d\u201e\u2018\u2019]": "use plain quotes",
    "[\u00a0\u200b\u202f\u3000]": "it has an unusual space, so type its spaces again",
    "[\u2212\u2013]": "use a plain minus sign",
    r"=\s*-?\d+,\d+\s*(#|$)": "write a number with a decimal point and no comma",
    r'"[^"]*\\': "put a path with backslashes in single quotes",
    r"=\s*(?i:true|false|yes|no|on|off)\s*(#|$)": "write true or false, in small letters",
    r"=\s*-?[\d.]+\s*[^\W\d]+\s*(#|$)": "leave out the unit, which the key's name gives",
    r"=\s*(?!true|false)[^\W\d]": "put text in quotes",
    r"^\s*\w+\s*:": "write key = value",
    r"^\s*(;|//)": "start a comment with #",
}


def read_toml(path: Path) -> dict[str, Any]:
    """An empty file is refused, since it is more often a failed save than a wish for every default."""
    try:
        text = path.read_text(encoding="utf-8-sig")
    except UnicodeDecodeError:
        raise InputError("it is not UTF-8 text; save it again with the encoding UTF-8") from None
    try:
        document = tomllib.loads(text)
    except tomllib.TOMLDecodeError as error:
        raise InputError(f"not valid TOML: {error}{_advice(str(error), text)}") from error
    if not document:
        raise InputError("it is empty; give at least one key or table, such as [[room]]")
    return document


def explained(error: msgspec.ValidationError, schema: type) -> str:
    """One line that names the key, and says what it takes."""
    problem, _, key = str(error).partition(" - at `$.")
    key, kind = key.rstrip("`"), inspect.type_info(schema)
    for step in re.findall(r"\w+", key):
        kind = _inside(kind, step)
    if (unknown := re.match("Object contains unknown field `(.*)`", problem)) and isinstance(kind, inspect.StructType):
        problem = _unknown_key(unknown[1], kind, schema)
    elif isinstance(kind, inspect.Metadata) and kind.extra_json_schema:
        problem = f"give {kind.extra_json_schema['description']}"
    elif choices := _choices(kind):
        problem = f"{problem.replace('Invalid enum value', 'there is no')}; give {', '.join(choices)}"
    elif problem == "Expected `array`, got `object`" and "." not in key:
        problem = f"write [[{key}]], with two brackets"
    elif problem.endswith("got `str`"):
        problem += "; leave out the quotes"
    problem = re.sub(r"`(\w+)(?: \| null)?`(?=,|;| [<>o]|$)", lambda it: _WORDS.get(it[1], it[0]), problem)
    return f"{key}: {problem}" if key else problem


def _advice(message: str, text: str) -> str:
    number = re.search(r"line (\d+)", message)
    line = (text if number else text.rstrip()).split("\n")[int(number[1]) - 1 if number else -1]
    hint = next((f"; {hint}" for pattern, hint in _HINTS.items() if re.search(pattern, line)), "")
    return f" in {line.strip()[:80]!r}{hint}"


def _inside(kind: inspect.Type, step: str) -> inspect.Type:
    if isinstance(kind, inspect.StructType):
        return next(field.type for field in kind.fields if field.encode_name == step)
    return kind.item_type if isinstance(kind, inspect.VarTupleType) else inspect.AnyType()


def _choices(kind: inspect.Type) -> list[str]:
    members = kind.types if isinstance(kind, inspect.UnionType) else (kind,)
    words = [f'"{value}"' for member in members if isinstance(member, inspect.LiteralType) for value in member.values]
    return words + ["a number" for member in members if words and isinstance(member, inspect.IntType)]


def _unknown_key(key: str, table: inspect.StructType, schema: type) -> str:
    keys = [field.encode_name for field in table.fields]
    if key in (field.encode_name for field in msgspec.structs.fields(schema)):
        return f"unknown key `{key}` here; move it to the top of the file, above every table"
    if near := difflib.get_close_matches(key.lower(), keys, 1):
        return f"unknown key `{key}`; did you mean `{near[0]}`?"
    return f"unknown key `{key}`; the keys here are {', '.join(keys)}"
