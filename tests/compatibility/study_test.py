"""Continues the consortium that a released version left with open studies."""

import csv
import shutil
import unittest

from archives import extract_archive, get_selected_archive
from study_fixture import HOLDERS, SITES, contribute_records, generate_keys, start_study, sync_sites


class ReleasedStudyTest(unittest.TestCase):
    def check_result(self, commands, name):
        commands.run("study", "result", name, "--output=out.csv", "--timeout=0", "--home=site4")
        with (commands.directory / "out.csv").open() as file:
            (row,) = csv.DictReader(file)
        assert (int(row["count"]), float(row["mean"])) == (10, 21), (name, row)

    def test_studies_finish_and_holders_keep_the_history(self):
        with extract_archive(get_selected_archive()) as commands:
            commands.run("cluster", "up", "cluster")
            for site in SITES[2:]:
                contribute_records(commands, "open", site)
            sync_sites(commands, HOLDERS)
            for name in ["finished", "approving", "open"]:
                self.check_result(commands, name)

            generate_keys(commands, SITES[2:])
            sync_sites(commands, SITES)
            start_study(commands, "subset", SITES[:4], members=SITES[:4])
            refusals = commands.run("study", "sync", "--home=site4")["refusals"]
            assert "--allow-overlap" in refusals["subset"], refusals

    def test_a_new_key_backup_has_the_first_roster(self):
        with extract_archive(get_selected_archive()) as commands:
            commands.run("cluster", "up", "cluster")
            verify = ["keys", "verify", "--input=site4-key-backup", "--home=site4"]
            assert commands.run(*verify, expect_success=False)["error"]["code"] == "MISSING_KEY"
            commands.run("keys", "backup", "--output=site4-key-backup", "--home=site4")
            commands.run(*verify)
            shutil.rmtree(commands.directory / "site4/studies")
            commands.run("keys", "restore", "--input=site4-key-backup", "--home=site4")
            digest = commands.run("study", "show", "open", "--home=site4")["digest"]
            commands.run("study", "join", "open", "--digest", digest, "--home=site4")
            # The restored pin is the one that a contribution needs, so none is added.
            assert "backup_notices" not in contribute_records(commands, "open", "site4")
