"""Real SEAL's keys and ciphertexts in, evaluation on a live cluster, SEAL's decryption out.

TenSEAL's binding is used because it can save SEAL's seeded forms. It compresses with Zstandard.
"""

import asyncio
import re
import shutil
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pandas as pd
import pytest
from isolated_cluster import run_command
from tenseal import sealapi as seal

import keylease
from keylease import Circuit, Input, Parameters

SMALL = Parameters.from_name("small")
SIXTY_BIT = Parameters.from_bit_sizes(8192, [60, 49, 49, 60])
SPECTRUM = Input("spectrum", 5, minimum=-1, maximum=1, is_complex=True)
MATRIX = np.random.default_rng(0).uniform(-1, 1, (3, 5))
# Needs rotation, conjugation and relinearization keys.
POWER = Circuit.from_outputs("power", MATRIX @ (SPECTRUM * SPECTRUM.conjugate()))
SPECTRA = np.random.default_rng(1).uniform(-1, 1, (700, 10)).view(np.complex128)


class TensealSecret:
    def __init__(self, parameters, directory, *, is_seeded=True, generator_factory=None):
        settings = seal.EncryptionParameters(seal.SCHEME_TYPE.CKKS)
        settings.set_poly_modulus_degree(parameters.ring_degree)
        settings.set_coeff_modulus([seal.Modulus(prime) for prime in parameters.primes])
        if generator_factory is not None:
            settings.set_random_generator(generator_factory)
        self.context = seal.SEALContext(settings, True, seal.SEC_LEVEL_TYPE.TC128)
        self.key_generator = seal.KeyGenerator(self.context)
        self.encoder = seal.CKKSEncoder(self.context)
        self.encryptor = seal.Encryptor(self.context, self.key_generator.secret_key())
        self.decryptor = seal.Decryptor(self.context, self.key_generator.secret_key())
        self.path = directory / "object"
        self.ring_degree = parameters.ring_degree
        self.is_seeded = is_seeded

    def save(self, seal_object):
        seal_object.save(str(self.path))
        return self.path.read_bytes()

    def create(self, method, object_class, *arguments):
        if self.is_seeded:
            return self.save(method(*arguments))
        destination = object_class()
        method(*arguments, destination)
        return self.save(destination)

    def create_keys(self, steps):
        # This binding takes Galois elements.
        order = 2 * self.ring_degree
        elements = [pow(3, step, order) if step else order - 1 for step in steps]
        return [
            self.create(self.key_generator.create_relin_keys, seal.RelinKeys),
            self.create(self.key_generator.create_galois_keys, seal.GaloisKeys, elements),
        ]

    def encode(self, slots, limb_count, scale):
        level = self.context.first_context_data()
        while level.chain_index() >= limb_count:
            level = level.next_context_data()
        plaintext = seal.Plaintext()
        self.encoder.encode(slots.tolist(), level.parms_id(), scale, plaintext)
        return plaintext

    def encrypt(self, slots, limb_count, scale):
        plaintext = self.encode(slots, limb_count, scale)
        return self.create(self.encryptor.encrypt_symmetric, seal.Ciphertext, plaintext)

    def decrypt(self, ciphertext):
        self.path.write_bytes(ciphertext)
        loaded, plaintext = seal.Ciphertext(), seal.Plaintext()
        loaded.load(self.context, str(self.path))
        self.decryptor.decrypt(loaded, plaintext)
        return self.encoder.decode_complex(plaintext)


def set_up_secret(client, parameters, directory, **options):
    client.seal_secret = TensealSecret(parameters, directory, **options)
    client.register_circuit(POWER)
    steps = client.list_seal_steps(parameters)
    assert steps == sorted(set(steps))
    return client.seal_secret.create_keys(steps)


def assert_runs_within_bound(client, circuit=POWER):
    result = client.run(circuit, SPECTRA)
    error = (result["output"] - circuit.evaluate(SPECTRA)["output"]).view(np.float64)
    assert abs(error).max() <= result.error_bound <= 0.001


