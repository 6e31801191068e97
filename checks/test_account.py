"""The documents must account for every open bug, and every link in them must lead somewhere."""
import re
import tempfile
import unittest
from pathlib import Path

from checks import ROOT, catalog, links


class AccountTest(unittest.TestCase):
    def setUp(self):
        page = (ROOT / "README.md").read_text().partition("\n## Known issues\n")[2]
        self.issues = [line for line in page.splitlines() if line.startswith("- ")]
        self.open = [case for case in catalog.cases(Path("fleetwarm")) if case.is_open]

    def test_known_issues_name_exactly_the_open_cases(self):
        named = [re.sub(r".* \(`(\S+)`\)$", r"\1", line) for line in self.issues if not line.endswith(" (no case)")]
        self.assertCountEqual(named, [f"{case.area}/{case.name}" for case in self.open])

    def test_journal_has_a_file_for_each_open_case(self):
        self.assertEqual([case.name for case in self.open if not (ROOT / f"journal/bugs/{case.name}.md").exists()], [])

    def test_no_link_is_broken(self):
        self.maxDiff = None
        self.assertEqual(links.broken(ROOT), [])

    def test_a_missing_file_or_heading_is_a_broken_link(self):
        with tempfile.TemporaryDirectory() as folder:
            page = "# A `b`, c\n[x](#a-b-c) [x](#d) [x](a.md#a-b-c) [x](b.md) `[x](code)` [x](https://e.example)\n"
            Path(folder, "a.md").write_text(page)
            self.assertEqual(links.broken(Path(folder)), ["a.md: #d", "a.md: b.md"])
