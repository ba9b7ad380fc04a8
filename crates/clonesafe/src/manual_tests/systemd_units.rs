//! The systemd units allow what the manual describes.

use std::fs;

use clonesafe_protocol::keys::RootKeys;

use super::find_repository_path;

/// systemd starts a unit without a `LoadCredential` file only if `SetCredential` gives a default.
#[test]
fn root_key_file_is_optional_and_its_default_is_no_key() {
    for role in ["gateway", "lease", "ledger"] {
        let path = find_repository_path(&format!("packaging/systemd/clonesafe-{role}.service"));
        let text = fs::read_to_string(path).unwrap();
        let default = (text.lines()).find_map(|line| line.strip_prefix("SetCredential=root-key:"));
        let default = default.expect("the unit requires the file root-key");
        assert!(
            RootKeys::parse(default).is_err(),
            "the default is a valid key"
        );
    }
}
