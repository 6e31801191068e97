import contextlib
import fcntl
import io
import os
import tempfile
import unittest
from unittest import mock
from pathlib import Path

from checks import catalog, report, schedule
from checks.costs import Cost
from checks.job import Job, Outcome


class RunnerTest(unittest.TestCase):
    def setUp(self):
        self.logs = Path(self.enterContext(tempfile.TemporaryDirectory()))

    def job(self, name, script, **options):
        return Job("area", name, ["sh", "-c", f'cd "$0"; {script}', str(self.logs)], **options)

    def outcomes(self, *jobs, costs={}, cores=100, slack=1):
        room = schedule.Room(os.sched_getaffinity(0), cores, 4, lambda: slack)
        return dict(schedule.run(list(jobs), costs, room, self.logs))

    def summary(self, *jobs):
        with contextlib.redirect_stdout(io.StringIO()) as printed:
            passed = report.summary(self.outcomes(*jobs), self.logs)
        return passed, printed.getvalue().splitlines()[-1]

    def test_summary_fails_for_a_job_that_is_wrong_broken_killed_or_late(self):
        scripts = {"right": "true", "wrong": "exit 1", "broken": "exit 2", "killed": "kill -9 $$"}
        jobs = [self.job(*named) for named in scripts.items()] + [self.job("late", "sleep 600", limit_s=1)]
        self.assertEqual(self.summary(*jobs), (False, "1 passed, 4 failed, 0 skipped"))

    def test_summary_only_reports_an_open_case(self):
        job = self.job("open", "exit 1", is_open=True)
        self.assertEqual(self.summary(job), (True, "0 passed, 0 failed, 1 skipped"))

    def test_summary_fails_for_an_open_case_that_cannot_run(self):
        jobs = self.job("open", "exit 2", is_open=True), self.job("timed", "exit 2", is_enforced=False)
        self.assertEqual(self.summary(*jobs), (False, "0 passed, 1 failed, 1 skipped"))

    def test_evidence_names_mavens_failed_tests_however_much_follows(self):
        failed = ["[ERROR]   StoreTest.put:12 expected: 1", " but was: 2"]
        printed = ["[ERROR] Failures: ", *failed, "[ERROR] Tests run: 9, Failures: 1", *["[INFO] more"] * 200]
        self.assertEqual(report.evidence("\n".join(printed)), failed)
        self.assertEqual(report.evidence("got: 2\n"), ["got: 2"])

    def test_mark_excuses_only_a_job_that_needs_the_machine_and_did_not_get_it(self):
        def mark(is_alone=True, stolen=0.3, status=1, said="BROKEN B7/C5 feed within 2 s"):
            (self.logs / "late.log").write_text(said)
            return report.mark(self.job("late", "", is_alone=is_alone), Outcome(status, Cost(1, 1), stolen), self.logs)

        self.assertEqual(mark(), "unfair")
        for other in {"is_alone": False}, {"stolen": 0.02}, {"status": 124}, {"said": "BROKEN B6/C2/C3 lost"}:
            self.assertEqual(mark(**other), "FAILED", other)

    def test_run_takes_the_longest_first_and_waits_for_cores(self):
        jobs = [self.job(name, f"echo {name} >>order; sleep 1; echo ends >>order") for name in ("short", "long")]
        self.outcomes(*jobs, costs={"short": Cost(5, 10), "long": Cost(50, 200)}, cores=3)
        self.assertEqual((self.logs / "order").read_text().split(), ["long", "ends", "short", "ends"])

    def test_run_takes_only_half_of_the_room_on_a_busy_machine(self):
        meets = "touch {0}; until [ -e a ] && [ -e b ]; do sleep 0.1; done; sleep 2; touch ended"
        jobs = [self.job(name, meets.format(name), limit_s=60) for name in "ab"] + [self.job("c", "[ -e ended ]")]
        outcomes = self.outcomes(*jobs, costs={"a": Cost(9, 9), "b": Cost(9, 9), "c": Cost(5, 5)}, cores=4, slack=0)
        self.assertEqual([outcome.status for outcome in outcomes.values()], [0, 0, 0])

    def test_run_keeps_jobs_that_are_alone_for_last_and_apart(self):
        jobs = [self.job(name, f"echo {name} >>order; sleep 1; echo . >>order", is_alone=name != "a") for name in "abc"]
        self.outcomes(*jobs, costs={"a": Cost(1, 0), "b": Cost(9, 90), "c": Cost(5, 60)})
        self.assertEqual((self.logs / "order").read_text().split(), list("a.b.c."))

    @unittest.skipIf(len(os.sched_getaffinity(0)) < 2, "it divides the cores")
    @mock.patch.object(schedule, "CORES_FOR_DEADLINES", 1)
    def test_run_gives_light_jobs_that_are_alone_their_own_cores(self):
        script = "grep Cpus_allowed_list /proc/self/status >{0}; until [ -s a ] && [ -s b ]; do sleep 0.1; done"
        jobs = [self.job(name, script.format(name), is_alone=True, limit_s=60) for name in "ab"]
        self.outcomes(*jobs, costs={"a": Cost(9, 0), "b": Cost(9, 0)})
        cores = {int((self.logs / name).read_text().split()[1]) for name in "ab"}
        self.assertEqual(len(cores), 2)

    @unittest.skipIf(os.geteuid() != 0, "only root's jobs have their own network")
    def test_run_gives_jobs_at_once_the_same_port_and_their_own_tmp(self):
        listen = "import os, socket, time; s = socket.create_server(('127.0.0.1', 16400)); open('{0}', 'w'); "
        meet = "[time.sleep(0.1) for _ in iter(lambda: os.path.exists('a') and os.path.exists('b'), True)]"
        script = f'mkdir /tmp/own && python3 -c "{listen}{meet}"'
        jobs = [self.job(name, script.format(name), limit_s=60) for name in "ab"]
        self.assertEqual(self.summary(*jobs), (True, "2 passed, 0 failed, 0 skipped"))

    def test_run_ends_what_a_job_left_running_in_another_session(self):
        self.outcomes(self.job("leaves", "exec 9>lock; flock 9; setsid sleep 600 & sleep 0.5"))
        with (self.logs / "lock").open() as lock:
            fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)

    def test_run_keeps_only_the_tmp_of_a_failed_job(self):
        self.outcomes(self.job("right", "touch /tmp/trace"), self.job("wrong", "touch /tmp/trace; exit 1"))
        self.assertEqual(list(self.logs.glob("*.tmp/trace")), [self.logs / "wrong.tmp/trace"])

    def test_run_has_the_jvms_of_a_late_job_print_their_threads(self):
        self.outcomes(
            self.job("late", "sleep 600 | java -m jdk.compiler/com.sun.tools.javac.Main @/dev/stdin", limit_s=10)
        )
        self.assertIn("Full thread dump", (self.logs / "late.log").read_text())

    def test_select_takes_areas_and_names_and_refuses_others(self):
        jobs = [Job("disk", "a", []), Job("disk", "b", []), Job("keys", "c", []), Job("keys", "d", [])]
        self.assertEqual(catalog.select(jobs, ["disk", "c"]), jobs[:3])
        self.assertEqual(catalog.select(jobs, []), jobs)
        self.assertRaisesRegex(LookupError, "no check named disc", catalog.select, jobs, ["disc"])

    def test_select_takes_a_job_that_is_run_by_hand_only_by_its_name(self):
        jobs = [Job("disk", "a", []), Job("disk", "long", [], is_by_hand=True)]
        self.assertEqual([catalog.select(jobs, names) for names in ([], ["disk"])], [jobs[:1], jobs[:1]])
        self.assertEqual(catalog.select(jobs, ["long"]), jobs[1:])

    def test_names_are_unique(self):
        names = [job.name for job in catalog.suites() + catalog.cases(Path("fleetwarm"))]
        self.assertCountEqual(names, set(names))
