# Python dependencies in the layout of a virtual environment

Four kinds of project deployed and then failed on an import: those with only `pyproject.toml`, with `-e` requirements,
with a wheel that keeps a shared library in its data directory, and with a wrapper that brings its own `sitecustomize`.

| Problem | Rejected | Chosen |
|---|---|---|
| `pip install --target` discards `.data/data/lib` | Copying libraries to the system's directory. It serves the loader, but not code that opens `sys.prefix/lib` or a path relative to its package. | `--prefix`, with the packages three levels below `sys.prefix`. `/opt/python` is a link to them. |
| `-e` installs a path of the deploying machine | Reinstalling afterwards from `direct_url.json`, which `setup.py develop` does not write | Copies of the requirements files without the option. A bare `-e name` gets `./`, or pip would ask its index for that name. |
| `uv.lock` | `uv export` and pip, which refuses a mixture of hashed and local requirements and knows no per-package index | `uv sync --locked`. Local packages are always rebuilt, because uv's cache ignores their source files. |
| Other lock files and custom sources | Installing the declared ranges. That deploys untested versions, or a public package with a private one's name. | An error that names the export |
| A foreign `sitecustomize` hid ours, and with it the packages and the reseeding under `awslambdaric` | Chaining the two, which depends on their order | A `.pth` file, which `site` runs earlier |

The project itself is not built, because its wheel could hold files that `include` leaves out. Its `src` directory is on `sys.path` instead.
