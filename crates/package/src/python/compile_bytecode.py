"""Compiles the sources on standard input to bytecode files that are never checked against them.

Each job is a line with the JSON array [path, output path, byte count], and then the source.
"""

import importlib.util
import json
import marshal
import os
import sys
import tempfile
import warnings

UNCHECKED_HASH_FLAGS = (1).to_bytes(4, "little")

warnings.simplefilter("ignore")
for line in iter(sys.stdin.buffer.readline, b""):
    path, output_path, byte_count = json.loads(line)
    source = sys.stdin.buffer.read(byte_count)
    if len(source) < byte_count:
        sys.exit(f"the source of {path} is truncated")
    try:
        code = marshal.dumps(compile(source, path, "exec", dont_inherit=True, optimize=0))
        header = importlib.util.MAGIC_NUMBER + UNCHECKED_HASH_FLAGS
        content = header + importlib.util.source_hash(source) + code
    except (SyntaxError, ValueError, RecursionError):
        # An empty file records the failure. An import of the module reports it.
        content = b""
    with tempfile.NamedTemporaryFile(dir=os.path.dirname(output_path), delete=False) as file:
        file.write(content)
    os.replace(file.name, output_path)
