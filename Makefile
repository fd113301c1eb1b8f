# The entry points for users and CI. Each target first installs the Debian packages it lacks.

BUILD_PACKAGES := g++ ccache cmake mold ninja-build pkgconf protobuf-compiler libprotobuf-dev libabsl-dev \
	libboost1.81-dev,libboost1.83-dev libcli11-dev libfmt-dev libgmock-dev libgtest-dev libisal-dev libspdlog-dev \
	libssl-dev libtomlplusplus-dev liburing-dev libzstd-dev nlohmann-json3-dev prometheus-cpp-dev \
	libsystemd-dev libxxhash-dev zlib1g-dev
RUN_PACKAGES := etcd-server libmimalloc2.0,libmimalloc3 qemu-utils
LINT_PACKAGES := git clang-format-19 clang-tidy-22 libclang-rt-22-dev flake8 mypy shellcheck
TEST_PACKAGES := python3-pytest python3-pytest-timeout python3-pytest-xdist python3-libnbd \
	libnbd-bin fio qemu-system-x86 busybox-static e2fsprogs nftables iproute2 spin nbdkit \
	chromium chromium-sandbox chromium-driver python3-selenium python3-jsonschema prometheus \
	libvirt-clients libvirt-daemon libvirt-daemon-driver-qemu libxml2-utils netbase btrfs-progs etcd-client \
	systemd apparmor
DEB_PACKAGES := dpkg-dev file

INSTALL_PACKAGES := @scripts/install-packages.sh
# One job for each core, but at most one for each GiB of memory.
JOBS ?= $(shell awk -v cores="$$(nproc)" \
	'/MemTotal/ { limit = int($$2 / 1048576) + 1; print cores < limit ? cores : limit }' /proc/meminfo)
# Such a test runs a cluster of about ten processes, and most of the isolated ones only wait.
HOST_TEST_JOBS ?= $(shell echo $$((($(JOBS) + 3) / 4)))
ISOLATED_TEST_JOBS ?= $(JOBS)
PREVIOUS_RELEASES := build/releases/0.2.1/catena build/releases/0.3.0/catena
RELEASE_COMMIT_0.2.1 := c874eb1c979a484572fad4b48fc32ff532a2b5a2
RELEASE_COMMIT_0.3.0 := 722d3f775f425566b5f65123fc594487bccf4061
PYTEST := /usr/bin/python3 -m pytest
AS_ROOT := $(if $(filter 0,$(shell id -u)),,unshare --map-root-user)
# The targets after it run at the same time. Each one's output appears when it ends.
MAKE_TOGETHER := $(MAKE) --no-print-directory --jobs --keep-going --output-sync=target
# Where compilers and linters run beside tests, they get only the processor time that those leave.
BACKGROUND := nice -n 19
# They run in virtual time, so they can wait for the processor too.
SIMULATED_TESTS := ^(spin_model|sim.*|store_test|config_test|recovery_simulation_test)$$

# With LINT_BASE, only the files that differ from that commit.
list_files = $(wildcard $(shell git ls-files --others --exclude-standard $(1); \
	$(if $(LINT_BASE),git diff --name-only $(LINT_BASE) --,git ls-files) $(1)))
# A header is checked with its source file, or by itself if it has none.
TIDY_FILES = $(sort $(call list_files,'*.cc') $(if $(LINT_BASE),$(foreach header,\
	$(call list_files,'*.h'),$(or $(wildcard $(header:.h=.cc)),$(header)))))

.PHONY: build run stop check test deb clean configure build-all test-packages previous-release
.PHONY: unit-test host-test isolated-test quick-unit-test smoke-test test-asan test-tsan
.PHONY: lint lint-format lint-python lint-shell lint-links lint-tidy

build: configure
	cmake --build build --parallel $(JOBS) --target catena

run: build
	$(INSTALL_PACKAGES) $(RUN_PACKAGES)
	scripts/run-demo.sh build/catena run

stop:
	build/catena dev down --dir run

# Needs io_uring and, unless run as root, user namespaces, which the kernel denies inside a chroot.
# The sizes, in GiB, are those of the builds and of the clusters that run at the same time.
test:
	@scripts/check-free-space.sh . 6 "$${TMPDIR:-/tmp}" $$((2 + $(HOST_TEST_JOBS))) \
		"$${TMPDIR:-/dev/shm}" $$((4 + 5 * $(ISOLATED_TEST_JOBS) / 8))
	+@$(MAKE_TOGETHER) lint unit-test host-test isolated-test

# The quick subset of `test`. It lints the files that differ from origin/main.
check: LINT_BASE ?= $(shell git merge-base HEAD origin/main)
check:
	+@$(MAKE_TOGETHER) BACKGROUND= LINT_BASE=$(LINT_BASE) lint quick-unit-test smoke-test

