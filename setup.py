"""Builds the native hot loops. Everything else about the package is in pyproject.toml."""

import os
import sysconfig
from copy import copy
from pathlib import Path

from setuptools import Extension, setup
from setuptools.command.build_ext import build_ext

FLAGS = ["-O3", "-fno-math-errno", "-fno-trapping-math", "-ffp-contract=fast", "-Wno-psabi"]
# The decoder must give the same samples on every processor, and a routine the same times as Python.
# So neither may fuse a product with a sum.
OWN_FLAGS = {f"micmesh.{it}": ["-ffp-contract=off"] for it in ("dsp.codec._codec", "node.sender._routine")}
KERNEL_FLAGS = [*FLAGS, "-g1", "-fno-wrapv", "-fno-strict-aliasing", "-Wno-char-subscripts"]

# A module of kernels is built once for each kind of processor, and micmesh.dsp.native chooses among them at run time.
VARIANTS: dict[str, list[str]] = {"plain": []}
if sysconfig.get_platform().endswith("x86_64"):
    VARIANTS["avx2"] = ["-mavx2", "-mfma"]
    VARIANTS["avx512"] = [*VARIANTS["avx2"], *(f"-mavx512{it}" for it in ("f", "bw", "dq", "vl", "vnni"))]


def extensions(source: Path) -> list[Extension]:
    name = ".".join(source.with_suffix("").parts[1:])
    builds = {"": [*FLAGS, "-DLANES=8", *OWN_FLAGS.get(name, [])]}
    if "\nKERNELS(" in source.read_text(encoding="utf-8"):
        builds = {f"_{it}": [*KERNEL_FLAGS, *its, f"-DMODULE={source.stem}_{it}"] for it, its in VARIANTS.items()}
    headers = [str(path) for path in sorted(Path("src").rglob("*.h"))]
    return [Extension(name + it, [str(source)], depends=headers, extra_compile_args=builds[it]) for it in builds]


class BuildApart(build_ext):
    """Builds side by side, and keeps the object files of one source's variants from overwriting each other."""

    def finalize_options(self) -> None:
        super().finalize_options()
        self.parallel = self.parallel or max(3, (os.cpu_count() or 1) // 2)  # an editable install ignores `options`

    def build_extension(self, ext: Extension) -> None:
        apart = copy(self)
        apart.build_temp = str(Path(self.build_temp, ext.name))
        build_ext.build_extension(apart, ext)


setup(
    ext_modules=[it for source in sorted(Path("src").rglob("_*.c")) for it in extensions(source)],
    cmdclass={"build_ext": BuildApart},
)
