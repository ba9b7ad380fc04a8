# orjson, msgspec and `yaml.safe_dump` raised on a payload's long fraction

**Found by** the model tester of the fix for [rounded decimals](139-rounded-decimals.md). Release 0.3.0 rounded the number.

**Cause.** Such a number is an instance of a subclass of `float`, and these libraries compare exact types.

**Fix.** When one of them is imported, `_serializers.py` adds a representer or an encoder's hook. JSON and YAML get all digits. MessagePack, `msgspec.to_builtins` and `msgspec.convert` get the rounded float.

**Rejected.** A plain float, whose `str` would round an amount again.

**Open.** Any other library that compares exact types still raises, as do `msgspec.yaml`, `msgspec.toml` and `marshal`.

**Test.** `runtimes::python_serializers`. **Cost.** One Python call for each call of those libraries' functions.
