//! The ways in which Python projects declare and lay out their dependencies.

use crate::fixture::Fixture;

const COMMAND: &str = "command = ['python3', '-m', 'app']";
/// A package outside of the function's directory.
const LOCAL_PACKAGE: &str = r#"
    mkdir -p '../tax rules/src'
    printf '[project]\nname = "tax-rules"\nversion = "1"\n[build-system]\nrequires = ["setuptools"]\nbuild-backend = "setuptools.build_meta"' > '../tax rules/pyproject.toml'
    echo 'RATE = 19' > '../tax rules/src/tax_rules.py'
    echo 'import six, tax_rules; print(six.__version__, tax_rules.RATE)' > app.py
"#;

#[test]
fn editable_requirement_of_an_included_file_is_copied() {
    let fixture = Fixture::new(&format!(
        r#"{LOCAL_PACKAGE} mkdir lists
        echo '-r lists/base.txt' > requirements.txt
        printf '\357\273\277-e "../tax rules"  # Shared.\r\n-c versions.txt\r\nsix' > lists/base.txt
        echo six==1.16.0 > lists/versions.txt"#
    ));
    assert_eq!(fixture.build_root(COMMAND).run_command(), "1.16.0 19");
}

#[test]
fn editable_package_of_a_virtual_environment_is_relocated_or_reported() {
    let fixture = Fixture::new(
        r#"/usr/bin/python3 -m venv --without-pip .venv; mkdir library
        echo 'print(__file__)' > library/app.py
        echo "$(pwd -P)/library" > "$(echo .venv/lib/*/site-packages)/inner.pth"
        echo /srv/library > "$(echo .venv/lib/*/site-packages)/outer.pth""#,
    );
    let root = fixture.build_root("command = ['.venv/bin/python', '-m', 'app']");
    assert_eq!(root.run_command(), "/var/task/library/app.py");
    assert_eq!(fixture.count_messages("editable"), 1);
    assert_eq!(fixture.count_messages("outer.pth"), 1);
}

#[test]
fn project_dependencies_are_installed_unless_pip_would_select_others() {
    let fixture = Fixture::new(
        r#"mkdir src; echo 'import six; print(six.__version__)' > src/app.py
        printf '[project]\nname = "a"\ndependencies = ["six==1.16.0", "Clonesafe @ file:///absent"]\n' > pyproject.toml"#,
    );
    assert_eq!(fixture.build_root(COMMAND).run_command(), "1.16.0");
    fixture.run_shell("echo '[tool.uv.sources]' >> pyproject.toml");
    fixture.assert_refused(COMMAND, "package sources");
    fixture.run_shell("touch poetry.lock");
    fixture.assert_refused(COMMAND, "poetry.lock");
    fixture.run_shell("echo six==1.17.0 > requirements.txt");
    assert_eq!(fixture.build_root(COMMAND).run_command(), "1.17.0");
}

#[test]
fn uv_installs_the_locked_versions_and_current_local_packages() {
    let mut fixture = Fixture::new(&format!(
        r#"{LOCAL_PACKAGE} /usr/bin/python3 -m pip install --quiet --target ../tools uv==0.14.1
        printf '[project]\nname = "a"\nversion = "1"\ndependencies = ["six", "tax-rules"]\n' > pyproject.toml
        printf '[tool.uv.sources]\ntax-rules = {{path = "../tax rules", editable = true}}' >> pyproject.toml
        ../tools/bin/uv lock --quiet --no-python-downloads --upgrade-package six==1.16.0"#
    ));
    fixture.search_path.push(":");
    fixture
        .search_path
        .push(fixture.directory.join("../tools/bin"));
    assert_eq!(fixture.build_root(COMMAND).run_command(), "1.16.0 19");
    fixture.run_shell("echo 'RATE = 7' > '../tax rules/src/tax_rules.py'");
    assert_eq!(fixture.build_root(COMMAND).run_command(), "1.16.0 7");
    fixture.run_shell(r#"sed -i 's/"six"/"six>1.16.0"/' pyproject.toml"#);
    fixture.assert_refused(COMMAND, "failed to install uv.lock");
}

#[test]
fn wheel_finds_its_data_as_in_a_virtual_environment() {
    let fixture = Fixture::new(
        r#"echo ../fees-1-py3-none-any.whl > requirements.txt; echo 'import fees' > app.py
mkdir ../wheel; cd ../wheel; mkdir -p fees fees-1.data/data/lib fees-1.data/data/share fees-1.dist-info
printf EUR > fees-1.data/data/share/currency
echo 'int get_rate(void) { return 3; }' | gcc -shared -fPIC -xc - -o fees-1.data/data/lib/librate.so
echo 'int get_rate(void); int get_fee(void) { return 10 * get_rate(); }' |
    gcc -shared -fPIC -xc - -o fees/libfees.so -Lfees-1.data/data/lib -lrate '-Wl,-rpath,$ORIGIN/../../..'
cat > fees/__init__.py <<END
import ctypes, sys
print(ctypes.CDLL(__path__[0] + "/libfees.so").get_fee(), ctypes.CDLL(sys.prefix + "/lib/librate.so").get_rate())
print(open(__path__[0] + "/../../../../share/currency").read(), open("/opt/python/share/currency").read())
END
printf 'Metadata-Version: 2.1\nName: fees\nVersion: 1\n' > fees-1.dist-info/METADATA
printf 'Wheel-Version: 1.0\nRoot-Is-Purelib: false\n' > fees-1.dist-info/WHEEL
touch fees-1.dist-info/RECORD; python3 -m zipfile -c ../fees-1-py3-none-any.whl ./*"#,
    );
    assert_eq!(fixture.build_root(COMMAND).run_command(), "30 3\nEUR EUR");
}

#[test]
fn sitecustomize_of_a_wrapper_finds_the_bundled_packages() {
    let fixture = Fixture::new(
        "mkdir wrapper; echo 'import clonesafe; print(1)' > wrapper/sitecustomize.py; touch app.py",
    );
    for program in ["python3", "/usr/bin/python3"] {
        let fields =
            format!("command = ['{program}', 'app.py']\nenv.PYTHONPATH = '/var/task/wrapper'");
        assert_eq!(fixture.build_root(&fields).run_command(), "1", "{program}");
    }
}
