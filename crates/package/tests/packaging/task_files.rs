//! Which files of a function's directory are bundled.

use std::os::unix::fs::MetadataExt;

use crate::fixture::Fixture;

#[test]
fn development_files_and_secrets_are_bundled_only_on_request() {
    let fixture = Fixture::new(
        "mkdir -p .git target environment src/__pycache__ src/target cluster models/a
         touch .git/HEAD Cargo.toml target/x environment/pyvenv.cfg src/__pycache__/x src/target/y .env .env.local
         touch models/a/1.bin models/2.bin models/3.txt ../outside cluster/cluster.json
         chmod 600 cluster/cluster.json models/2.bin
         mkdir -p stopped/secrets keys; touch stopped/database-url stopped/secrets/api-token keys/root-key
         chmod 600 stopped/secrets/api-token
         ln -s ../outside linked; ln -s missing dangling; ln -s . src/cycle; mkfifo fifo",
    );
    let root = fixture.build_root("command = ['true']");
    assert_eq!(
        root.list_task_files(),
        [
            "Cargo.toml",
            "linked",
            "models/2.bin",
            "models/3.txt",
            "models/a/1.bin",
            "src/target/y"
        ]
    );
    assert_eq!(
        root.directory
            .path()
            .join("var/task/models/2.bin")
            .metadata()
            .unwrap()
            .mode()
            & 0o7777,
        0o644
    );
    assert_eq!(fixture.count_messages("may hold secrets"), 5);

    let root =
        fixture.build_root("command = ['true']\ninclude = ['models/**/*.bin', '.env', 'target/']");
    assert_eq!(
        root.list_task_files(),
        [".env", "models/2.bin", "models/a/1.bin", "target/x"]
    );
}

#[test]
fn link_to_a_secret_is_bundled_only_on_request() {
    let fixture = Fixture::new(
        "mkdir -p config data/secrets; touch .env limits ../common data/database-url data/cluster.json
         chmod 600 data/cluster.json; ln -s ../common .env.local; ln -s ../.env.local config/local
         ln -s .env .flaskenv; ln -s ../data/database-url config/url; ln -s ../limits config/limits",
    );
    let root = fixture.build_root("command = ['true']");
    assert_eq!(root.list_task_files(), ["config/limits", "limits"]);
    let root = fixture.build_root("command = ['true']\ninclude = ['config/*', '.flaskenv']");
    assert_eq!(root.list_task_files(), [".flaskenv", "config/limits"]);
}

#[test]
fn wildcard_bundles_no_secret() {
    let fixture = Fixture::new(
        "mkdir -p config data/secrets; touch config/production.env config/limits.json data/database-url
         touch cluster.json data/cluster.json data/secrets/root-key; chmod 600 cluster.json data/cluster.json",
    );
    for pattern in ["config/*", "**/*.json", "*/*"] {
        let root = fixture.build_root(&format!("command = ['true']\ninclude = ['{pattern}']"));
        assert_eq!(root.list_task_files(), ["config/limits.json"], "{pattern}");
    }
    assert_eq!(fixture.count_messages("production.env may hold secrets"), 2);
}

#[test]
fn time_zone_variable_takes_effect() {
    let fields = "command = ['date', '--date=@0', '+%H']\nenv.TZ = 'Asia/Tokyo'";
    assert_eq!(
        Fixture::new("").build_root(fields).run_command().trim(),
        "09"
    );
}
