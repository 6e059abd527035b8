"""Expected failures for the known issues of README.md.

With KEYLEASE_OMIT_TRIGGERS=1 and --runxfail, each test omits its trigger and must pass.
"""

import contextlib
import os
from collections.abc import Iterator

import pytest
from isolated_cluster import KnownIssueError

HAS_TRIGGER = os.environ.get("KEYLEASE_OMIT_TRIGGERS") != "1"


def mark_known_issue(journal_name: str, *, strict: bool) -> pytest.MarkDecorator:
    """`strict` is false for a bug that depends on timing."""
    return pytest.mark.xfail(
        raises=KnownIssueError, strict=strict, reason=f"journal/bugs/*/{journal_name}.md"
    )


@contextlib.contextmanager
def detect_symptom(*error_types: type[BaseException], message: str = "") -> Iterator[None]:
    """Convert an error of `error_types` that contains `message` to `KnownIssueError`."""
    try:
        yield
    except error_types as error:
        if message not in str(error):
            raise
        raise KnownIssueError(repr(error)) from error
