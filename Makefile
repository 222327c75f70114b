# Everything builds in the release profile, so that the dependencies compile once.

RUST_VERSION := $(shell sed -n 's/^rust-version = "\(.*\)"/\1/p' Cargo.toml)
REQUIREMENTS := crates/stratum/tests/e2e/python/requirements.txt
# Where rustup puts cargo, for a shell that has not been restarted since.
export PATH := $(PATH):$(HOME)/.cargo/bin

missing = { echo "Missing: $(1)" >&2; exit 1; }

.PHONY: build test demo toolchain linters

build: toolchain
	cargo build --release --locked --workspace

test: linters .venv/installed
	cargo fmt --all --check
	cargo clippy --release --locked --workspace --all-targets -- -D warnings
	cargo test --release --locked --workspace --no-fail-fast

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

# The OpenTelemetry SDK and DuckDB, which the end-to-end tests use as independent clients.
.venv/installed: $(REQUIREMENTS)
	@python3 -c 'import sys, ensurepip; sys.exit(sys.version_info < (3, 11))' 2>/dev/null \
		|| $(call missing,Python 3.11 or newer with venv. On Debian: apt-get install python3-venv)
	python3 -m venv --clear .venv
	.venv/bin/pip install --quiet --disable-pip-version-check --requirement $<
	touch $@