@pytest.mark.parametrize("parameters", [SMALL, SIXTY_BIT], ids=["small", "sixty-bit"])
@pytest.mark.parametrize("is_seeded", [True, False], ids=["seeded", "expanded"])
def test_job_runs_without_a_secret_outside_seal(client, tmp_path, parameters, is_seeded):
    saved_keys = set_up_secret(client, parameters, tmp_path, is_seeded=is_seeded)
    assert client.import_seal_keys(parameters, saved_keys).generation == 1
    assert_runs_within_bound(client)
    assert not (client.home / "secrets").exists()


def test_each_generation_uses_its_own_secret_and_an_import_resumes(client, tmp_path):
    client.import_seal_keys(SMALL, set_up_secret(client, SMALL, tmp_path))
    old_job = client.submit(POWER, SPECTRA[:2])
    secret = TensealSecret(SMALL, tmp_path)
    saved_keys = secret.create_keys(client.list_seal_steps(SMALL))
    client.seal_secret = {1: client.seal_secret, 2: secret}

    def interrupt_upload(_phase, completed_count, _total_count):
        if completed_count > 0:
            raise InterruptedError

    client.progress = interrupt_upload
    with pytest.raises(InterruptedError):
        client.import_seal_keys(SMALL, saved_keys, prepare=True)
    client.progress = None
    report = client.import_seal_keys(SMALL, saved_keys, prepare=True)
    assert report.uploaded_key_count < report.key_count
    assert client.activate_keys().generation == 2
    assert_runs_within_bound(client)
    assert len(old_job.get_result()["output"]) == 2
    del client.seal_secret[1]
    with pytest.raises(keylease.MissingKeyError, match="generation 1"):
        client.get_job(old_job.job_id).get_result()


def test_generations_in_seal_and_in_the_home_are_used_side_by_side(client, tmp_path):
    client.import_seal_keys(SMALL, set_up_secret(client, SMALL, tmp_path))
    secret = client.seal_secret
    old_result = client.run(POWER, SPECTRA[:2])
    # Its public key gives the home a ward.json.
    client.register_circuit(Circuit.from_outputs("twice", 2 * SPECTRUM).allow_public_key())
    client.generate_keys(leave_seal=True)
    with pytest.raises(keylease.MissingKeyError, match="in this home's secrets/, not in SEAL"):
        client.run(POWER, SPECTRA[:2])
    client.seal_secret = None
    with pytest.raises(keylease.MissingKeyError, match="generation 1 is in SEAL"):
        client.get_job(old_result.job_id).get_result()
    client.seal_secret = {1: secret}
    assert_runs_within_bound(client)
    reread_result = client.get_job(old_result.job_id).get_result()
    np.testing.assert_array_equal(reread_result.values, old_result.values)


def test_key_holder_without_a_secret_is_not_called_a_ward(client, tmp_path):
    circuit = Circuit.from_outputs("twice", 2 * SPECTRUM).allow_public_key()
    client.register_circuit(circuit)
    client.generate_keys(SMALL)
    second = copy_host(client, tmp_path)
    client.generate_keys()
    job = client.submit(circuit, SPECTRA[:2])
    with pytest.raises(keylease.MissingKeyError, match="copy the file"):
        second.get_job(job.job_id).get_result()


def copy_host(client, tmp_path):
    return keylease.Client(shutil.copytree(client.home, tmp_path / "second"))


def test_hosts_that_share_the_fingerprints_add_the_same_noise(client, tmp_path):
    second = copy_host(client, tmp_path)
    client.import_seal_keys(SMALL, set_up_secret(client, SMALL, tmp_path))
    result = client.run(POWER, SPECTRA)
    shutil.copytree(client.home / "seal", second.home / "seal")
    second.seal_secret = client.seal_secret
    np.testing.assert_array_equal(second.get_job(result.job_id).get_result().values, result.values)


def test_second_host_cannot_import_a_retired_secret(client, tmp_path):
    second = copy_host(client, tmp_path)
    second.seal_secret = TensealSecret(SMALL, tmp_path)
    for secret in (second.seal_secret, TensealSecret(SMALL, tmp_path)):
        client.seal_secret = secret
        client.import_seal_keys(SMALL, [])
    with pytest.raises(keylease.KeyMismatchError, match="generation 1"):
        second.import_seal_keys(SMALL, [])


