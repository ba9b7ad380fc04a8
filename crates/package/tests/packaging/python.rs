//! The Python interpreter and requirements.

use crate::fixture::Fixture;

const PYTHON_PROGRAM: &str = r#"
    cat > app.py <<END
import ctypes, getpass, hashlib, locale, mmap, os, socket, ssl, sys, zlib, zoneinfo, clonesafe, six
assert locale.setlocale(locale.LC_ALL, "C.UTF-8")
assert zoneinfo.ZoneInfo("Asia/Tbilisi") and ssl.create_default_context().get_ca_certs()
assert socket.gethostbyname("localhost") == "127.0.0.1" and sys.getfilesystemencoding() == "utf-8"
assert all(os.path.exists(module.__cached__) for module in (ssl, clonesafe, six))
print(six.__version__, sys.prefix)
END
    echo 'invalid syntax' > unused.py
"#;

#[test]
fn python_runs_with_its_requirements_which_are_installed_once() {
    let fixture = Fixture::new(&format!(
        "{PYTHON_PROGRAM} echo six==1.16.0 > requirements.txt"
    ));
    assert_eq!(
        fixture
            .build_root("command = ['python3', '-m', 'app']\ninclude = []")
            .run_command(),
        "1.16.0 /var/lang"
    );
    fixture.run_shell("echo 'print(\"edited\")' >> app.py");
    assert!(
        fixture
            .build_root("command = ['python3', '-m', 'app']")
            .run_command()
            .ends_with("edited")
    );
    assert_eq!(fixture.count_messages("Installing"), 1);
    assert_eq!(fixture.count_messages("Compiling 1 Python"), 1);

    fixture.run_shell("echo 'not a requirement' > requirements.txt");
    fixture.assert_refused(
        "runtime = 'python'\nhandler = 'app.handler'",
        "failed to install requirements.txt",
    );
}

/// After `-m pip install`, pyenv's shim rewrites all shims, which can fail beside another deploy.
#[test]
fn pip_runs_without_the_shim_of_a_version_manager() {
    let mut fixture = Fixture::new(
        r#"echo six==1.16.0 > requirements.txt; touch app.py
           mkdir ../shims; cat > ../shims/python3 <<'END'
#!/bin/sh
/usr/bin/python3 "$@" && [ "$1 $2" != "-m pip" ]
END
           chmod +x ../shims/python3"#,
    );
    fixture.search_path = fixture.directory.join("../shims").into();
    let root = fixture.build_root("runtime = 'python'\nhandler = 'app.handler'");
    assert!(
        root.directory
            .path()
            .join("var/lang/lib/function/site-packages/six.py")
            .exists()
    );
}

#[test]
fn the_distributions_python_runs_from_a_virtual_environment() {
    let mut fixture = Fixture::new(&format!(
        r#"{PYTHON_PROGRAM} /usr/bin/python3 -m venv --without-pip .venv
           echo '__version__ = "local"' > "$(echo .venv/lib/*/site-packages)/six.py""#
    ));
    assert_eq!(
        fixture
            .build_root("command = ['.venv/bin/python', 'app.py']")
            .run_command(),
        "local /var/lang"
    );

    fixture.search_path = fixture.directory.join(".venv/bin").into();
    let root = fixture.build_root("runtime = 'python'\nhandler = 'app.handler'");
    assert_eq!(
        root.config.command,
        [
            "/var/lang/bin/python3",
            "-m",
            "clonesafe.bootstrap",
            "app.handler"
        ]
    );
    assert!(!root.directory.path().join("opt/python").exists());
}

#[test]
fn rebuilt_source_archive_is_installed_again() {
    let fixture = Fixture::new(
        r#"mkdir -p vendor ../fees-1.0; cd ../fees-1.0
printf '[build-system]\nrequires = []\nbuild-backend = "backend"\nbackend-path = ["."]' > pyproject.toml
cat > backend.py <<END
import zipfile
def build_wheel(directory, config_settings=None, metadata_directory=None):
    with zipfile.ZipFile(f"{directory}/fees-1.0-py3-none-any.whl", "w") as wheel:
        wheel.write("fees.py")
        wheel.writestr("fees-1.0.dist-info/METADATA", "Metadata-Version: 2.1\nName: fees\nVersion: 1.0\n")
        wheel.writestr("fees-1.0.dist-info/WHEEL", "Wheel-Version: 1.0\nRoot-Is-Purelib: true\n")
        wheel.writestr("fees-1.0.dist-info/RECORD", "")
    return "fees-1.0-py3-none-any.whl"
END"#,
    );
    let requirements = "--no-index\n--find-links vendor\nfees==1.0";
    std::fs::write(fixture.directory.join("requirements.txt"), requirements).unwrap();
    for fee in ["100", "250"] {
        fixture.run_shell(&format!(
            "echo 'print({fee})' > ../fees-1.0/fees.py; tar czf vendor/fees-1.0.tar.gz -C .. fees-1.0"
        ));
        let root = fixture.build_root("command = ['python3', '-m', 'fees']");
        assert_eq!(root.run_command().trim(), fee, "the fee is outdated");
    }
}
