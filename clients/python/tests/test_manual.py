import re
import subprocess
import sys

from conftest import ROOT


def test_examples_print_the_documented_output(cluster):
    page = (ROOT / "docs/python.md").read_text()
    code, expected = ("".join(re.findall(rf"```{name}\n(.*?)```", page, re.DOTALL)) for name in ("python", "text"))
    process = subprocess.run(
        [sys.executable, "-c", code], cwd=cluster.directory.parent, capture_output=True, text=True, check=False
    )
    assert expected
    assert (process.stdout, process.stderr) == (expected, "")
