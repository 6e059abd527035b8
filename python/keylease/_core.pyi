"""The C++ client library. The classes that `keylease` exports are public; the rest is not."""

import os
from collections.abc import Callable, Sequence
from datetime import timedelta
from typing import Literal, TypeAlias

import numpy as np
from numpy.typing import NDArray

from keylease.seal import SealSecret

_Path: TypeAlias = str | os.PathLike[str]
_Floats: TypeAlias = NDArray[np.float64]

__version__: str

class Parameters:
    """A CKKS ring degree and its primes."""

    @staticmethod
    def from_name(name: str) -> Parameters:
        """Return "small", "medium", "full", or an insecure "model-N"."""
    @staticmethod
    def from_bit_sizes(ring_degree: int, bit_sizes: Sequence[int]) -> Parameters:
        """Select the primes that SEAL's `CoeffModulus.Create` selects."""
    @staticmethod
    def from_primes(ring_degree: int, primes: Sequence[int]) -> Parameters:
        """Take SEAL's `coeff_modulus`: the data primes, then the special prime."""
    @property
    def name(self) -> str: ...
    @property
    def ring_degree(self) -> int: ...
    @property
    def primes(self) -> list[int]: ...
    @property
    def is_secure(self) -> bool: ...

class ValueLayout:
    name: str
    length: int
    is_complex: bool
    columns: list[str]
    error_bound: float

class Plan:
    """A circuit compiled for one parameter set and its keys. `str(plan)` gives the full report."""

    @property
    def error_bound(self) -> float: ...
    @property
    def key_bytes(self) -> int: ...
    @property
    def records_per_ciphertext(self) -> int: ...
    @property
    def is_per_batch(self) -> bool: ...
    @property
    def inputs(self) -> list[ValueLayout]: ...
    @property
    def outputs(self) -> list[ValueLayout]: ...

class Circuit:
    name: str
    inputs: list[ValueLayout]
    outputs: list[ValueLayout]
    @staticmethod
    def parse(json: str, /) -> Circuit: ...
    def evaluate(self, inputs: Sequence[_Floats], /) -> list[_Floats]: ...
    def is_source_of(self, plan: Plan, /) -> bool: ...
    def compile(self, parameters: Parameters, /) -> Plan: ...

class Callbacks:
    def __init__(
        self,
        report_progress: Callable[[str, int, int], object] | None,
        seal_secret: SealSecret | None,
        /,
    ) -> None: ...

class Batch:
    @property
    def job_id(self) -> str: ...
    @property
    def record_count(self) -> int: ...
    @property
    def generation(self) -> int: ...

class EncryptedBatch(Batch):
    """The encrypted inputs of one job. Submitting it again returns the same job."""

    @staticmethod
    def load(path: _Path) -> EncryptedBatch:
        """Read a file from `save` or from `keylease encrypt`."""
    @staticmethod
    def merge(batches: Sequence[EncryptedBatch]) -> EncryptedBatch:
        """Join batches that hold different inputs of the same records."""
    def save(self, path: _Path) -> None: ...

def load_batch(batch: Batch, callbacks: Callbacks, /) -> EncryptedBatch: ...

class JobStatus:
    """A job as the service last reported it. The error fields are empty unless it failed."""

    @property
    def job_id(self) -> str: ...
    @property
    def circuit_name(self) -> str: ...
    @property
    def state(self) -> Literal["queued", "running", "succeeded", "failed", "cancelled"]: ...
    @property
    def generation(self) -> int: ...
    @property
    def record_count(self) -> int: ...
    @property
    def error_code(self) -> str: ...
    @property
    def error_message(self) -> str: ...

class EncryptedResult:
    status: JobStatus

class PendingJob:
    def take_result(self, callbacks: Callbacks, /) -> EncryptedResult: ...

class KeyReport:
    """The outcome of a key upload."""

    @property
    def generation(self) -> int: ...
    @property
    def key_count(self) -> int: ...
    @property
    def uploaded_key_count(self) -> int: ...
    @property
    def uploaded_byte_count(self) -> int: ...
    @property
    def skipped_circuit_errors(self) -> list[str]: ...

class Client:
    @staticmethod
    def open(
        home: _Path,
        unavailable_timeout: timedelta,
        overloaded_timeout: timedelta,
        thread_count: int,
        /,
    ) -> Client: ...
    def close(self) -> None: ...
    def register_circuit(self, json: str, /) -> str: ...
    def get_circuit(self, name: str, /) -> str: ...
    def get_plan(self, name: str, /) -> Plan: ...
    def generate_keys(
        self,
        parameters: Parameters,
        steps: Sequence[int] | None,
        immediate: bool,
        callbacks: Callbacks,
        /,
    ) -> KeyReport: ...
    def extend_keys(self, callbacks: Callbacks, /) -> KeyReport: ...
    def add_target(self, name: str, /) -> None: ...
    def list_seal_steps(self, parameters: Parameters, extend: bool, /) -> list[int]: ...
    def import_seal_keys(
        self,
        parameters: Parameters,
        saved_keys: Sequence[bytes],
        extend: bool,
        immediate: bool,
        callbacks: Callbacks,
        /,
    ) -> KeyReport: ...
    def encrypt(
        self,
        plan: Plan,
        matrices: dict[str, _Floats],
        callbacks: Callbacks,
        allow_missing_inputs: bool,
        /,
    ) -> Batch: ...
    def submit(self, batch: Batch, callbacks: Callbacks, /) -> JobStatus: ...
    def submit_and_wait(self, batch: Batch, callbacks: Callbacks, /) -> EncryptedResult: ...
    def start_job(self, batch: EncryptedBatch, /) -> PendingJob: ...
    def wait(
        self, job_id: str, timeout: timedelta | None, callbacks: Callbacks, /
    ) -> EncryptedResult: ...
    def decrypt(self, result: EncryptedResult, callbacks: Callbacks, /) -> tuple[Plan, _Floats]: ...
    def get_job_status(self, job_id: str, /) -> JobStatus: ...
    def cancel_job(self, job_id: str, /) -> JobStatus: ...
    def delete_jobs(self, job_ids: Sequence[str], /) -> None: ...
    def list_jobs(self) -> list[JobStatus]: ...

class LocalCluster:
    @staticmethod
    def start(
        directory: _Path,
        daemon_path: _Path,
        worker_count: int | None,
        key_budget: str | None,
        allow_insecure_parameters: bool,
        /,
    ) -> LocalCluster: ...
    def create_tenant(self, name: str, home: _Path, /) -> None: ...
    def stop(self) -> None: ...
