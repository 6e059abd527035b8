"""Upgrades mixtures of the data directories that undone_restore_fixture.py left."""

import hashlib
import shutil
import unittest

from archives import check_result, extract_archive, get_selected_archive
from undone_restore_fixture import CIRCUIT

GROUP_1 = "store-[345]"
MIXED_GROUPS = "a restore lies between those of store groups 0 and 1"
UP = ["cluster", "up", "cluster"]


def install_data(commands, side, pattern="*"):
    for path in (commands.directory / side).glob(pattern):
        target = commands.directory / "cluster/data" / path.name
        shutil.rmtree(target, ignore_errors=True)
        shutil.copytree(path, target)


def advance_creation_time(commands, pattern, step_count=1):
    """Adds `step_count` times 2^35 ms to the creation time of the stores' disks."""
    for path in (commands.directory / "cluster/data").glob(f"{pattern}/history*"):
        # The file has three copies of a digest and a message, which ends with that time's varint.
        content = path.read_bytes()
        message = bytearray(content[hashlib.sha256().digest_size : len(content) // 3])
        message[-1] += step_count
        path.write_bytes((hashlib.sha256(message).digest() + message) * 3)


def list_job_ids(commands, home):
    return [job["job_id"] for job in commands.run("job", "list", "--home", home)["jobs"]]


def check_refusal(commands, expected_text):
    for arguments in (UP, ["cluster", "upgrade", "cluster"]):
        error = commands.run(*arguments, expect_success=False)["error"]
        assert error["code"] == "FAILED_PRECONDITION", error
        assert expected_text in error["message"], error


def delete_jobs_without_results(commands, homes):
    missing_objects = (commands.directory / "cluster/missing-objects.txt").read_text()
    for home in homes:
        for job_id in list_job_ids(commands, home):
            if job_id in missing_objects:
                commands.run("job", "delete", job_id, "--home", home)


def check_upgrade(commands):
    commands.run(*UP)
    commands.run("cluster", "upgrade", "cluster")
    for home in ("north", "south"):
        job_ids = list_job_ids(commands, home)
        assert len(job_ids) == 6, job_ids
        for job_id in job_ids:
            check_result(commands, home, CIRCUIT, "job", "result", job_id)
    commands.run("cluster", "backup", "cluster", "--output=backup")


class UndoneRestoreTest(unittest.TestCase):
    def test_a_group_from_the_other_side_is_refused_until_the_right_one_is_back(self):
        for side, other_side in [("before", "after"), ("after", "before")]:
            with self.subTest(side), extract_archive(get_selected_archive()) as commands:
                install_data(commands, side)
                install_data(commands, other_side, GROUP_1)
                check_refusal(commands, MIXED_GROUPS)
                commands.run("cluster", "down", "cluster")
                install_data(commands, side, GROUP_1)
                check_upgrade(commands)

    def test_a_group_from_after_the_restore_is_refused_if_no_object_is_missing(self):
        with extract_archive(get_selected_archive()) as commands:
            install_data(commands, "before")
            install_data(commands, "after", GROUP_1)
            commands.run(*UP, expect_success=False)
            delete_jobs_without_results(commands, ["north", "south"])
            check_refusal(commands, MIXED_GROUPS)

            # The remedy that the refusal names for a wrong clock.
            job_ids = list_job_ids(commands, "south")
            commands.run("cluster", "backup", "cluster", "--output=backup")
            commands.run("cluster", "down", "cluster")
            shutil.rmtree(commands.directory / "cluster/data")
            commands.run("cluster", "restore", "cluster", "--input=backup")
            commands.run("cluster", "upgrade", "cluster")
            assert list_job_ids(commands, "south") == job_ids

    @unittest.expectedFailure
    def test_known_issue_a_group_whose_clock_was_ahead_is_upgraded(self):
        with extract_archive(get_selected_archive()) as commands:
            install_data(commands, "before")
            advance_creation_time(commands, GROUP_1)
            check_upgrade(commands)

    @unittest.expectedFailure
    def test_known_issue_a_mixed_group_without_a_usable_creation_time_is_refused(self):
        with extract_archive(get_selected_archive()) as commands:
            install_data(commands, "before")
            install_data(commands, "after", GROUP_1)
            # Disks from before b65e0cf8 have the time 0, which also precedes every tenant.
            advance_creation_time(commands, GROUP_1, step_count=-1)
            commands.run(*UP, expect_success=False)
            delete_jobs_without_results(commands, ["north", "south"])
            check_refusal(commands, MIXED_GROUPS)

    def test_mixed_groups_are_refused_after_the_loss_of_all_metadata(self):
        with extract_archive(get_selected_archive()) as commands:
            install_data(commands, "before", "store-*")
            install_data(commands, "after", GROUP_1)
            (commands.directory / "cluster/initialized").unlink()
            check_refusal(commands, MIXED_GROUPS)
            commands.run("cluster", "down", "cluster")
            install_data(commands, "before", GROUP_1)
            check_upgrade(commands)

    def test_jobs_that_have_reappeared_stop_the_upgrade_until_they_are_deleted(self):
        with extract_archive(get_selected_archive()) as commands:
            install_data(commands, "undone")
            check_refusal(commands, "missing-objects.txt")
            homes = list(commands.directory.glob("later-*"))
            delete_jobs_without_results(commands, homes)
            check_refusal(commands, "from before their tenants were created again")
            inherited_jobs = (commands.directory / "cluster/inherited-jobs.txt").read_text()
            for home in homes:
                for job_id in list_job_ids(commands, home):
                    assert job_id in inherited_jobs, job_id
                    commands.run("job", "delete", job_id, "--home", home)
            check_upgrade(commands)