unit-test: build-all test-packages
	ctest --test-dir build --parallel $(JOBS) --output-on-failure -E '$(SIMULATED_TESTS)'
	$(BACKGROUND) ctest --test-dir build --parallel $(JOBS) --output-on-failure -R '$(SIMULATED_TESTS)'

quick-unit-test: build-all test-packages
	ctest --test-dir build --parallel $(JOBS) --output-on-failure -E '^(spin_model|simulator_seeds)$$'
	build/catena_sim --first 1 --count 100 --jobs $(JOBS)

host-test: build test-packages
	$(PYTEST) --numprocesses $(HOST_TEST_JOBS) --durations 10 -m host_environment

isolated-test: build test-packages previous-release
	$(AS_ROOT) $(PYTEST) --numprocesses $(ISOLATED_TEST_JOBS) --durations 10 -m "not host_environment"

smoke-test: build test-packages
	$(PYTEST) --quiet --numprocesses 3 -m smoke

# For the upgrade tests. Needs the git history.
previous-release: $(PREVIOUS_RELEASES)

build/releases/%/catena: | configure
	mkdir -p $(@D)/source
	git archive $(RELEASE_COMMIT_$*) | tar --extract --directory $(@D)/source
	cmake -S $(@D)/source -B $(@D) -G Ninja -DCATENA_BUILD_TESTS=OFF
	cmake --build $(@D) --parallel $(JOBS) --target catena

test-asan: SANITIZER := address,undefined
test-tsan: SANITIZER := thread
# The simulator runs in one thread.
test-tsan: SKIPPED_TESTS := |^sim
# Every process writes its reports to a file, because a test may expect a command to fail.
test-asan test-tsan: REPORT_OPTIONS = log_path=$(CURDIR)/build/$@/reports/report
test-asan test-tsan:
	$(INSTALL_PACKAGES) $(BUILD_PACKAGES) $(RUN_PACKAGES) $(TEST_PACKAGES)
	cmake -S . -B build/$@ -G Ninja -DCATENA_SANITIZER=$(SANITIZER)
	cmake --build build/$@ --parallel $(JOBS)
	rm -rf build/$@/reports && mkdir build/$@/reports
	export ASAN_OPTIONS=$(REPORT_OPTIONS) UBSAN_OPTIONS=$(REPORT_OPTIONS) \
		TSAN_OPTIONS=$(REPORT_OPTIONS) CATENA_BINARY=build/$@/catena && \
	ctest --test-dir build/$@ --parallel $(JOBS) --output-on-failure -E '^spin$(SKIPPED_TESTS)' && \
	$(PYTEST) --numprocesses $(HOST_TEST_JOBS) -m host_environment \
		--ignore tests/system/deployment/test_packaging.py; \
	status=$$?; ! grep -r '' build/$@/reports && exit $$status

lint: lint-format lint-python lint-shell lint-links lint-tidy

lint-format: test-packages
	@echo $(call list_files,'*.cc' '*.h') | xargs -r clang-format-19 --dry-run --Werror

lint-python: test-packages
	@echo $(call list_files,'*.py') | xargs -r /usr/bin/flake8
	@for directory in $(sort $(dir $(call list_files,'*.py' ':!tests/'))); do \
		/usr/bin/mypy --no-error-summary $$directory*.py || exit 1; done

lint-shell: test-packages
	@shellcheck $(call list_files,'*.sh' '*.bash') .ci/run

lint-links: test-packages
	@scripts/check_links.py

# Clang cannot read GCC's precompiled headers. It needs the generated headers of `build-all`.
lint-tidy: build-all test-packages
	@mkdir -p build/lint
	@sed -E 's/-Winvalid-pch (-x c\+\+-header )?-include [^ ]+//' build/compile_commands.json \
		>build/lint/compile_commands.json
	@echo $(TIDY_FILES) | $(BACKGROUND) xargs -r -n 1 -P $(JOBS) clang-tidy-22 -p build/lint -quiet \
		--extra-arg=-I$(CURDIR) >build/clang-tidy.log 2>&1 || { grep -A4 -E '(error|warning): ' build/clang-tidy.log; exit 1; }

deb: build
	$(INSTALL_PACKAGES) $(DEB_PACKAGES)
	cd build && cpack

configure:
	$(INSTALL_PACKAGES) $(BUILD_PACKAGES)
	@test -f build/build.ninja || cmake -S . -B build -G Ninja

# After `configure`, because only one installation can run at a time.
test-packages: configure
	$(INSTALL_PACKAGES) $(RUN_PACKAGES) $(TEST_PACKAGES) $(LINT_PACKAGES) $(DEB_PACKAGES)

# After `build`, so that the tests of the program can start, and one Ninja runs at a time.
build-all: build
	$(BACKGROUND) cmake --build build --parallel $(JOBS)

clean:
	rm -rf build
