"""A daemon whose arguments have another size is no fork, whichever path has started it."""
import shutil
import subprocess

from ownership_support import start_writer
from test_restarted_daemon_is_outdated import (QemuProcess, assert_machine_writes,
                                               start_first_machine)


def test_unrelated_daemon_writes(cluster, monkeypatch):
    arguments, first_machine = start_first_machine(cluster, is_daemon=False)
    start_process = subprocess.Popen

    def start_with_full_path(command, **options):
        return start_process([shutil.which(command[0]), *command[1:]], **options)

    with monkeypatch.context() as patch:
        patch.setattr(subprocess, "Popen", start_with_full_path)
        daemon = QemuProcess(cluster, "unrelated", extra_arguments=["-name", "other"])
    first_machine.kill_process()
    start_writer(cluster, "N", gateway="gateway-2").quit_process()

    assert_machine_writes(cluster, daemon, arguments)