def test_second_host_refuses_a_retired_secret_after_a_restore(tmp_path):
    with keylease.LocalCluster(worker_count=1, key_budget="1GB") as cluster:
        client = cluster.create_tenant("hospital")
        second = copy_host(client, tmp_path)
        second.seal_secret = TensealSecret(SMALL, tmp_path)
        run_command("cluster", "backup", cluster.directory, "--output", tmp_path / "backup")
        for secret in (second.seal_secret, TensealSecret(SMALL, tmp_path)):
            client.seal_secret = secret
            client.import_seal_keys(SMALL, [])
        run_command("cluster", "down", cluster.directory)
        shutil.rmtree(cluster.directory / "data")
        try:
            run_command("cluster", "restore", cluster.directory, "--input", tmp_path / "backup")
            with pytest.raises(keylease.KeyMismatchError, match="generation 1"):
                second.import_seal_keys(SMALL, [])
            second.seal_secret = TensealSecret(SMALL, tmp_path)
            assert second.import_seal_keys(SMALL, []).generation == 3
        finally:
            run_command("cluster", "down", cluster.directory)


def test_second_host_recognizes_a_generation_in_seal_that_has_no_keys(client, tmp_path):
    second = copy_host(client, tmp_path)
    client.seal_secret = TensealSecret(SMALL, tmp_path)
    assert client.import_seal_keys(SMALL, []).key_count == 0
    with pytest.raises(keylease.KeyleaseError, match="leave-seal"):
        second.generate_keys()


def test_repeated_preparation_adds_the_keys_of_a_later_circuit(client, tmp_path):
    client.seal_secret = TensealSecret(SMALL, tmp_path)
    client.import_seal_keys(SMALL, [], prepare=True)
    client.register_circuit(POWER)
    saved_keys = client.seal_secret.create_keys(client.list_seal_steps(SMALL))
    client.import_seal_keys(SMALL, saved_keys, prepare=True)
    assert client.activate_keys().generation == 1
    assert_runs_within_bound(client)


@pytest.mark.parametrize("is_commit_sent", [False, True])
def test_import_resumes_after_an_interruption_of_its_commit(client, tmp_path, is_commit_sent):
    saved_keys = set_up_secret(client, SMALL, tmp_path)

    def interrupt_commit(phase, _completed_count, _total_count):
        if phase == "activating_keys":
            raise InterruptedError

    client.progress = interrupt_commit
    with pytest.raises(InterruptedError):
        client.import_seal_keys(SMALL, saved_keys)
    client.progress = None
    if is_commit_sent:
        # The state after a commit that never reached the service.
        for path in client.home.glob("generations/pending-*"):
            path.unlink()
    assert client.import_seal_keys(SMALL, saved_keys).generation == 1
    assert_runs_within_bound(client)


def test_key_check_allows_the_noise_of_a_small_special_prime(client, tmp_path):
    parameters = Parameters.from_bit_sizes(8192, [60, 50, 50, 25])
    rotated = Circuit.from_outputs("rotated", SPECTRUM.rotate(1))
    client.register_circuit(rotated)
    client.seal_secret = TensealSecret(parameters, tmp_path)
    steps = client.list_seal_steps(parameters)
    with pytest.raises(keylease.KeyMismatchError, match="does not work"):
        client.import_seal_keys(parameters, TensealSecret(parameters, tmp_path).create_keys(steps))
    client.import_seal_keys(parameters, client.seal_secret.create_keys(steps))
    assert_runs_within_bound(client, rotated)


def test_scorer_uses_the_secret_in_seal(client, tmp_path):
    client.import_seal_keys(SMALL, set_up_secret(client, SMALL, tmp_path))
    with ThreadPoolExecutor(8) as pool:
        results = list(pool.map(client.create_scorer(POWER).score, SPECTRA[:16]))
    for result, expected in zip(results, POWER.evaluate(SPECTRA[:16])["output"], strict=True):
        assert abs((result["output"] - expected).view(np.float64)).max() <= result.error_bound


def test_scorer_uses_a_new_secret_directly_after_its_import(client, tmp_path):
    client.import_seal_keys(SMALL, set_up_secret(client, SMALL, tmp_path))
    saved_keys = set_up_secret(client, SMALL, tmp_path)
    # Its plan of generation 1 stays cached for 1 s.
    scorer = client.create_scorer("power")
    client.import_seal_keys(SMALL, saved_keys)
    assert_scores_within_bound(scorer, generation=2)


