"""Generates emberline/models.py from the server's OpenAPI document whenever the package is built."""

import subprocess
import sys
from pathlib import Path

from hatchling.builders.hooks.plugin.interface import BuildHookInterface


class GenerateModels(BuildHookInterface):
    def initialize(self, version, build_data):
        root = Path(self.root)
        if (root / "PKG-INFO").exists():
            return  # a source distribution brings its models, and needs no Go
        document = subprocess.check_output(["go", "run", "../../cmd/emberline", "openapi"], cwd=root)
        options = (
            "--input-file-type openapi --output-model-type typing.TypedDict --no-use-closed-typed-dict"
            " --target-python-version 3.11 --use-field-description --disable-timestamp --formatters builtin"
            " --output src/emberline/models.py"
        )
        subprocess.run([sys.executable, "-m", "datamodel_code_generator", *options.split()], input=document, cwd=root, check=True)
