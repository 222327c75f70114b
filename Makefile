# All but the packages builds in the release profile, so that the dependencies compile once.

RUST_VERSION := $(shell sed -n 's/^rust-version = "\(.*\)"/\1/p' Cargo.toml)
VERSION := $(shell sed -n 's/^version = "\(.*\)"/\1/p' Cargo.toml)
ARCHIVE := stratum-$(VERSION)-$(shell uname -sm | tr 'A-Z ' 'a-z-')
REQUIREMENTS := crates/stratum/tests/e2e/python/requirements.txt
AZURITE := crates/stratum/tests/e2e/stores/node_modules/.package-lock.json
NODE_SDK := crates/stratum/tests/e2e/sdks/node_modules/.package-lock.json
LOKI_CLIENTS := crates/stratum/tests/e2e/loki/node_modules/.package-lock.json
GO_MODULES := crates/stratum/tests/e2e/go
GO_VERSION := $(shell sed -n 's/^go //p' $(GO_MODULES)/*/go.mod | sort -V | tail -n 1)
UI := web/dist/ui/index.html
PACKAGES := web/node_modules/.package-lock.json
LINTERS := target/linters
# The upgrade tests start from these commits: the last release, and the oldest whose nodes may run beside ours.
LAST_RELEASE := 2d182926
OLDEST_RELEASE := 27bda85b
# What outlasts a change of the code: Rust's tools, those releases, and compiled dependencies.
CACHE ?= $(abspath target)
DENY := $(CACHE)/cargo-deny/0.22.3/bin/cargo-deny
NEXTEST := $(CACHE)/cargo-nextest/0.9.132/bin/cargo-nextest
OLD_BIN := $(CACHE)/releases/$(LAST_RELEASE)/stratum
OLDEST_BIN := $(CACHE)/releases/$(OLDEST_RELEASE)/stratum
# The tests' build of our crates has debug assertions and overflow checks. Its programs have a
# folder of their own, so that nobody times them by mistake.
CHECKED := CARGO_TARGET_DIR=$(abspath target/checked) CARGO_BUILD_BUILD_DIR=$(CACHE) \
	CARGO_PROFILE_RELEASE_DEBUG_ASSERTIONS=true CARGO_PROFILE_RELEASE_OVERFLOW_CHECKS=true
RUN_TESTS := $(CHECKED) STRATUM_OLD_BIN=$(OLD_BIN) STRATUM_OLDEST_BIN=$(OLDEST_BIN) \
	$(NEXTEST) nextest run --release --locked --workspace
# Where rustup puts cargo, for a shell that has not been restarted since.
export PATH := $(PATH):$(HOME)/.cargo/bin

missing = { echo "Missing: $(1)" >&2; exit 1; }
install-venv = python3 -m venv --clear $(@D) && $(@D)/bin/pip install --quiet --disable-pip-version-check --requirement $< && touch $@

.PHONY: build build-tests lint-rust lint-ui last-release oldest-release runner test-rust test-docs lint-scripts dist unpacked archive deb image ui test test-ui test-chart fuzz fuzz-sql fuzz-everyday deny sample tools demo toolchain linters go python node chromium postgresql logrotate buildah systemd

# With --workspace the dependencies get the features that the tests need, whichever programs are built.
build: toolchain
	@$(MAKE) --no-print-directory ui || rm -rf $(dir $(UI))
	cargo build --release --locked --workspace $(PROGRAMS)
	@test -f $(UI) || echo "The server is built, but its web UI is left out. Run 'make ui' to see why." >&2

# Unlike `build`, it fails rather than leave the web UI out.
dist: toolchain ui
	cargo build --profile dist --locked --package stratum
	@$(MAKE) --no-print-directory BINARY=target/dist/stratum archive $(if $(shell command -v dpkg),deb image)

# Each of these packs a binary that is already built.
BINARY ?= target/release/stratum
OUT ?= target/dist
unpacked:
	rm -rf "$(OUT)/$(ARCHIVE)" && mkdir -p "$(OUT)/$(ARCHIVE)"
	strip -o "$(OUT)/$(ARCHIVE)/stratum" "$(BINARY)"
	cp -RL README.md CHANGELOG.md ARCHITECTURE.md CONTRIBUTING.md LICENSE docs journal deploy "$(OUT)/$(ARCHIVE)"

archive: unpacked
	cd "$(OUT)" && tar -czf $(ARCHIVE).tar.gz $(ARCHIVE)

deb: unpacked
	packaging/make-deb "$(OUT)/$(ARCHIVE)" $(VERSION) "$(OUT)"

image: buildah unpacked
	packaging/make-image "$(OUT)/$(ARCHIVE)" $(VERSION) "$(OUT)/$(ARCHIVE).oci.tar"

# The stages of a line run side by side. The Rust tests have the machine to themselves, since their
# fault runs need its cores. ALSO names a further stage, such as test-chart.
test: linters node chromium postgresql logrotate buildah systemd $(UI)
	@.ci/stages "build-tests lint-rust lint-scripts lint-ui deny tools runner last-release oldest-release" \
		test-rust "test-ui test-docs $(ALSO)"

build-tests: toolchain $(UI)
	$(CHECKED) cargo build --release --locked --workspace --bins --tests

# In a folder of its own, since a build locks its folder.
lint-rust: linters $(UI)
	cargo fmt --all --check
	CARGO_TARGET_DIR=$(CACHE)/clippy cargo clippy --release --locked --workspace --all-targets -- -D warnings

lint-ui: $(PACKAGES)
	cd web && npm run --silent check

test-rust: $(NEXTEST) $(OLD_BIN) $(OLDEST_BIN) $(UI)
	$(RUN_TESTS)

test-docs: toolchain $(UI)
	$(CHECKED) cargo test --release --locked --workspace --doc

lint-scripts: $(LINTERS)/installed
	$(LINTERS)/bin/ruff check --quiet bench crates
	$(LINTERS)/bin/mypy
	$(LINTERS)/bin/shellcheck $$(grep -rlIE --exclude-dir=node_modules --exclude='*.rs' '^#!.*[/ ](ba)?sh$$' .ci bench crates deploy packaging)

$(LINTERS)/installed: requirements-lint.txt | python
	$(install-venv)

test-ui: build-tests chromium
	cd web && STRATUM_BINARIES=$(abspath target/checked/release)/ npm run --silent e2e

# Apart from `test`, since only conda-forge packages an API server.
test-chart: $(NEXTEST) .tools/kubernetes/bin/helm
	$(RUN_TESTS) --run-ignored only packages::chart

.tools/kubernetes/bin/helm:
	@command -v micromamba >/dev/null || $(call missing,micromamba to install Kubernetes' API server and Helm)
	micromamba create --yes --quiet --prefix $(abspath .tools/kubernetes) --channel conda-forge \
		kubernetes-server=1.34 etcd=3.4 kubernetes-helm=4.2

# See docs/formats.md.
sample: toolchain
	WRITE_SAMPLE=1 cargo test --release --locked --workspace --test e2e the_current_format_has_a_sample

deny: $(DENY)
	$< --locked check licenses sources

runner: $(NEXTEST)

# Unoptimised, which builds in a fraction of the time. The path has the tool's name and version.
$(DENY) $(NEXTEST): | toolchain
	CARGO_PROFILE_DEV_DEBUG=false cargo install --quiet --locked --debug --root $(abspath $(@D)/..) \
		$(@F)@$(notdir $(abspath $(@D)/..))

last-release: $(OLD_BIN)
oldest-release: $(OLDEST_BIN)

# Lightly optimised, and without the web UI, so that they are ready before the tests are. The path has the commit.
$(OLD_BIN) $(OLDEST_BIN): | toolchain
	rm -rf $(@D) && mkdir -p $(@D)/source
	git archive $(notdir $(@D)) | tar -x -C $(@D)/source
	cd $(@D)/source && CARGO_TARGET_DIR=target CARGO_PROFILE_RELEASE_OPT_LEVEL=1 \
		cargo build --quiet --release --locked --bin stratum
	mv $(@D)/source/target/release/stratum $@ && rm -rf $(@D)/source

# Each fuzz test for this much CPU time, from a new seed. crates/fuzz says how to replay a failure.
FUZZ_SECONDS ?= 600
fuzz: toolchain
	STRATUM_FUZZ_SECONDS=$(FUZZ_SECONDS) STRATUM_FUZZ_SEED=$$(date +%s)000000 \
		cargo test --release --locked --workspace --lib --no-fail-fast fuzz_ -- --show-output

# Random SQL, with DuckDB and PostgreSQL as the references.
FUZZ_QUERIES ?= 100000
fuzz-sql: toolchain .venv/installed postgresql
	STRATUM_FUZZ_QUERIES=$(FUZZ_QUERIES) STRATUM_FUZZ_SEED=$$(date +%s)000000 \
		cargo test --release --locked --workspace --test e2e _agree_with_ -- --show-output

# Random searches and counts, with summaries, without them and in DuckDB.
fuzz-everyday: toolchain .venv/installed
	STRATUM_FUZZ_QUERIES=4000 STRATUM_FUZZ_SEED=$$(date +%s) \
		cargo test --release --locked --workspace --test e2e python::everyday -- --show-output

demo: PROGRAMS = --bin stratum --bin stratum-lab
demo: build
	target/release/stratum-lab demo $(DEMO_FLAGS)

toolchain:
	@cargo --version >/dev/null 2>&1 || $(call missing,Rust $(RUST_VERSION) or newer. See https://rustup.rs)
	@rustc --version | awk '{ print "$(RUST_VERSION)"; print $$2 }' | sort -C -t. -k1,1n -k2,2n \
		|| $(call missing,Rust $(RUST_VERSION) or newer. This is $$(rustc --version). Run 'rustup update')
	@cc --version >/dev/null 2>&1 || $(call missing,a C compiler. On Debian: apt-get install build-essential)

linters: toolchain
	@{ cargo fmt --version && cargo clippy --version; } >/dev/null 2>&1 || rustup component add rustfmt clippy \
		|| $(call missing,rustfmt and clippy for this Rust toolchain)

# Other people's programs, which the end-to-end tests use as clients and references.
tools: go .venv/installed $(NODE_SDK) $(LOKI_CLIENTS) $(AZURITE) .tools/collector .tools/jaeger .tools/telemetrygen .tools/promtool .tools/rsyslog .tools/alertmanager

# Unpacked rather than installed, since installing Debian's package starts a server.
.tools/promtool:
	@mkdir -p .tools/prometheus
	@cp "$$(command -v promtool)" $@ 2>/dev/null \
		|| (cd .tools/prometheus && apt-get download -qq prometheus && dpkg -x *.deb . && mv usr/bin/promtool ..) \
		|| $(call missing,promtool from Prometheus. On Debian: apt-get update and try again)
	@rm -rf .tools/prometheus

.tools/alertmanager: | go
	GOBIN=$(abspath .tools) CGO_ENABLED=0 go install -ldflags='-s -w' github.com/prometheus/alertmanager/cmd/alertmanager@v0.28.1

.tools/rsyslog:
	@mkdir -p $@.new && cd $@.new && apt-get download -qq rsyslog rsyslog-elasticsearch libestr0 libfastjson4 \
		&& for package in *.deb; do dpkg -x $$package . && rm $$package; done \
		|| $(call missing,Debian's packages of rsyslog. Run apt-get update and try again)
	@mv $@.new $@

go:
	@go version 2>/dev/null | awk '{ print "$(basename $(GO_VERSION))"; print substr($$3, 3) } END { if (!NR) print "1\n0" }' \
		| sort -C -t. -k1,1n -k2,2n || $(call missing,Go $(basename $(GO_VERSION)) or newer for the tests. See https://go.dev/dl)

# A module either is the program or names it as a tool.
.tools/collector: $(GO_MODULES)/collector/main.go
.tools/%: $(GO_MODULES)/%/go.mod $(GO_MODULES)/%/go.sum | go
	cd $(<D) && CGO_ENABLED=0 go build -buildvcs=false -ldflags='-s -w' -o $(abspath $@) $(if $(wildcard $(<D)/*.go),.,tool)

.venv/installed: $(REQUIREMENTS) | python
	$(install-venv)

python:
	@python3 -c 'import sys, ensurepip; sys.exit(sys.version_info < (3, 11))' 2>/dev/null \
		|| $(call missing,Python 3.11 or newer with venv. On Debian: apt-get install python3-venv)

ui: $(UI)

# Folders are listed too, so that deleting a file counts as a change.
$(UI): $(PACKAGES) web/index.html web/vite.config.ts $(shell find web/src) | node
	cd web && npm run --silent build

%/node_modules/.package-lock.json: %/package-lock.json | node
	cd $* && npm ci --ignore-scripts

node:
	@node --version 2>/dev/null | awk '{ print "20.19"; print substr($$1, 2) } END { if (!NR) print "1\n0" }' \
		| sort -C -t. -k1,1n -k2,2n && npm --version >/dev/null 2>&1 \
		|| $(call missing,Node.js 20.19 or newer and npm for the web UI. See https://nodejs.org)

postgresql:
	@ls /usr/lib/postgresql/*/bin/initdb >/dev/null 2>&1 || command -v initdb >/dev/null \
		|| $(call missing,PostgreSQL as the reference for SQL's answers. On Debian: apt-get install postgresql)

logrotate:
	@PATH="$$PATH:/usr/sbin" command -v logrotate >/dev/null \
		|| $(call missing,logrotate for the tests of following files. On Debian: apt-get install logrotate)

buildah:
	@command -v buildah >/dev/null || $(call missing,buildah to make the image. On Debian: apt-get install buildah)

systemd:
	@command -v systemd-analyze >/dev/null \
		|| $(call missing,systemd's tools for the test of the .deb. On Debian: apt-get install systemd)

chromium:
	@command -v "$${CHROMIUM:-chromium}" >/dev/null \
		|| $(call missing,Chromium for the web UI's tests. On Debian: apt-get install chromium. Or set CHROMIUM to its path)