def create_replaced_scorer(client, directory):
    """Return a scorer of POWER, whose registered version then needs only the conjugation key."""
    client.import_seal_keys(SMALL, set_up_secret(client, SMALL, directory))
    scorer = client.create_scorer("power")
    client.register_circuit(Circuit.from_outputs("power", SPECTRUM.conjugate()))
    return scorer


def assert_scores_within_bound(scorer, generation):
    result = scorer.score(SPECTRA[0])
    error = (result["output"] - POWER.evaluate(SPECTRA[:1])["output"]).view(np.float64)
    assert result.generation == generation
    assert abs(error).max() <= result.error_bound


@pytest.mark.parametrize("prepare", [False, True])
def test_scorer_of_a_replaced_version_survives_an_import(client, tmp_path, prepare):
    scorer = create_replaced_scorer(client, tmp_path)
    client.seal_secret = TensealSecret(SMALL, tmp_path)
    saved_keys = client.seal_secret.create_keys(client.list_seal_steps(SMALL))
    client.import_seal_keys(SMALL, saved_keys, prepare=prepare)
    if prepare:
        client.activate_keys()
    assert_scores_within_bound(scorer, generation=2)
    del scorer
    client.seal_secret = TensealSecret(SMALL, tmp_path)
    assert client.list_seal_steps(SMALL) == [0]
    assert client.import_seal_keys(SMALL, client.seal_secret.create_keys([0])).key_count == 1


def start_replaced_run_many(client, directory):
    """As `create_replaced_scorer`, but return a `run_many` iterator with one batch left."""
    client.import_seal_keys(SMALL, set_up_secret(client, SMALL, directory))
    results = client.run_many("power", [SPECTRA[:1]] * 2, max_in_flight=1)
    next(results)
    client.register_circuit(Circuit.from_outputs("power", SPECTRUM.conjugate()))
    return results


def test_run_many_of_a_replaced_version_survives_an_import(client, tmp_path):
    results = start_replaced_run_many(client, tmp_path)
    client.seal_secret = TensealSecret(SMALL, tmp_path)
    client.import_seal_keys(SMALL, client.seal_secret.create_keys(client.list_seal_steps(SMALL)))
    [result] = results
    error = (result["output"] - POWER.evaluate(SPECTRA[:1])["output"]).view(np.float64)
    assert result.generation == 2
    assert abs(error).max() <= result.error_bound
    assert client.list_seal_steps(SMALL) == [0]


def test_async_run_many_of_a_replaced_version_survives_an_import(client, tmp_path):
    client.import_seal_keys(SMALL, set_up_secret(client, SMALL, tmp_path))

    async def run_batches():
        async with keylease.AsyncClient(client.home, seal_secret=client.seal_secret) as submitter:
            results = submitter.run_many("power", [SPECTRA[:1]] * 2, max_in_flight=1)
            await anext(results)
            await submitter.register_circuit(Circuit.from_outputs("power", SPECTRUM.conjugate()))
            secret = submitter.seal_secret = TensealSecret(SMALL, tmp_path)
            steps = await submitter.list_seal_steps(SMALL)
            await submitter.import_seal_keys(SMALL, secret.create_keys(steps))
            assert [result.generation async for result in results] == [2]

    asyncio.run(run_batches())


def test_scorer_of_a_replaced_version_gets_its_keys_from_an_extension(client, tmp_path):
    scorer = create_replaced_scorer(client, tmp_path)
    secret = client.seal_secret = TensealSecret(SMALL, tmp_path)
    with keylease.Client(client.home, seal_secret=secret) as other_client:
        other_client.import_seal_keys(SMALL, secret.create_keys([0]))
    with pytest.raises(keylease.MissingKeyError, match="extend=True"):
        scorer.score(SPECTRA[0])
    steps = client.list_seal_steps(SMALL, extend=True)
    client.import_seal_keys(SMALL, secret.create_keys(steps), extend=True)
    assert_scores_within_bound(scorer, generation=2)


@pytest.mark.parametrize("is_deleted", [False, True])
def test_scorer_does_not_block_an_import_that_lacks_its_keys(client, tmp_path, is_deleted):
    scorer = create_replaced_scorer(client, tmp_path)
    if is_deleted:
        client.delete_circuit("power")
    client.seal_secret = TensealSecret(SMALL, tmp_path)
    _, galois_keys = client.seal_secret.create_keys([0])
    assert client.import_seal_keys(SMALL, [galois_keys]).key_count == (0 if is_deleted else 1)
    with pytest.raises(keylease.NotFoundError if is_deleted else keylease.MissingKeyError):
        scorer.score(SPECTRA[0])


