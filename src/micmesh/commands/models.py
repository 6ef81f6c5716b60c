"""Fetches the models of captions now, so that no meeting waits for them. It prints the folder of each.

    micmesh models
    micmesh models openai/whisper-small      (also this one, for `--recogniser`)

They go into $MICMESH_MODELS, or else ~/.cache/micmesh/models. Copy that folder to any machine that has no internet.
"""

import argparse

from micmesh.client.asr.built_in import DRAFT_MODEL, FINAL_MODEL, load_whisper


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "others", nargs="*", metavar="MODEL", help="a Whisper model on the Hugging Face hub, or a folder"
    )


def run(arguments: argparse.Namespace) -> int:
    for name in (*arguments.others, FINAL_MODEL, DRAFT_MODEL):
        print(load_whisper(name).folder)
    return 0
