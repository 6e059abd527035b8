"""The programs that the wheel carries."""

import os
import sys
from pathlib import Path
from typing import NoReturn

from keylease import _core

PROGRAM_DIRECTORY = Path(_core.__file__).parent / "bin"


def exec_command_line_tool() -> NoReturn:
    """Replace this process with the `keylease` program."""
    path = PROGRAM_DIRECTORY / "keylease"
    os.execv(path, [str(path), *sys.argv[1:]])