@pytest.mark.parametrize("prepare", [False, True])
def test_scorer_does_not_block_an_import_through_the_key_quota(cluster, tmp_path, prepare):
    tenant = f"seal-quota-{int(prepare)}"
    client = cluster.create_tenant(tenant)
    scorer = create_replaced_scorer(client, tmp_path)
    with keylease.Client(client.home, seal_secret=TensealSecret(SMALL, tmp_path)) as other_client:
        report = other_client.import_seal_keys(SMALL, other_client.seal_secret.create_keys([0]))
    command = [Path(sys.executable).parent / "keylease", "tenant", "update", tenant]
    # The quota also limits the fingerprints of the three secrets.
    options = ["--cluster", cluster.directory, "--key-quota", f"{2 * report.uploaded_byte_count}B"]
    subprocess.run([*command, *options], check=True)
    client.seal_secret = TensealSecret(SMALL, tmp_path)
    saved_keys = client.seal_secret.create_keys(client.list_seal_steps(SMALL))
    report = client.import_seal_keys(SMALL, saved_keys, prepare=prepare)
    assert (client.activate_keys() if prepare else report).generation == 3
    assert client.run("power", SPECTRA[:1]).generation == 3
    del scorer


def test_row_labels_are_bound_without_a_secret_outside_seal(client, tmp_path):
    client.import_seal_keys(SMALL, set_up_secret(client, SMALL, tmp_path))
    job_id = client.run(POWER, pd.DataFrame(SPECTRA[:2], ["p2", "p1"])).job_id
    job = keylease.Client(client.home, seal_secret=client.seal_secret).get_job(job_id)
    assert list(job.get_result(index=["p2", "p1"]).to_frame().index) == ["p2", "p1"]
    with pytest.raises(keylease.InvalidInputError, match="differ"):
        job.get_result(index=["p1", "p2"])
    assert not (client.home / "secrets").exists()


def test_hybrid_keys_are_summed_from_the_keys_of_seal(client, tmp_path):
    parameters = Parameters.from_name("medium")
    power = SPECTRUM * SPECTRUM.conjugate()
    square = power * power
    circuit = Circuit.from_outputs("deep", MATRIX @ (square * square))
    client.register_circuit(circuit)
    client.import_seal_keys(parameters, set_up_secret(client, parameters, tmp_path))
    assert_runs_within_bound(client, circuit)
    # The report's table of keys has the limbs, special primes and digits of each.
    shapes = re.findall(
        r"ation[ by\d]* (\d+) +(\d+) +(\d+) +[\d.]+ .B", str(client.get_plan(circuit))
    )
    assert any(int(special) > 1 and int(digits) < int(limbs) for limbs, special, digits in shapes)


def test_seeds_of_shake256_expand(client, tmp_path):
    factory = seal.Shake256PRNGFactory()
    client.import_seal_keys(
        SMALL, set_up_secret(client, SMALL, tmp_path, generator_factory=factory)
    )
    assert_runs_within_bound(client)


def test_concurrent_jobs_share_one_secret(client, tmp_path):
    client.import_seal_keys(SMALL, set_up_secret(client, SMALL, tmp_path))
    batches = np.split(SPECTRA[:60], 6)
    for batch, result in zip(batches, client.run_many(POWER, batches), strict=True):
        expected = POWER.evaluate(batch)["output"].view(np.float64)
        assert abs(result.values - expected).max() <= result.error_bound


def test_primes_are_those_that_seal_selects():
    moduli = seal.CoeffModulus.Create(8192, [60, 49, 49, 60])
    assert SIXTY_BIT.primes == [modulus.value() for modulus in moduli]
    assert Parameters.from_primes(8192, SMALL.primes).name == "small"


