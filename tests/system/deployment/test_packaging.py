"""The Debian package and `cmake --install` work outside the checkout."""

import os
import re

import pytest

from cluster import CATENA, REPOSITORY, run_program

pytestmark = pytest.mark.host_environment


def install_package(directory):
    run_program("cpack", "-B", directory / "package", cwd=CATENA.parent)
    (package,) = directory.glob("package/catena_*.deb")
    assert "etcd-server" in run_program("dpkg-deb", "--field", package, "Depends").stdout
    run_program("dpkg-deb", "--extract", package, directory)


def install_with_cmake(directory):
    run_program("cmake", "--install", CATENA.parent, "--prefix", directory / "usr")


@pytest.mark.parametrize("install", [install_package, install_with_cmake])
def test_installed_program_stores_and_returns_an_image(work_directory, install):
    install(work_directory)
    prefix = work_directory / "usr"
    program, image = prefix / "bin/catena", work_directory / "disk.img"
    image.write_bytes(os.urandom(1 << 20))

    def run_installed(*arguments):
        run_program(program, *arguments, cwd=work_directory,
                    env={"PATH": "/usr/bin", "CATENA_CLUSTER": "cluster/cluster.toml"})

    run_installed("dev", "up", "--dir", "cluster", "--servers", 3, "--capacity", "64M")
    try:
        run_installed("volume", "import", "data", image)
        run_installed("volume", "export", "data", "copy.img")
    finally:
        run_installed("dev", "down", "--dir", "cluster")
    assert (work_directory / "copy.img").read_bytes() == image.read_bytes()

    run_program("/usr/bin/python3", "-c", "import catena_cinder.backend", cwd=work_directory,
                env={"PYTHONPATH": prefix / "lib/python3/dist-packages"})
    run_installed("init", prefix / "share/catena/examples/inventory.toml", "--dir", "deployment")
    assert os.access(prefix / "bin/catena-unmount-nvme", os.X_OK)
    units = list(prefix.glob("lib/systemd/system/catena-*@.service"))
    assert len(units) == 4
    for unit in units:
        path = re.search(r"--config /etc/catena/(\S+)", unit.read_text())[1].replace("%i", "1")
        assert list(work_directory.glob(f"deployment/hosts/*/{path}")), unit


@pytest.mark.parametrize("words, expected", [
    ("vol", ["volume"]),
    ("volume im", ["import"]),
    ("--cluster file volume cr", ["create"]),
    ("dev up --dir x --ser", ["--servers"]),
    ("dev up --dir ''", []),
])
def test_shell_completion(words, expected):
    script = (f'source "$0"; COMP_WORDS=("$1" {words}); COMP_CWORD=$((${{#COMP_WORDS[@]}} - 1)); '
              '_complete_catena; echo "${COMPREPLY[@]}"')
    result = run_program("bash", "-c", script, REPOSITORY / "packaging/completion/catena.bash",
                         CATENA)
    assert result.stdout.split() == expected
