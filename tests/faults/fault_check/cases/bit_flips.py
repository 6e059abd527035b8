"""Single flipped bits in chosen content. None may give a wrong result or stay unrepaired."""

from collections.abc import Iterable
from functools import partial

from fault_check.cluster import list_nodes
from fault_check.events import MEMORY_REPAIR_TIMEOUT_S, wait_until
from fault_check.load_client import STEP_TIMEOUT_S
from fault_check.testbed import STORES, WORKERS, Testbed, drain_workers

# The retention and submission window of the tenant `retained`, in protobuf's encoding.
RETENTION_OF_24_DAYS = "18858080012080f524"
RETENTION_OF_5_SECONDS = "18858080002080f524"
# A multiple of the records in a ciphertext, so that a plan can leave no room for a known answer.
RECORD_COUNT = 32
# Their input exceeds the 32 KiB up to which it travels with the task instead of through a store.
STORED_RECORD_COUNT = 128
# Of a little-endian double, these bits change the value by 0.4% to 50%.
HIGH_MANTISSA_BITS = range(44, 52)
# In a residue of any prime, or in a ciphertext.
LOW_BITS = range(24)


def flip_bit(testbed: Testbed, samples: Iterable[str], location: object, bits: range) -> bool:
    """Flips one of `bits` in each copy of the first sample that is found, if there is one."""
    for sample in samples:
        content = bytearray.fromhex(sample)
        # A sample with few distinct bytes could match unrelated memory.
        if len(set(content)) < 10:
            continue
        bit_index = testbed.generator.choice(bits)
        content[bit_index // 8] ^= 1 << bit_index % 8
        if testbed.load.search_bytes(sample, location, content.hex()) > 0:
            return True
    return False


def flip_worker_bit(testbed: Testbed, content: str, bits: range) -> None:
    """Runs jobs on one worker until it reports the corruption. Later ones must succeed there."""
    cluster, load, tenant = testbed.cluster, testbed.load, "flipped"
    target, *others = testbed.generator.sample(WORKERS, len(WORKERS))

    run_jobs = partial(load.run_jobs, tenant, "matrix_product", 2, record_count=RECORD_COUNT)

    def run_jobs_and_check_detection() -> bool:
        run_jobs()
        return cluster.get_counter(target, "worker_corruptions_total") > corruption_count

    # The background traffic would evict the content before its next use.
    with load.reduce_traffic("none"), drain_workers(cluster, others):
        samples = load.sample_cached_bytes(tenant, "matrix_product", RECORD_COUNT)[content]
        run_jobs()
        corruption_count = cluster.get_counter(target, "worker_corruptions_total")
        with cluster.pause_nodes([target]):
            if not flip_bit(testbed, samples, f"pid:{cluster.get_process_id(target)}", bits):
                raise RuntimeError(f"no {content} was found in the memory of {target}")
            testbed.record_fault(f"flip_{content}", target, tenant=tenant, is_in_memory=True)
        testbed.expect_condition(
            run_jobs_and_check_detection,
            f"{target} to find the flipped bit in its {content}",
            MEMORY_REPAIR_TIMEOUT_S,
        )
        with testbed.record_window("required_success", tenant=tenant):
            run_jobs()


def flip_resident_key(testbed: Testbed) -> None:
    if testbed.searches_memory:
        flip_worker_bit(testbed, "resident_key", LOW_BITS)


def flip_worker_constants(testbed: Testbed) -> None:
    if testbed.searches_memory:
        flip_worker_bit(testbed, "plan_constant", HIGH_MANTISSA_BITS)
        flip_worker_bit(testbed, "encoded_constant", LOW_BITS)


def flip_cached_inputs(testbed: Testbed) -> None:
    """Damages one input in each store's memory, between its job's acceptance and its first read."""
    if not testbed.searches_memory:
        return
    cluster, load, tenant = testbed.cluster, testbed.load, "flipped"
    damaged_count = 0
    with testbed.record_window("required_success", tenant=tenant):
        with cluster.pause_nodes(WORKERS):
            for name in STORES:
                with load.collect_calls(tenant) as calls:
                    load.start_submissions(
                        tenant, "matrix_product", 6, record_count=STORED_RECORD_COUNT
                    ).result(STEP_TIMEOUT_S)
                samples = [call["input_sample"] for call in calls if "input_sample" in call]
                # Inputs go to two stores, and only one of them caches each.
                if flip_bit(testbed, samples, f"pid:{cluster.get_process_id(name)}", LOW_BITS):
                    testbed.record_fault("flip_cached_input", name)
                    damaged_count += 1
        load.run_step("wait_for_jobs", tenant=tenant)
    if damaged_count == 0:
        raise RuntimeError("no store had an input in its memory")


def store_result_everywhere(testbed: Testbed) -> str:
    """Returns a sample of a new result, once that is in a segment of each store."""
    calls = testbed.load.run_jobs("flipped", "matrix_product", 1)
    sample: str = next(call["result"]["sample"] for call in calls if "result" in call)
    wait_until(lambda: all(has_sample(testbed, name, sample) for name in STORES), "three copies")
    return sample


def has_sample(testbed: Testbed, store: str, sample: str) -> bool:
    return testbed.load.search_bytes(sample, testbed.cluster.disks[store].path / "segments") > 0


def read_until_repaired(testbed: Testbed, store: str, sample: str) -> None:
    """Lets the gateways reach only `store`, since a pass of its scrubber can take minutes."""
    start_read = partial(testbed.load.start_step, "reread_last_outcome", tenant="flipped")
    read = start_read()

    def read_and_check_repair() -> bool:
        nonlocal read
        # A recent result may come from memory, so one read is not enough.
        if read.done():
            read = start_read()
        return has_sample(testbed, store, sample)

    other_stores = [name for name in STORES if name != store]
    with testbed.cluster.network.partition_nodes(list_nodes("gateway"), other_stores):
        testbed.expect_condition(read_and_check_repair, f"{store} to fetch the damaged result")
    read.result(STEP_TIMEOUT_S)


def flip_stored_result(testbed: Testbed) -> None:
    """Damages the same result on each running store in turn."""
    cluster = testbed.cluster
    sample = store_result_everywhere(testbed)
    for name in STORES:
        testbed.record_fault("flip_stored_result", name)
        if not flip_bit(testbed, [sample], cluster.disks[name].path / "segments", LOW_BITS):
            raise RuntimeError(f"the result was not found on the disk of {name}")
        read_until_repaired(testbed, name, sample)
        testbed.wait_for_recovery()


def remove_segments(testbed: Testbed) -> None:
    """Removes every segment file, the open ones too, from each running store in turn."""
    sample = store_result_everywhere(testbed)
    for name in STORES:
        testbed.record_fault("remove_segments", name)
        for path in (testbed.cluster.disks[name].path / "segments").iterdir():
            path.unlink(missing_ok=True)
        testbed.expect_condition(
            partial(has_sample, testbed, name, sample), f"{name} to fetch the removed result"
        )
        testbed.cluster.wait_until_serving()
        testbed.load.run_step("reread_outcomes", tenant="flipped")


def flip_retention(testbed: Testbed, name: str, *, restarts_cluster: bool) -> None:
    """Turns 24 days into 5 s in one member's database. A new leader then loads the record."""
    cluster, load = testbed.cluster, testbed.load
    database_path = cluster.disks[name].path / "etcd/member/snap/db"
    wait_until(lambda: load.search_bytes(RETENTION_OF_24_DAYS, database_path), "a checkpoint")
    retention_s = cluster.get_retention_s("retained")
    testbed.record_fault("flip_retention", name)
    stopped_nodes = list_nodes() if restarts_cluster else list_nodes("coordinator")
    with cluster.kill_nodes(stopped_nodes):
        if load.search_bytes(RETENTION_OF_24_DAYS, database_path, RETENTION_OF_5_SECONDS) == 0:
            raise RuntimeError(f"{database_path} has no retention of 24 days")
    testbed.probe_service(f"the database of {name} has a flipped bit")
    cluster.log.append_event(
        "retention", node=name, expected_s=retention_s, actual_s=cluster.get_retention_s("retained")
    )
    testbed.expect_condition(
        lambda: load.search_bytes(RETENTION_OF_24_DAYS, database_path), f"the repair of {name}"
    )
    testbed.wait_for_recovery()
    load.run_step("reread_outcomes", tenant="retained")


def flip_metadata_before_restart(testbed: Testbed) -> None:
    flip_retention(testbed, testbed.generator.choice(list_nodes("metadata")), restarts_cluster=True)


def flip_metadata_of_each_member(testbed: Testbed) -> None:
    for name in list_nodes("metadata"):
        for restarts_cluster in (False, True):
            flip_retention(testbed, name, restarts_cluster=restarts_cluster)
