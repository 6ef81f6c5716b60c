"""Builds the native hot loops. Everything else about the package is in pyproject.toml."""

from setuptools import Extension, setup

FLAGS = ["-O3", "-fno-math-errno", "-fno-trapping-math", "-ffp-contract=fast", "-Wno-psabi"]

SOURCES = {
    "micmesh.dsp._samples": "src/micmesh/dsp/_samples.c",
    "micmesh.dsp.wiener._spatial": "src/micmesh/dsp/wiener/_spatial.c",
}

setup(ext_modules=[Extension(name, [source], extra_compile_args=FLAGS) for name, source in SOURCES.items()])
