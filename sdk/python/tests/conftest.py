import gc
import struct

import pytest

from clonesafe import _generation_page, _reseeding


@pytest.fixture
def write_page(tmp_path, monkeypatch):
    """Maps a generation page, and returns the function that rewrites it as a restore does."""
    path = tmp_path / "sysgenid"
    path.write_bytes(bytes(4096))

    def write_page(generation, entropy=bytes(32)):
        worker_id = f"w-{generation:016x}".encode()
        with path.open("r+b") as file:
            file.write(struct.pack("<IIQ32sI12x64s", 0, 1, generation, entropy, 18, worker_id))

    write_page(1)
    monkeypatch.setattr(_generation_page, "_page", None)
    monkeypatch.setattr(_reseeding, "_exempt_objects", {})
    _generation_page.map_page(str(path))
    yield write_page
    gc.unfreeze()
