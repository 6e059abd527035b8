import tempfile
import unittest
from pathlib import Path

from run_suite import Report, Step, SuiteRunner, make_row

POLICY = "bounded-hash"
SEARCH = Step("scarce", "", find_max_rate=True, rates={POLICY: [9000]})


def make_report(offered_rate: float, max_rate: float) -> Report:
    return {
        "policy": POLICY,
        "offered_jobs_per_minute": offered_rate,
        "max_rate": max_rate,
        "p99_s": 0.5,
        "key_bytes_per_job": 0,
        "core_seconds_per_job": 0.02,
        "core_seconds_per_job_by_role": {"worker": 0.01, "driver": 0.001},
        **{f"{name}_count": 0 for name in ("verified", "wrong", "failed", "refused")},
        "events": [],
        "time_series": [{"job_count": 4, "p99_s": 0.25}],
    }


class RunSuiteTest(unittest.TestCase):
    def test_search_starts_at_the_last_result_only_if_a_rate_passed(self) -> None:
        with tempfile.TemporaryDirectory() as directory:
            runner = SuiteRunner({}, Path(directory))
            runner.record_report(SEARCH, 1, make_report(offered_rate=7000, max_rate=7000))
            assert runner.choose_rates(SEARCH, POLICY) == [7000]
            runner.record_report(SEARCH, 2, make_report(offered_rate=500, max_rate=0))
            assert runner.choose_rates(SEARCH, POLICY) == [9000]

    def test_usual_p99_ignores_intervals_without_jobs(self) -> None:
        report = make_report(offered_rate=60, max_rate=60)
        report["time_series"] += 2 * [{"job_count": 0, "p99_s": 0}]
        assert make_row(SEARCH, 1, report)["usual_p99_s"] == "0.25"
