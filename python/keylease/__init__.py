"""Run CKKS circuits on encrypted records in a Keylease cluster."""

from keylease import (
    _numpy_functions,  # noqa: F401 (registers the NumPy functions of a Value)
    studies,
)
from keylease._core import (
    CatalogModel,
    Certificate,
    JobStatus,
    KeyReport,
    KeyStatus,
    Parameters,
    Plan,
    Publication,
    __version__,
)
from keylease.async_client import AsyncClient, AsyncJob, AsyncScorer
from keylease.batch import EncryptedBatch
from keylease.catalog import Catalog
from keylease.circuit import Circuit
from keylease.client import Client
from keylease.cluster import LocalCluster
from keylease.errors import (
    AlreadyExistsError,
    CancelledError,
    DeadlineExceededError,
    DeletedError,
    ExceedsBudgetError,
    GenerationConflictError,
    InputOutOfRangeError,
    InsecureParametersError,
    InvalidArgumentError,
    InvalidCircuitError,
    InvalidInputError,
    KeyleaseError,
    KeyMismatchError,
    LimitExceededError,
    MissingKeyError,
    MixedGenerationsError,
    NotFoundError,
    OverloadedError,
    PendingVersionWarning,
    PermissionDeniedError,
    PlanMismatchError,
    StaleGenerationError,
    UnavailableError,
    VerificationFailedError,
)
from keylease.estimators import convert_sklearn
from keylease.functions import erf, exp, log, relu, sigmoid, softmax, sqrt, tanh
from keylease.home import Home
from keylease.inputs import Input
from keylease.job import Job
from keylease.onnx_models import convert_onnx
from keylease.result import Result
from keylease.scorer import Scorer
from keylease.seal import SealSecret
from keylease.values import Value

__all__ = [
    "AlreadyExistsError",
    "AsyncClient",
    "AsyncJob",
    "AsyncScorer",
    "CancelledError",
    "Catalog",
    "CatalogModel",
    "Certificate",
    "Circuit",
    "Client",
    "DeadlineExceededError",
    "DeletedError",
    "EncryptedBatch",
    "ExceedsBudgetError",
    "GenerationConflictError",
    "Home",
    "Input",
    "InputOutOfRangeError",
    "InsecureParametersError",
    "InvalidArgumentError",
    "InvalidCircuitError",
    "InvalidInputError",
    "Job",
    "JobStatus",
    "KeyMismatchError",
    "KeyReport",
    "KeyStatus",
    "KeyleaseError",
    "LimitExceededError",
    "LocalCluster",
    "MissingKeyError",
    "MixedGenerationsError",
    "NotFoundError",
    "OverloadedError",
    "Parameters",
    "PendingVersionWarning",
    "PermissionDeniedError",
    "Plan",
    "PlanMismatchError",
    "Publication",
    "Result",
    "Scorer",
    "SealSecret",
    "StaleGenerationError",
    "UnavailableError",
    "Value",
    "VerificationFailedError",
    "__version__",
    "convert_onnx",
    "convert_sklearn",
    "erf",
    "exp",
    "log",
    "relu",
    "sigmoid",
    "softmax",
    "sqrt",
    "studies",
    "tanh",
]
