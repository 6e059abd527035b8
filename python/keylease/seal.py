"""The interface to a secret key that stays in Microsoft SEAL."""

import threading
from dataclasses import dataclass
from typing import Protocol

import numpy as np
from numpy.typing import ArrayLike, NDArray


class SealSecret(Protocol):
    """Your SEAL encoder, encryptor and decryptor. Keylease never sees the secret key itself.

    A `Client` calls the methods from any of its threads, but one call at a time.
    """

    def encrypt(self, slots: NDArray[np.complex128], limb_count: int, scale: float, /) -> bytes:
        """Encode `slots` at exactly `scale`, apply `encrypt_symmetric`, and save the ciphertext.

        It may be on any level that has at least `limb_count` primes, seeded and compressed.
        """
        ...

    def decrypt(self, ciphertext: bytes, /) -> ArrayLike:
        """Load, decrypt and decode `ciphertext`, and return all slots as complex numbers."""
        ...


@dataclass(frozen=True)
class LockedSealSecret:
    """Serializes the calls that concurrent operations make to one `SealSecret`."""

    secret: SealSecret
    lock: threading.Lock

    def encrypt(self, slots: NDArray[np.complex128], limb_count: int, scale: float, /) -> bytes:
        with self.lock:
            return self.secret.encrypt(slots, limb_count, scale)

    def decrypt(self, ciphertext: bytes, /) -> ArrayLike:
        with self.lock:
            return np.array(self.secret.decrypt(ciphertext))
