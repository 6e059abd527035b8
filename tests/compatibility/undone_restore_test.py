"""Upgrades mixtures of the data directories that undone_restore_fixture.py left."""

import shutil
import unittest

from archives import check_result, extract_archive, get_selected_archive
from undone_restore_fixture import CIRCUIT

GROUP_1 = "store-[345]"
UP = ["cluster", "up", "cluster"]


def install_data(commands, side, pattern="*"):
    for path in (commands.directory / side).glob(pattern):
        target = commands.directory / "cluster/data" / path.name
        shutil.rmtree(target, ignore_errors=True)
        shutil.copytree(path, target)


def list_job_ids(commands, home):
    return [job["job_id"] for job in commands.run("job", "list", "--home", home)["jobs"]]


def check_refusal(commands, expected_text):
    for arguments in (UP, ["cluster", "upgrade", "cluster"]):
        error = commands.run(*arguments, expect_success=False)["error"]
        assert error["code"] == "FAILED_PRECONDITION", error
        assert expected_text in error["message"], error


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
        for side, other_side, expected_text in [
            ("before", "after", "the stores lack"),
            ("after", "before", "a restore lies between those of store groups 0 and 1"),
        ]:
            with self.subTest(side), extract_archive(get_selected_archive()) as commands:
                install_data(commands, side)
                install_data(commands, other_side, GROUP_1)
                check_refusal(commands, expected_text)
                commands.run("cluster", "down", "cluster")
                install_data(commands, side, GROUP_1)
                check_upgrade(commands)

    def test_mixed_groups_are_refused_after_the_loss_of_all_metadata(self):
        with extract_archive(get_selected_archive()) as commands:
            install_data(commands, "before", "store-*")
            install_data(commands, "after", GROUP_1)
            (commands.directory / "cluster/initialized").unlink()
            check_refusal(commands, "the stores lack")
            commands.run("cluster", "down", "cluster")
            install_data(commands, "before", GROUP_1)
            check_upgrade(commands)

    def test_jobs_that_have_reappeared_stop_the_upgrade_until_they_are_deleted(self):
        with extract_archive(get_selected_archive()) as commands:
            install_data(commands, "undone")
            check_refusal(commands, "missing-objects.txt")
            for home in commands.directory.glob("later-*"):
                for job_id in list_job_ids(commands, home):
                    commands.run("job", "delete", job_id, "--home", home)
            check_upgrade(commands)
