"""Checks that every change that lifecycle_fixture.py made with a release still holds."""

import re
import shutil
import subprocess
import time
import unittest

from archives import check_result, extract_archive, get_selected_archive, read_json
from lifecycle_fixture import (
    ACCEPTED_HOMES,
    CIRCUIT,
    REFUSED_HOMES,
    REVOKED_NODE,
    generate_keys,
    list_job_options,
    read_reports,
)


def get_error_code(commands, *arguments):
    return commands.run(*arguments, expect_success=False)["error"]["code"]


def list_job_states(commands, home):
    jobs = commands.run("job", "list", "--home", home)["jobs"]
    return {job["job_id"]: job["state"] for job in jobs}


def check_job_result(commands, home, job_id):
    check_result(commands, home, CIRCUIT, "job", "result", job_id)


def check_fields(entries, expected_entries):
    """A later release may add fields."""
    for entry, expected in zip(entries, expected_entries, strict=True):
        assert {name: entry.get(name) for name in expected} == expected, (entry, expected)


def check_reports(commands, expected_reports):
    for name, entries in read_reports(commands).items():
        check_fields(entries, expected_reports[name])


def check_certificates(commands):
    later_homes = [path.name for path in commands.directory.glob("west-revoked")]
    for home in REFUSED_HOMES + later_homes:
        assert get_error_code(commands, "job", "list", "--home", home) == "PERMISSION_DENIED", home
    for home in ACCEPTED_HOMES:
        commands.run("job", "list", "--home", home)
    code = get_error_code(commands, "circuit", "delete", CIRCUIT, "--home=east-submit")
    assert code == "PERMISSION_DENIED"


def check_recreated_tenant(commands, job_ids):
    assert list_job_states(commands, "west") == {job_ids["successor"]: "succeeded"}
    check_job_result(commands, "west", job_ids["successor"])


def check_catalog(commands):
    models = commands.run("catalog", "list", "--home=east")["models"]
    assert [model["name"] for model in models] == ["risk"]


def check_deleted_jobs(commands, job_ids):
    for name in job_ids:
        assert get_error_code(commands, "submit", f"east-{name}.batch", "--home=east") == "DELETED"


def run_openssl(commands, *arguments):
    command = ["openssl", *arguments, "-noout"]
    return subprocess.check_output(command, cwd=commands.directory, text=True)


def read_serial(commands, path):
    return run_openssl(commands, "x509", "-in", path, "-serial").split("=")[1].strip()


def check_revoked_serials(commands, serials):
    for path in (commands.directory / "cluster/nodes").iterdir():
        text = run_openssl(commands, "crl", "-in", path / "revoked.pem", "-text")
        assert [serial for serial in serials if f"{serial}\n" not in text] == [], path.name


def check_revoked_node(commands):
    check_revoked_serials(commands, [read_serial(commands, "revoked-node-identity.pem")])


def list_later_serials(commands, node_name):
    """Returns those that the release's renewals would use, which differ in the last digit."""
    serial = read_serial(commands, f"cluster/nodes/{node_name}/identity.pem")
    return [serial[:-1] + digit for digit in "0123456789ABCDEF"]


def set_clock(commands, unix_s):
    library_path = commands.program.parent / "libkeylease_clock_skew.so"
    skew_s = unix_s - int(time.time())
    commands.environment.update(LD_PRELOAD=str(library_path), KEYLEASE_CLOCK_SKEW_S=str(skew_s))


class LifecycleTest(unittest.TestCase):
    def check_jobs(self, commands, lifecycle):
        succeeded_ids = lifecycle["succeeded"] | lifecycle["open"]
        for name, job_id in succeeded_ids.items():
            check_job_result(commands, "east", job_id)
            if name != "retired":
                assert (
                    commands.run("submit", f"east-{name}.batch", "--home=east")["job_id"] == job_id
                )
            if name.endswith("-keyed"):
                options = ["--idempotency-key", name.removesuffix("-keyed"), "--output=result.csv"]
                assert commands.run("run", *list_job_options("east"), *options)["job_id"] == job_id
        check_deleted_jobs(commands, lifecycle["deleted"])
        options = ["--idempotency-key=deleted", "--output=result.csv"]
        assert get_error_code(commands, "run", *list_job_options("east"), *options) == "DELETED"
        code = get_error_code(commands, "submit", "east-stale.batch", "--home=east")
        assert code == "STALE_GENERATION"
        expected_states = dict.fromkeys(succeeded_ids.values(), "succeeded")
        expected_states[lifecycle["cancelled"]] = "cancelled"
        assert list_job_states(commands, "east") == expected_states

    def test_tenants_certificates_and_jobs_are_as_the_release_left_them(self):
        with extract_archive(get_selected_archive()) as commands:
            lifecycle = read_json(commands, "lifecycle.json")
            # Otherwise the open jobs would have timed out.
            set_clock(commands, lifecycle["stop_unix_s"] + 60)
            nodes = read_json(commands, "cluster/topology.json")["nodes"]
            # Without a worker the open jobs do not finish, so the reports are those at the stop.
            names = [node["name"] for node in nodes if node["role"] != "worker"]
            commands.run("cluster", "start", "cluster", *names)
            check_reports(commands, lifecycle["reports"])
            commands.run("cluster", "up", "cluster")
            self.check_jobs(commands, lifecycle)
            check_certificates(commands)
            check_recreated_tenant(commands, lifecycle["west"])
            check_catalog(commands)
            if lost_generation := lifecycle.get("generation_before_restore"):
                options = [*list_job_options("central"), "--output=result.csv"]
                assert get_error_code(commands, "run", *options) == "STALE_GENERATION"
                assert generate_keys(commands, "central")["generation"] > lost_generation
                # The restore has lost this tenant's record.
                options = ["--cluster=cluster", "--home=late-again"]
                refusal = commands.run("tenant", "create", "late", *options, expect_success=False)
                identifier = re.search(r"late~\w+", refusal["error"]["message"])[0]
                commands.run("tenant", "create", identifier, *options)
                assert list_job_states(commands, "late") == {}
            check_revoked_node(commands)

    def test_a_restore_returns_the_changes_before_the_backup(self):
        with extract_archive(get_selected_archive()) as commands:
            lifecycle = read_json(commands, "lifecycle.json")
            shutil.rmtree(commands.directory / "cluster/data")
            commands.run("cluster", "restore", "cluster", "--input=backup")
            reports = read_reports(commands)
            expected_reports = lifecycle["reports_before_backup"]
            check_fields(reports["usage"], expected_reports["usage"])
            expected_events = expected_reports["audit_events"]
            check_fields(reports["audit_events"][: len(expected_events)], expected_events)
            for name in ("retired", "archived", "archived-keyed"):
                check_job_result(commands, "east", lifecycle["succeeded"][name])
            check_deleted_jobs(commands, lifecycle["deleted"])
            check_certificates(commands)
            check_recreated_tenant(commands, lifecycle["west"])
            check_catalog(commands)


class DerivedSerialTest(unittest.TestCase):
    """Release b65e0cf8 derived the serial number of a renewal from the previous one."""

    def test_a_revocation_names_the_renewals_that_the_directory_lacks(self):
        with extract_archive(get_selected_archive()) as commands:
            for node_name in ("coordinator-0", REVOKED_NODE):
                serials = list_later_serials(commands, node_name)
                commands.run("cluster", "revoke-node", "cluster", node_name)
                check_revoked_serials(commands, serials)
