"""Builds the native hot loops. Everything else about the package is in pyproject.toml."""

from setuptools import Extension, setup

FLAGS = ["-O3", "-fno-math-errno", "-fno-trapping-math", "-ffp-contract=fast", "-Wno-psabi"]

setup(ext_modules=[Extension("micmesh.dsp._spatial", ["src/micmesh/dsp/_spatial.c"], extra_compile_args=FLAGS)])
