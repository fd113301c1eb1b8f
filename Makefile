# The entry points for users and CI. Each target first installs the Debian 12 packages it lacks.

BUILD_PACKAGES := g++ ccache cmake mold ninja-build pkgconf protobuf-compiler libprotobuf-dev libabsl-dev \
	libboost1.81-dev libcli11-dev libfmt-dev libgmock-dev libgtest-dev libisal-dev libspdlog-dev \
	libssl-dev libtomlplusplus-dev liburing-dev libzstd-dev nlohmann-json3-dev prometheus-cpp-dev \
	libsystemd-dev libxxhash-dev zlib1g-dev
RUN_PACKAGES := etcd-server libmimalloc2.0 qemu-utils
LINT_PACKAGES := git clang-format-19 clang-tidy-19 libclang-rt-19-dev flake8 mypy shellcheck
TEST_PACKAGES := python3-pytest python3-pytest-timeout python3-pytest-xdist python3-libnbd \
	libnbd-bin fio qemu-system-x86 busybox-static e2fsprogs nftables iproute2 spin nbdkit \
	chromium chromium-sandbox chromium-driver python3-selenium python3-jsonschema prometheus \
	libvirt-clients libvirt-daemon libvirt-daemon-driver-qemu libxml2-utils netbase btrfs-progs etcd-client \
	systemd
DEB_PACKAGES := dpkg-dev file

INSTALL_PACKAGES := @scripts/install-packages.sh
# One job for each core, but at most one for each GiB of memory.
JOBS ?= $(shell awk -v cores="$$(nproc)" \
	'/MemTotal/ { limit = int($$2 / 1048576) + 1; print cores < limit ? cores : limit }' /proc/meminfo)
# An integration test runs a cluster of about ten processes.
TEST_JOBS ?= $(shell echo $$((($(JOBS) + 1) / 2)))
# Most regression tests only wait.
REGRESSION_JOBS ?= $(shell echo $$((($(JOBS) * 3 + 3) / 4)))
RELEASE_COMMIT_0.2.1 := c874eb1c979a484572fad4b48fc32ff532a2b5a2
# With LINT_BASE, only the files that differ from that commit.
list_files = $(wildcard $(shell git ls-files --others --exclude-standard $(1); \
	$(if $(LINT_BASE),git diff --name-only $(LINT_BASE) --,git ls-files) $(1)))

.NOTPARALLEL:
.PHONY: build run stop check test unit-test integration-test lint deb configure build-all clean
.PHONY: regression-test releases test-asan test-tsan lint-format lint-python lint-shell lint-tidy

build: configure
	cmake --build build --parallel $(JOBS) --target catena

run: build
	$(INSTALL_PACKAGES) $(RUN_PACKAGES)
	scripts/run-demo.sh build/catena run

stop:
	build/catena dev down --dir run

# Needs io_uring and, unless run as root, user namespaces, which the kernel denies inside a chroot.
test: lint unit-test integration-test regression-test

# The quick subset of `test`. It lints the files that differ from the upstream branch.
check: build-all
	$(INSTALL_PACKAGES) $(RUN_PACKAGES) $(TEST_PACKAGES)
	@$(MAKE) --no-print-directory lint LINT_BASE=$$(git merge-base HEAD '@{upstream}')
	ctest --test-dir build --parallel $(JOBS) --output-on-failure -E '^(spin_model|simulator_seeds)$$'
	build/catena_sim --first 1 --count 100 --jobs $(JOBS)

unit-test: build-all
	$(INSTALL_PACKAGES) $(RUN_PACKAGES) $(TEST_PACKAGES)
	ctest --test-dir build --parallel $(JOBS) --output-on-failure

integration-test: build-all
	$(INSTALL_PACKAGES) $(RUN_PACKAGES) $(TEST_PACKAGES) $(DEB_PACKAGES)
	/usr/bin/python3 -m pytest --numprocesses $(TEST_JOBS) --durations 10 -m host_environment

regression-test: build releases
	$(INSTALL_PACKAGES) $(RUN_PACKAGES) $(TEST_PACKAGES)
	$(if $(filter 0,$(shell id -u)),,unshare --map-root-user) \
		/usr/bin/python3 -m pytest --numprocesses $(REGRESSION_JOBS) --durations 10 \
		-m "not host_environment"

# The programs of earlier releases, for the upgrade tests. Needs the git history.
releases: build/releases/0.2.1/catena

build/releases/%/catena:
	$(INSTALL_PACKAGES) $(BUILD_PACKAGES)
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
	/usr/bin/python3 -m pytest --numprocesses $(TEST_JOBS) -m host_environment \
		--ignore tests/system/deployment/test_packaging.py; \
	status=$$?; ! grep -r '' build/$@/reports && exit $$status

# The second make expands the file lists after git is installed.
lint: build-all
	$(INSTALL_PACKAGES) $(LINT_PACKAGES)
	@$(MAKE) --no-print-directory --keep-going lint-format lint-python lint-shell lint-tidy

lint-format:
	@echo $(call list_files,'*.cc' '*.h') | xargs -r clang-format-19 --dry-run --Werror

lint-python:
	@echo $(call list_files,'*.py') | xargs -r /usr/bin/flake8
	@for directory in $(sort $(dir $(call list_files,'*.py' ':!tests/'))); do \
		/usr/bin/mypy --no-error-summary $$directory*.py || exit 1; done

lint-shell:
	@shellcheck $(call list_files,'*.sh' '*.bash') .ci/run

# Clang cannot read GCC's precompiled headers.
lint-tidy:
	@mkdir -p build/lint
	@sed -E 's/-Winvalid-pch -include [^ ]+//' build/compile_commands.json >build/lint/compile_commands.json
	@echo $(call list_files,'*.cc') | xargs -r -n 1 -P $(JOBS) clang-tidy-19 -p build/lint -quiet \
		>build/clang-tidy.log 2>&1 || { grep -A4 -E '(error|warning): ' build/clang-tidy.log; exit 1; }

deb: build
	$(INSTALL_PACKAGES) $(DEB_PACKAGES)
	cd build && cpack

configure:
	$(INSTALL_PACKAGES) $(BUILD_PACKAGES)
	test -f build/build.ninja || cmake -S . -B build -G Ninja

build-all: configure
	cmake --build build --parallel $(JOBS)

clean:
	rm -rf build
