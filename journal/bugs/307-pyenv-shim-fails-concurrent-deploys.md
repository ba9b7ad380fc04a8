# Concurrent deploys could fail behind pyenv's shim

- **Found by** CI, in `rebuilt_source_archive_is_installed_again`. Release 0.3.0 runs pip in the same way.
- **How it shows.** pip installs the packages, but `deploy` fails after `pyenv: cannot rehash`.
- **Cause.** After `python3 -m pip install`, the shim rewrites all shims, and its exit code is that step's. A process that waits for the rewrite's lock creates a probe file in that directory, which the holder can remove as a stale shim.
- **Fix.** pip runs with the `sys.executable` that the interpreter has reported, so no shim is involved. The one test that ran pip through the shim itself uses the distribution's Python.
- **Test.** `pip_runs_without_the_shim_of_a_version_manager`
- **Cost.** A wrapper's environment variables no longer reach pip.
