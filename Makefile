PYTHON ?= python3
BIN := .venv/bin

.PHONY: install lint test demo audit

install: .venv/installed

.venv/installed: pyproject.toml constraints.txt $(shell find src -name '*.[ch]')
	test -x $(BIN)/pip || $(PYTHON) -m venv .venv
	$(BIN)/pip install --quiet --constraint constraints.txt --editable '.[dev]'
	touch $@

lint: install
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy
	$(BIN)/lint-imports

test: lint
	$(BIN)/pytest --numprocesses auto --maxprocesses 8 --quiet -m "not slow"

demo: install
	$(BIN)/micmesh demo

audit: install
	$(BIN)/python -m audit --speech $(or $(SPEECH),$(error name a folder of speech: make audit SPEECH=DIR)) $(if $(SEED),--seed $(SEED))
