"""Writes an archive with a consortium whose studies are in different states.

python3 study_fixture.py PROGRAM_DIRECTORY RELEASE-studies.tar.xz
"""

import json
import sys

from commands import CERTIFICATE_DAYS, create_tenant
from fixture import write_archive

SITES = [f"site{index}" for index in range(5)]
# Of the second generation. It replaced site2, which never handed over its log.
HOLDERS = ["site0", "site1", "site3"]


def sync_sites(commands, sites, pass_count=3):
    for site in sites * pass_count:
        commands.run("study", "sync", "--home", site)


def generate_keys(commands, holders):
    paths = [f"{holder}/member.json" for holder in holders]
    (commands.directory / "holders.json").write_text(json.dumps(paths))
    commands.run("keys", "generate", "--holders=holders.json", "--threshold=2", "--home=network")


def contribute_records(commands, name, site):
    """Site i has the ages 10 i and 10 i + 2."""
    age = 10 * SITES.index(site)
    (commands.directory / "ages.csv").write_text(f"age\n{age}\n{age + 2}\n")
    arguments = ["study", "contribute", name, "--input=ages.csv", "--home", site]
    return commands.run(*arguments)


def start_study(commands, name, contributors, members=SITES):
    definition = {
        "name": name,
        "min_members": 3,
        "members": [f"{site}/member.json" for site in members],
        "analysis": {"type": "summary", "columns": [{"name": "age", "min": 0, "max": 120}]},
    }
    (commands.directory / "study.json").write_text(json.dumps(definition))
    digest = commands.run("study", "create", "study.json", "--home=network")["digest"]
    for site in members:
        commands.run("study", "join", name, "--digest", digest, "--home", site)
    for site in contributors:
        contribute_records(commands, name, site)


def create_cluster(commands):
    commands.run("cluster", "up", "cluster", "--workers=1", "--key-budget=256MB")
    commands.run("cluster", "renew-certificates", "cluster", "--days", CERTIFICATE_DAYS)
    create_tenant(commands, "network")
    for site in SITES:
        commands.run("member", "init", "--name", site, "--home", site)
        options = ["--role=member", "--days", CERTIFICATE_DAYS, f"--home={site}/consortia/network"]
        commands.run("tenant", "issue-certificate", "network", "--cluster=cluster", *options)
    generate_keys(commands, SITES[:3])
    sync_sites(commands, SITES[:3])
    start_study(commands, "finished", SITES)
    sync_sites(commands, SITES[:3])
    generate_keys(commands, HOLDERS)
    sync_sites(commands, HOLDERS)
    start_study(commands, "approving", SITES)
    sync_sites(commands, HOLDERS[:1], pass_count=1)
    start_study(commands, "open", SITES[:3])
    commands.run("keys", "backup", "--output=site4-key-backup", "--home=site4")


if __name__ == "__main__":
    write_archive(create_cluster, *sys.argv[1:])
