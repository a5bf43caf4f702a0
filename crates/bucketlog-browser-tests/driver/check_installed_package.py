"""Packs the npm package, installs it outside the checkout, and type-checks, bundles and runs the example of its README.

Usage: check_installed_package.py BUCKETLOG_EXECUTABLE
"""

import json
import subprocess
import sys
import tempfile
from pathlib import Path

from browser_harness import serve_directory, start_browser
from check_package import PACKAGE_DIRECTORY
from cluster_harness import start_cluster

TOOL_DIRECTORY = PACKAGE_DIRECTORY.parents[1] / "node_modules/.bin"
TSC_OPTIONS = "--noEmit --strict --module nodenext --target es2022 --lib es2022,dom,dom.asynciterable"
ESBUILD_OPTIONS = "module=bucketlog/module.wasm --bundle --format=esm --loader:.wasm=copy --outdir=public"


def build_example(directory: Path) -> None:
    def run_command(*command: str | Path) -> None:
        subprocess.run(command, cwd=directory, check=True)

    (directory / "package.json").write_text(json.dumps({"type": "module"}))
    run_command("npm", "pack", "--silent", PACKAGE_DIRECTORY)
    run_command("npm", "install", "--silent", "--offline", *directory.glob("*.tgz"))
    readme = (directory / "node_modules/bucketlog/README.md").read_text()
    (directory / "example.ts").write_text(readme.split("```ts\n")[1].split("```")[0])
    run_command(TOOL_DIRECTORY / "tsc", "example.ts", *TSC_OPTIONS.split())
    run_command(TOOL_DIRECTORY / "esbuild", "example.ts", *ESBUILD_OPTIONS.split(), "--log-level=warning")


def main() -> None:
    with tempfile.TemporaryDirectory() as directory, start_cluster(sys.argv[1]) as cluster:
        build_example(Path(directory))
        config = {"genesis": cluster.network_file.read_text(), "relays": cluster.relay_urls}
        Path(directory, "public/config.json").write_text(json.dumps(config))
        with serve_directory(Path(directory, "public")) as origin, start_browser(origin) as browser:
            script = """
              const lines = [];
              console.log = (...values) => lines.push(values);
              await import("/example.js");
              return lines;
            """
            [[text, proof_summary]] = browser.open_tab().run_script(script)
    assert text == "Hello" and "is saved" in proof_summary, (text, proof_summary)
    print("the installed package's example passed")


if __name__ == "__main__":
    main()