def test_keys_extend_with_the_same_secret_only(client, tmp_path):
    client.import_seal_keys(SMALL, set_up_secret(client, SMALL, tmp_path))
    secret = client.seal_secret
    rotated = Circuit.from_outputs(
        "rotated", Input("x", 5, minimum=-1, maximum=1, is_complex=True).rotate(2)
    )
    client.register_circuit(rotated)
    saved_keys = secret.create_keys([*client.list_seal_steps(SMALL, extend=True), 0])
    client.seal_secret = TensealSecret(SMALL, tmp_path)
    with pytest.raises(keylease.KeyMismatchError, match="another secret key"):
        client.import_seal_keys(SMALL, saved_keys, extend=True)
    with pytest.raises(keylease.KeyMismatchError, match="another secret key"):
        client.run(POWER, SPECTRA)
    client.seal_secret = secret
    assert client.import_seal_keys(SMALL, saved_keys, extend=True).generation == 1
    assert_runs_within_bound(client, rotated)


def test_wrong_keys_are_refused_on_the_client(client, tmp_path):
    saved_keys = set_up_secret(client, SMALL, tmp_path)
    secret, steps = client.seal_secret, client.list_seal_steps(SMALL)
    secret_key = secret.save(secret.key_generator.secret_key())
    other_secret_keys = TensealSecret(SMALL, tmp_path).create_keys(steps)
    other_parameter_keys = TensealSecret(SIXTY_BIT, tmp_path).create_keys(steps)
    for offered_keys, error_class, message in [
        ([*saved_keys, secret_key], keylease.InvalidArgumentError, "SecretKey"),
        (other_secret_keys, keylease.KeyMismatchError, "does not work"),
        (other_parameter_keys, keylease.InvalidInputError, "other parameters"),
        (saved_keys[1:], keylease.MissingKeyError, "relinearization"),
        ([saved_keys[0][:-1]], keylease.InvalidInputError, "header states"),
    ]:
        with pytest.raises(error_class, match=message):
            client.import_seal_keys(SMALL, offered_keys)
    with pytest.raises(keylease.MissingKeyError, match="no keys"):
        client.get_plan(POWER)


def test_public_key_encryption_is_refused_for_its_noise(client, tmp_path):
    saved_keys = set_up_secret(client, SMALL, tmp_path)
    secret, public_key = client.seal_secret, seal.PublicKey()
    secret.key_generator.create_public_key(public_key)
    secret.encryptor.set_public_key(public_key)
    secret.is_seeded = False
    secret.encrypt = lambda *arguments: secret.create(
        secret.encryptor.encrypt, seal.Ciphertext, secret.encode(*arguments)
    )
    with pytest.raises(keylease.KeyMismatchError, match="encrypt_symmetric"):
        client.import_seal_keys(SMALL, saved_keys)


def test_result_checks_run_on_the_decryptors_output(client, tmp_path):
    client.import_seal_keys(SMALL, set_up_secret(client, SMALL, tmp_path))
    job = client.submit(POWER, SPECTRA)
    decrypt = client.seal_secret.decrypt
    # The first two decryptions identify the secret.
    offsets = iter([0, 0])
    client.seal_secret.decrypt = lambda ciphertext: np.add(decrypt(ciphertext), next(offsets, 0.01))
    with pytest.raises(keylease.VerificationFailedError):
        job.get_result()
    client.seal_secret.decrypt = lambda ciphertext: 1 / 0
    with pytest.raises(ZeroDivisionError):
        job.get_result()


def test_async_client_uses_its_assigned_attributes(client, tmp_path):
    saved_keys = set_up_secret(client, SMALL, tmp_path)
    phases = []

    async def run_calls():
        async with keylease.AsyncClient(client.home) as async_client:
            async_client.seal_secret = client.seal_secret
            async_client.progress = lambda phase, *_counts: phases.append(phase)
            await async_client.import_seal_keys(SMALL, saved_keys)
            return await async_client.run(POWER, SPECTRA)

    assert asyncio.run(run_calls()).generation == 1
    assert "encrypting" in phases


def test_import_reports_a_circuit_that_does_not_compile(client, tmp_path):
    client.register_circuit(
        Circuit.from_outputs("too_precise", SPECTRUM * SPECTRUM, max_error=1e-18)
    )
    saved_keys = set_up_secret(client, SMALL, tmp_path)
    for extend in (False, True):
        report = client.import_seal_keys(SMALL, saved_keys, extend=extend)
        assert ["too_precise" in error for error in report.skipped_circuit_errors] == [True]
