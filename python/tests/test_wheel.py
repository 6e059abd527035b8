"""The wheel of scripts/build_wheel.sh needs no package besides the system's runtimes."""

import re
import subprocess
from importlib.metadata import files
from pathlib import Path

import keylease

SYSTEM_LIBRARIES = {"libc", "libdl", "libgcc_s", "libm", "libpthread", "libstdc++", "libz"}


def test_every_library_is_in_the_wheel():
    site_directory = Path(keylease.__file__).resolve().parents[1]
    paths = [Path(path.locate()) for path in files("keylease")]
    binaries = [path for path in paths if path.read_bytes().startswith(b"\x7fELF")]
    assert {"keylease", "keyleased"} <= {path.name for path in binaries}
    output = subprocess.check_output(["ldd", *binaries], text=True)
    for name, location in re.findall(r"(\S+?)\.so\S* => (\S+)", output):
        assert name in SYSTEM_LIBRARIES or Path(location).resolve().is_relative_to(site_directory)
