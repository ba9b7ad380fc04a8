//! Executables and scripts, with what they need to run.

use std::path::Path;

use crate::fixture::Fixture;

/// `target/program` needs `libouter` through `$ORIGIN`, which needs `libinner` outside the function.
/// `pthread_exit` makes glibc open `libgcc_s`.
const LINKED_PROGRAM: &str = r#"
    mkdir target ../external; touch Cargo.toml
    echo 'int get_inner(void) { return 40; }' | cc -shared -fPIC -xc - -o ../external/libinner.so
    echo 'int get_inner(void); int get_outer(void) { return get_inner() + 2; }' |
        cc -shared -fPIC -xc - -o target/libouter.so -L../external -linner -Wl,-rpath,"$PWD/../external"
    cc -xc - -o target/program -pthread -Ltarget -louter -Wl,-rpath,'$ORIGIN' <<END
#include <pthread.h>
#include <pwd.h>
#include <stdio.h>
int get_outer(void);
int main(void) { printf("%d %s", get_outer(), getpwuid(1000)->pw_name); pthread_exit(0); }
END
    ln -s target/program bootstrap
"#;

#[test]
fn a_program_runs_with_its_library_closure() {
    let fixture = Fixture::new(LINKED_PROGRAM);
    let absolute_path = fixture.directory.join("target/program");
    for program in [
        Path::new("./bootstrap"),
        Path::new("target/program"),
        Path::new("/var/task/bootstrap"),
        &absolute_path,
    ] {
        assert_eq!(
            fixture
                .build_root(&format!("command = [{program:?}]"))
                .run_command(),
            "42 function"
        );
    }
    fixture.run_shell("rm ../external/libinner.so");
    fixture.assert_refused("command = ['./bootstrap']", "needs libinner.so");
}

#[test]
fn a_script_gets_its_interpreter_and_the_programs_that_it_starts() {
    let fixture = Fixture::new(
        r"printf '#!/usr/bin/env sh\ncat data | ./helper\n' > bootstrap; printf '#!/bin/sh\nexec tr a-z A-Z' > helper
          echo text > data; chmod 700 bootstrap helper",
    );
    for command in [
        "['./bootstrap']",
        "['sh', 'bootstrap']",
        "['/bin/sh', '-c', 'exec ./bootstrap']",
        "['env', 'A=1', './bootstrap']",
    ] {
        assert_eq!(
            fixture
                .build_root(&format!("command = {command}\ninclude = ['data']"))
                .run_command(),
            "TEXT"
        );
    }
}

#[test]
fn unusable_input_is_refused_with_its_cause() {
    let fixture = Fixture::new("echo text > text; cp text executable; chmod +x executable");
    fixture.assert_refused(
        "command = ['./missing']",
        "`./missing` is neither a file nor on PATH",
    );
    fixture.assert_refused("command = ['./text']", "chmod +x");
    fixture.assert_refused(
        "command = ['./executable']",
        "neither an x86-64 Linux executable nor a script",
    );
    fixture.assert_refused(
        "command = ['true']\ninclude = ['*.bin']",
        "\"*.bin\" matches no file",
    );
    fixture.assert_refused(
        "command = ['true']\ninclude = ['/dev/null']",
        "mounts its own",
    );
    fixture.assert_refused(
        "command = ['true']\nbuild = ['sh', '-c', 'exit 3']",
        "failed to build the function (exit status: 3)",
    );
    fixture.assert_refused(
        "command = ['true']\nbuild = ['./missing']",
        "check that it is installed",
    );
}
