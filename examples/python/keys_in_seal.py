"""Runs a job while the secret key stays in Microsoft SEAL. Needs the package seal-python."""

import numpy as np
import seal
from numpy.typing import ArrayLike, NDArray

import keylease


class HospitalSecret:
    """Everything that touches the secret key. All of it is SEAL's code."""

    def __init__(self, parameters: keylease.Parameters) -> None:
        settings = seal.EncryptionParameters(seal.scheme_type.ckks)
        settings.set_poly_modulus_degree(parameters.ring_degree)
        settings.set_coeff_modulus([seal.Modulus(prime) for prime in parameters.primes])
        self.context = seal.SEALContext(settings)
        self.key_generator = seal.KeyGenerator(self.context)
        self.encoder = seal.CKKSEncoder(self.context)
        self.encryptor = seal.Encryptor(self.context, self.key_generator.secret_key())
        self.decryptor = seal.Decryptor(self.context, self.key_generator.secret_key())

    def create_keys(self, steps: list[int]) -> list[bytes]:
        galois_keys = seal.GaloisKeys()
        self.key_generator.create_galois_keys(steps, galois_keys)
        return [self.key_generator.create_relin_keys().to_string(), galois_keys.to_string()]

    def encrypt(self, slots: NDArray[np.complex128], limb_count: int, scale: float) -> bytes:
        # This encrypts on all limbs; Keylease drops those beyond limb_count.
        plaintext = self.encoder.encode_complex(slots, scale)
        return bytes(self.encryptor.encrypt_symmetric(plaintext).to_string())

    def decrypt(self, ciphertext: bytes) -> ArrayLike:
        plaintext = self.decryptor.decrypt(self.context.from_cipher_str(ciphertext))
        return np.asarray(self.encoder.decode_complex(plaintext))


def main() -> None:
    patient = keylease.Input(
        "x", columns=["age", "bmi", "hba1c"], minimum=[18, 10, 3], maximum=[100, 70, 20]
    )
    risk = keylease.sigmoid(patient @ [0.03, 0.05, 0.4] - 6)
    circuit = keylease.Circuit.from_outputs("risk_score", {"risk": risk})
    patients = np.random.default_rng(0).uniform([18, 10, 3], [100, 70, 20], (1000, 3))

    parameters = keylease.Parameters.from_bit_sizes(16384, [60, 40, 40, 40, 40, 40, 40, 40, 60])
    secret = HospitalSecret(parameters)

    with keylease.LocalCluster(worker_count=2) as cluster:
        hospital = cluster.create_tenant("hospital")
        hospital.seal_secret = secret
        hospital.register_circuit(circuit)
        steps = hospital.list_seal_steps(parameters)
        hospital.import_seal_keys(parameters, secret.create_keys(steps))
        result = hospital.run(circuit, patients)

    error = abs(result["risk"] - circuit.evaluate(patients)["risk"]).max()
    print(f"steps {steps}: largest error {error:.2g}, stated bound {result.error_bound:.2g}")
    assert error <= result.error_bound


if __name__ == "__main__":
    main()
