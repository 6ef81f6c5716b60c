"""Builds the native hot loops. Everything else about the package is in pyproject.toml."""

from pathlib import Path

from setuptools import Extension, setup

# Either width runs anywhere, but vectors wider than the processor's registers make the filter three times as slow.
CPU = Path("/proc/cpuinfo")
LANES = 16 if CPU.exists() and "avx512f" in CPU.read_text() else 8

FLAGS = [f"-DLANES={LANES}", "-O3", "-fno-math-errno", "-fno-trapping-math", "-ffp-contract=fast", "-Wno-psabi"]
# The decoder must give the same samples on every processor, so it may not fuse a product with a sum.
OWN_FLAGS = {"micmesh.dsp.codec._codec": ["-ffp-contract=off"]}

SOURCES = {".".join(path.with_suffix("").parts[1:]): str(path) for path in sorted(Path("src").rglob("_*.c"))}
HEADERS = [str(path) for path in sorted(Path("src").rglob("*.h"))]

setup(
    ext_modules=[
        Extension(name, [source], depends=HEADERS, extra_compile_args=FLAGS + OWN_FLAGS.get(name, []))
        for name, source in SOURCES.items()
    ]
)
