"""The secrets and the certificate in a tenant's home directory."""

import os
from pathlib import Path

from keylease import _core
from keylease._core import Certificate


class Home:
    """Works on the files of a home directory, and never calls the service."""

    def __init__(self, path: str | os.PathLike[str]) -> None:
        """Refer to the directory at `path`, which `request_certificate` may create."""
        self.path = Path(path)

    def initialize_member(self, name: str | None = None) -> str:
        """Create the identity for studies in `member.json`, and return its fingerprint."""
        return _core.initialize_member(self.path, name or "")

    def back_up_secrets(
        self, output_directory: str | os.PathLike[str], *, backup_passphrase: str | None = None
    ) -> int:
        """Add the secrets that a backup lacks, verify it, and return its number of secrets.

        `backup_passphrase`, here and below, opens a backup whose passphrase this home never had.
        """
        return _core.back_up_secrets(self.path, output_directory, backup_passphrase)

    def restore_secrets(
        self, input_directory: str | os.PathLike[str], *, backup_passphrase: str | None = None
    ) -> int:
        """Add a backup's secrets, replace corrupt ones, and return the number of secrets."""
        return _core.restore_secrets(self.path, input_directory, backup_passphrase)

    def verify_secrets(
        self,
        backup_directory: str | os.PathLike[str] | None = None,
        *,
        backup_passphrase: str | None = None,
    ) -> int:
        """Check every secret, and that `backup_directory` has them all. Return their number."""
        return _core.verify_secrets(self.path, backup_directory or self.path, backup_passphrase)

    def protect_secrets(self, passphrase: str | None) -> None:
        """Encrypt the secrets at rest, or decrypt them if `passphrase` is None.

        Programs read the present passphrase from `$KEYLEASE_PASSPHRASE`, or from the output of
        `$KEYLEASE_PASSPHRASE_COMMAND`.
        """
        _core.set_passphrase(self.path, passphrase)

    def request_certificate(self) -> str:
        """Create a private key in the home, and return its signing request as PEM text."""
        return _core.request_certificate(self.path)

    def install_certificate(
        self, issued_directory: str | os.PathLike[str], *, key_path: str | os.PathLike[str] = ""
    ) -> Certificate:
        """Install the operator's reply. `key_path` is for a request that another tool made."""
        return _core.install_certificate(self.path, issued_directory, key_path)

    def read_certificate(self) -> Certificate:
        """Return the certificate in use."""
        return _core.read_certificate(self.path)
