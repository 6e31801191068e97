"""The known issues and the journal must account for every open bug."""
import re
import unittest
from pathlib import Path

from checks import ROOT, catalog


class AccountTest(unittest.TestCase):
    def setUp(self):
        page = (ROOT / "docs/known-issues.md").read_text()
        self.issues = [line for line in page.splitlines() if line.startswith("- ")]
        self.open = [case for case in catalog.cases(Path("fleetwarm")) if case.is_open]

    def test_known_issues_name_exactly_the_open_cases(self):
        named = [re.sub(r".* \(`(\S+)`\)$", r"\1", line) for line in self.issues if not line.endswith(" (no case)")]
        self.assertCountEqual(named, [f"{case.area}/{case.name}" for case in self.open])

    def test_journal_has_a_file_for_each_open_case(self):
        self.assertEqual([case.name for case in self.open if not (ROOT / f"journal/bugs/{case.name}.md").exists()], [])
