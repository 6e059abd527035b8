"""The exceptions of Keylease, one class for each error code that callers handle."""

from typing import Any


class KeyleaseError(Exception):
    """A failure with the `code` that the command line also prints, such as "STALE_GENERATION".

    `retry_after` is the service's hint in seconds, or zero.
    """

    code = "INTERNAL"
    retry_after = 0.0


class InvalidArgumentError(KeyleaseError, ValueError):
    code = "INVALID_ARGUMENT"


class InvalidCircuitError(KeyleaseError, ValueError):
    """The circuit is malformed, too deep for the parameters, or cannot meet `max_error`."""

    code = "INVALID_CIRCUIT"


class InvalidInputError(KeyleaseError, ValueError):
    """The records have the wrong shape, or a missing or non-numeric value."""

    code = "INVALID_INPUT"


class InputOutOfRangeError(InvalidInputError):
    code = "INPUT_OUT_OF_RANGE"


class InsecureParametersError(KeyleaseError):
    code = "INSECURE_PARAMETERS"


class MissingKeyError(KeyleaseError):
    code = "MISSING_KEY"


class KeyMismatchError(KeyleaseError):
    code = "KEY_MISMATCH"


class PlanMismatchError(KeyleaseError):
    code = "PLAN_MISMATCH"


class StaleGenerationError(KeyleaseError):
    """The keys were regenerated. Encrypt the records again."""

    code = "STALE_GENERATION"


class MixedGenerationsError(KeyleaseError):
    code = "MIXED_GENERATIONS"


class GenerationConflictError(KeyleaseError):
    """A concurrent call created this generation first."""

    code = "GENERATION_CONFLICT"


class OverloadedError(KeyleaseError):
    """The service applied backpressure for longer than the client's `overloaded_timeout`."""

    code = "OVERLOADED"


class UnavailableError(KeyleaseError, ConnectionError):
    """No gateway served the request within the client's `unavailable_timeout`."""

    code = "UNAVAILABLE"


class ExceedsBudgetError(KeyleaseError):
    """The job can never fit a worker."""

    code = "EXCEEDS_BUDGET"


class LimitExceededError(KeyleaseError):
    code = "LIMIT_EXCEEDED"


class VerificationFailedError(KeyleaseError):
    """A decrypted result failed a check and was discarded."""

    code = "VERIFICATION_FAILED"


class NotFoundError(KeyleaseError, LookupError):
    code = "NOT_FOUND"


class DeletedError(NotFoundError):
    code = "DELETED"


class AlreadyExistsError(KeyleaseError):
    code = "ALREADY_EXISTS"


class PermissionDeniedError(KeyleaseError):
    code = "PERMISSION_DENIED"


class CancelledError(KeyleaseError):
    code = "CANCELLED"


class DeadlineExceededError(KeyleaseError, TimeoutError):
    """A wait timed out, or the job passed its deadline."""

    code = "DEADLINE_EXCEEDED"


class PendingVersionWarning(RuntimeWarning):
    """A name still runs its previous version, because the current keys cannot run the new one."""


def make_error(code: str, message: str, retry_after: float) -> KeyleaseError:
    """Return the exception for an error of the C++ library."""
    error = _ERROR_CLASSES.get(code, KeyleaseError)(message)
    error.code = code
    error.retry_after = retry_after
    return error


def _is_error_class(candidate: Any) -> bool:
    return isinstance(candidate, type) and issubclass(candidate, KeyleaseError)


_ERROR_CLASSES: dict[str, type[KeyleaseError]] = {
    error_class.code: error_class for error_class in filter(_is_error_class, globals().values())
}
