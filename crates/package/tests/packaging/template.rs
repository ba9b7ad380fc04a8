//! The templates of `clonesafe init`.

use std::fs;

use clonesafe_package::{Language, Manifest, PackageError, write_template};

use crate::fixture::Fixture;

#[test]
fn a_template_is_named_and_overwrites_nothing() {
    for language in [
        Language::Rust,
        Language::Python,
        Language::Java,
        Language::Node,
    ] {
        let fixture = Fixture::new("touch function.toml");
        let name = "orders".parse().unwrap();
        let result = write_template(&fixture.directory, language, &name);
        assert!(matches!(result, Err(PackageError::AlreadyExists(_))));
        assert_eq!(fs::read_dir(&fixture.directory).unwrap().count(), 1);

        fixture.run_shell("rm function.toml");
        write_template(&fixture.directory, language, &name).unwrap();
        assert_eq!(
            Manifest::read_file(&fixture.directory)
                .unwrap()
                .name
                .to_string(),
            "orders"
        );
    }
}
