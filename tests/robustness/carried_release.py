"""A signed release, and a charger that installs it."""

import fcntl
import os
import re
import shlex
import socket
import subprocess

from deployment import Deployment, Server

RELEASE_VERSION = "9.0.0"
RELEASE_FILE = "release.tar"
RELEASE_KEYS_FILE = "release-keys"
KEY_HOLDERS = ["alice", "bob", "carol"]
REQUEST_DIRECTORY = "stick"
REQUEST_EXIT_CODE = 3


def create_signed_release(deployment: Deployment, executable: str, version: str, *options: str) -> None:
    """Write `RELEASE_KEYS_FILE` and `RELEASE_FILE`. `options` go to both `release create` and `release sign`."""
    directory = deployment.directory
    for name in KEY_HOLDERS:
        subprocess.run(["ssh-keygen", "-q", "-t", "ed25519", "-N", "", "-f", name], cwd=directory, check=True)
    (directory / RELEASE_KEYS_FILE).write_text("".join((directory / f"{name}.pub").read_text() for name in KEY_HOLDERS))
    # The compression of a real executable takes longer than the timeout of the deployment's commands under load.
    arguments = ["release", "create", executable, f"--version={version}", f"--output={RELEASE_FILE}", *options]
    subprocess.run([deployment.executable, *arguments], cwd=directory, check=True)
    for name in KEY_HOLDERS[:2]:
        deployment.require_command(
            "release", "sign", RELEASE_FILE, f"--executable={executable}", f"--key={name}", *options
        )


def create_release(deployment: Deployment) -> None:
    """Its build is a script that runs the program under test as `RELEASE_VERSION`."""
    command = f'COWBRIDGE_VERSION_OVERRIDE={RELEASE_VERSION} exec {shlex.quote(deployment.executable)} "$@"'
    (deployment.directory / "build").write_text(f"#!/bin/sh\n{command}\n")
    create_signed_release(deployment, "build", RELEASE_VERSION)


class UpdatingServer(Server):
    """A charger that installs releases. It restarts by itself, so it needs a fixed port."""

    def __init__(self, deployment: Deployment, name: str) -> None:
        super().__init__(deployment, name)
        self.secure_directory = self.directory / "secure"
        # This socket never listens. It keeps other programs from getting the port between two starts.
        self.port_reservation = socket.socket()
        self.port_reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        self.port_reservation.bind(("127.0.0.1", 0))
        self.listen_address = f"127.0.0.1:{self.port_reservation.getsockname()[1]}"

    def install_release_keys(self) -> None:
        (self.directory / RELEASE_KEYS_FILE).symlink_to(self.deployment.directory / RELEASE_KEYS_FILE)

    def shorten_trial(self) -> None:
        """From the next start on, a trial passes with its first sale and complete contact."""
        path = self.directory / "charger.toml"
        path.write_text(f"trial_duration_s = 0\n{path.read_text()}")

    def kill_process(self) -> None:
        """Also wait until the child processes have released their locks."""
        super().kill_process()
        for directory in [self.secure_directory, self.directory / "data"]:
            descriptor = os.open(directory, os.O_RDONLY)
            fcntl.flock(descriptor, fcntl.LOCK_EX)
            fcntl.flock(descriptor, fcntl.LOCK_UN)
            os.close(descriptor)


class InstalledServer(UpdatingServer):
    """A charger from `charger install`."""

    def __init__(self, deployment: Deployment, name: str) -> None:
        super().__init__(deployment, name)
        self.root = deployment.directory / "machine"
        self.secure_directory = self.root / "var/lib/cowbridge-secure"
        options = [f"--root={self.root}", "--no-meter", f"--listen={self.listen_address}"]
        self.install_arguments = ["charger", "install", REQUEST_DIRECTORY, *options]

    def create_request_code(self) -> str:
        (self.deployment.directory / REQUEST_DIRECTORY).mkdir()
        process = self.deployment.start_command(*self.install_arguments)
        stdout, stderr = process.communicate()
        assert process.returncode == REQUEST_EXIT_CODE, stderr
        return next(line.strip() for line in stdout.splitlines() if line.startswith("    "))

    def install_answer(self) -> None:
        """Install the office's answer, with the data directory where the disk faults expect it."""
        self.deployment.require_command(*self.install_arguments)
        self.directory.symlink_to(self.root / "etc/cowbridge")
        self.install_release_keys()
        path = self.directory / "charger.toml"
        path.write_text(re.sub("data_directory = .*", 'data_directory = "data"', path.read_text()))
        self.set_session_duration(0)
