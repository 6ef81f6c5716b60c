"""Fetches Whisper's published weights from the Hugging Face hub, and converts them once for CTranslate2.

They are kept in $MICMESH_MODELS, or else in the cache. A model that is there needs no network.
"""

import fcntl
import hashlib
import json
import os
import re
import shutil
import sys
from pathlib import Path
from typing import Any

import numpy as np
from huggingface_hub import constants, get_hf_file_metadata, hf_hub_download, hf_hub_url
from safetensors.numpy import load_file
from tokenizers import Tokenizer

_PUBLISHED = "config.json", "generation_config.json", "tokenizer.json", "model.safetensors"


def models_folder() -> Path:
    caches = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache")
    return Path(os.environ.get("MICMESH_MODELS") or caches / "micmesh" / "models")


def converted(name: str) -> Path:
    """`name` is a model on the hub, a folder of its files, or a folder that is converted already."""
    source = Path(name).resolve()
    if (source / "model.bin").is_file():
        return source
    if is_local := source.is_dir():
        version = repr((source, (source / "model.safetensors").stat().st_mtime_ns))
        name = f"{source.name}-{hashlib.sha256(version.encode()).hexdigest()[:12]}"
    elif not re.fullmatch(r"\w[\w.-]*/[\w.-]+", name):
        raise FileNotFoundError("it is neither a folder nor a name on the hub, such as openai/whisper-small")
    if (folder := models_folder() / name.replace("/", "--")).is_dir():
        return folder
    folder.parent.mkdir(parents=True, exist_ok=True)
    with (folder.parent / ".lock").open("w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)  # of programs that start together, one fetches it
        if not folder.is_dir():
            scratch = folder.with_name(f".{folder.name}")
            if not is_local:
                fetch(name, scratch)
            _convert(source if is_local else scratch, scratch / "converted")
            (scratch / "converted").rename(folder)
            shutil.rmtree(scratch)
    return folder


def fetch(name: str, folder: Path) -> None:
    """Asks once first, since a download keeps trying for over a minute where there is no network."""
    get_hf_file_metadata(hf_hub_url(name, _PUBLISHED[0]), timeout=constants.HF_HUB_ETAG_TIMEOUT)
    print(f"Fetching {name} into {folder.parent}", file=sys.stderr)
    for file in _PUBLISHED:
        hf_hub_download(name, file, local_dir=folder)


def _convert(source: Path, target: Path) -> None:
    """As CTranslate2's own converter does, which needs PyTorch and Transformers."""
    from ctranslate2.specs import WhisperSpec  # it takes seconds, where PyTorch is installed

    config, generation = (json.loads((source / it).read_bytes()) for it in _PUBLISHED[:2])
    spec = WhisperSpec(*(config[f"{a}_{b}"] for a in ("encoder", "decoder") for b in ("layers", "attention_heads")))
    _fill(spec, load_file(source / "model.safetensors"))
    pieces = Tokenizer.from_buffer((source / "tokenizer.json").read_bytes())
    spec.register_vocabulary([pieces.id_to_token(it) for it in range(config["vocab_size"])])
    spec.config.suppress_ids = generation["suppress_tokens"]
    spec.config.suppress_ids_begin = generation["begin_suppress_tokens"]
    spec.config.lang_ids = sorted(generation.get("lang_to_id", {}).values())
    spec.config.alignment_heads = generation["alignment_heads"]
    spec.validate()
    spec.optimize(quantization="int8")
    target.mkdir(parents=True, exist_ok=True)
    spec.save(str(target))
    shutil.copyfile(source / "tokenizer.json", target / "tokenizer.json")
    for path in target.iterdir():
        with path.open("rb") as file:
            os.fsync(file.fileno())


def _fill(spec: Any, weights: dict[str, np.ndarray]) -> None:
    def linear(part: Any, *names: str) -> None:
        matrices = {it: weights[f"{it}.weight"] for it in names}
        part.weight = np.concatenate(list(matrices.values()))
        part.bias = np.concatenate([weights.get(f"{it}.bias", np.zeros(len(m), m.dtype)) for it, m in matrices.items()])

    def norm(part: Any, name: str) -> None:
        part.gamma, part.beta = weights[f"{name}.weight"], weights[f"{name}.bias"]

    def attention(part: Any, name: str, *groups: str) -> None:
        """Each group's projections are one matrix."""
        norm(part.layer_norm, f"{name}_layer_norm")
        for its, group in zip(part.linear, [*groups, ["out"]], strict=True):
            linear(its, *(f"{name}.{it}_proj" for it in group))

    for side, half in (("model.encoder", spec.encoder), ("model.decoder", spec.decoder)):
        half.position_encodings.encodings = weights[f"{side}.embed_positions.weight"]
        norm(half.layer_norm, f"{side}.layer_norm")
        for index, layer in enumerate(half.layer):
            name = f"{side}.layers.{index}"
            attention(layer.self_attention, f"{name}.self_attn", "qkv")
            if half is spec.decoder:
                attention(layer.attention, f"{name}.encoder_attn", "q", "kv")
            norm(layer.ffn.layer_norm, f"{name}.final_layer_norm")
            linear(layer.ffn.linear_0, f"{name}.fc1")
            linear(layer.ffn.linear_1, f"{name}.fc2")
    linear(spec.encoder.conv1, "model.encoder.conv1")
    linear(spec.encoder.conv2, "model.encoder.conv2")
    spec.decoder.embeddings.weight = spec.decoder.projection.weight = weights["model.decoder.embed_tokens.weight"]
