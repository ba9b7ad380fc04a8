//! Root filesystems from a directory or an archive.

use std::os::unix::fs::MetadataExt;

use crate::fixture::Fixture;

#[test]
fn a_pinned_root_replaces_the_files_of_this_machine() {
    let fixture =
        Fixture::new("printf '#!/usr/local/bin/sh\necho pinned' > bootstrap; chmod +x bootstrap");
    let shell_root = fixture.build_root("command = ['sh']\ninclude = []");
    fixture.run_shell(&format!(
        "cp -a {} root; cd root; rm -r etc; touch tmp/hidden; mkfifo fifo; chmod 4755 usr/local/bin/sh
         ln usr/local/bin/sh bin/hard; ln -s /usr/local/bin/sh bin/absolute; ln -s ../../.. top
         tar -cf ../../root.tar .; gzip -k ../../root.tar; head -c 100000 ../../root.tar > ../../truncated.tar
         tar -Pcf ../../escaping.tar ../bootstrap",
        shell_root.directory.path().display()
    ));
    for source in ["root", "../root.tar", "../root.tar.gz"] {
        let include = if source == "root" { "" } else { "include = []" };
        let package = |command: &str| {
            fixture.build_root(&format!(
                "root_filesystem = '{source}'\ncommand = {command}\n{include}"
            ))
        };
        let root = package("['./bootstrap']");
        assert_eq!(root.run_command(), "pinned");
        assert_eq!(root.list_task_files(), ["bootstrap"]);
        let path = root.directory.path();
        assert_eq!(path.join("etc").read_dir().unwrap().count(), 1);
        let hosts = std::fs::read_to_string(path.join("etc/hosts")).unwrap();
        assert_eq!(hosts, "127.0.0.1 localhost\n::1 localhost\n");
        assert!(
            ["fifo", "tmp/hidden"]
                .iter()
                .all(|name| !path.join(name).exists())
        );
        assert_eq!(
            path.join("bin/hard").metadata().unwrap().mode() & 0o7777,
            0o755
        );
        assert_eq!(
            path.join("top").canonicalize().unwrap(),
            path.canonicalize().unwrap()
        );
        assert_eq!(
            package("['absolute', '-c', 'hard -c \"echo linked\"']").run_command(),
            "linked"
        );
    }
    fixture.assert_refused(
        "root_filesystem = 'root'\ncommand = ['cat']",
        "has no program `cat`",
    );
    fixture.assert_refused(
        "root_filesystem = '../truncated.tar'\ncommand = ['sh']",
        "is truncated",
    );
    fixture.assert_refused(
        "root_filesystem = '../escaping.tar'\ncommand = ['sh']",
        "has `..` in its path",
    );
    fixture.assert_refused(
        "root_filesystem = 'bootstrap'\ncommand = ['sh']",
        "not a usable tar",
    );
}
