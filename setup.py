"""Builds the native hot loops. Everything else about the package is in pyproject.toml."""

from setuptools import Extension, setup

FLAGS = ["-O3", "-fno-math-errno", "-fno-trapping-math", "-ffp-contract=fast", "-Wno-psabi"]

MODULES = ["_samples", "_spatial"]

setup(
    ext_modules=[
        Extension(f"micmesh.dsp.{name}", [f"src/micmesh/dsp/{name}.c"], extra_compile_args=FLAGS) for name in MODULES
    ]
)
