PYTHON ?= python3
BIN := .venv/bin

.PHONY: install lint test demo audit audit-random audit-aimed audit-each audit-calm audit-full audit-stories audit-figures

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
	$(BIN)/pytest --numprocesses auto --maxprocesses 16 --dist worksteal --quiet -m "not slow"

demo: install
	$(BIN)/micmesh demo

SEED := $(or $(SEED),$(shell $(PYTHON) -c 'import secrets; print(secrets.randbelow(10**6))'))
SCENARIO ?= scenarios/crashes.toml
speech = $(or $(SPEECH),$(error name a folder of speech: make audit SPEECH=DIR))
# Plays a run into runs/NAME-SEED. Both judges have their say, even if the first finds a breach.
judged = $(BIN)/python -m $(2) --speech $(speech) --seed $(SEED) --out runs/$(1)-$(SEED); status=$$?; \
	$(BIN)/python -m audit.strict runs/$(1)-$(SEED) && exit $$status

audit: install
	$(MAKE) --keep-going --jobs 1 SPEECH=$(speech) SEED=$(SEED) audit-random audit-aimed audit-each audit-calm audit-full audit-stories

audit-random: install
	$(call judged,audit,audit)

audit-aimed: install
	$(call judged,aimed,audit --aimed)

audit-each: install
	$(call judged,each,audit --heads each)

audit-calm: install
	$(call judged,calm,audit.full_room scenarios/lively.toml)

audit-full: install
	$(call judged,full,audit.full_room $(SCENARIO))

audit-stories: install
	$(BIN)/pytest --numprocesses $$(($$(nproc) / 3)) --quiet tests/stories/story_*.py

audit-figures: install
	$(BIN)/python -m audit.figures
