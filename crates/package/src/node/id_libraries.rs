//! Adds a reseeder to the ID libraries that keep random state in a private variable.
//!
//! The runtime refills byte arrays itself, but cannot reach a string or a number in a closure.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use clonesafe_image::SourceFile;

use super::MODULE_DIRECTORY_NAME;
use crate::PackageError;
use crate::bundle::Bundle;

struct Library {
    name: &'static str,
    /// Earlier major versions need no reseeder.
    first_major_version: u32,
    /// For each release's form: the start of a statement in the state's scope, and the code that
    /// discards the state.
    reseeders: &'static [(&'static str, &'static str)],
}

const LIBRARIES: [Library; 9] = [
    Library {
        name: "@lukeed/uuid",
        first_major_version: 0,
        reseeders: &[("var IDX=256, HEX=[], BUFFER;", "BUFFER = undefined")],
    },
    Library {
        name: "hexoid",
        first_major_version: 0,
        reseeders: &[
            ("var str='', num=0;", "str = ''"),
            (r#"var t="",o=0;"#, "t = ''"),
        ],
    },
    Library {
        name: "hyperid",
        first_major_version: 0,
        reseeders: &[(
            "let id = baseId(generate.uuid, urlSafe)",
            "generate.uuid = uuidv4(); id = baseId(generate.uuid, urlSafe)",
        )],
    },
    Library {
        name: "nanoid",
        first_major_version: 6,
        reseeders: &[("let pool = ''", "pool = ''; poolOffset = poolNext = 0")],
    },
    Library {
        name: "uid",
        first_major_version: 2,
        reseeders: &[(
            "var IDX=256, HEX=[], SIZE=256, BUFFER;",
            "BUFFER = undefined",
        )],
    },
    Library {
        name: "uuid",
        first_major_version: 0,
        reseeders: &[
            ("var _nodeId;", "_nodeId = _clockseq = undefined"),
            ("let _nodeId;", "_nodeId = _clockseq = undefined"),
            (
                "const _state = {};",
                "_state.node = _state.msecs = undefined",
            ),
        ],
    },
    Library {
        name: "uuidv7",
        first_major_version: 0,
        reseeders: &[("this.cursor = 0xffff;", "this.cursor = 0xffff")],
    },
    // These compute their prefix when they are loaded, and are only named.
    Library {
        name: "uniqid",
        first_major_version: 0,
        reseeders: &[],
    },
    Library {
        name: "xid-js",
        first_major_version: 0,
        reseeders: &[],
    },
];

/// Edits the bundled copies, and names each package whose source has none of the known forms.
pub(super) fn insert_reseeders(bundle: &mut Bundle) -> Result<(), PackageError> {
    let mut packages: BTreeMap<&Path, Vec<(&Path, &SourceFile)>> = BTreeMap::new();
    for (path, file) in bundle.tree.list_files() {
        if let Some(directory) = path.ancestors().find(|path| is_package_directory(path)) {
            packages.entry(directory).or_default().push((path, file));
        }
    }
    let mut edited_files = Vec::new();
    for (directory, files) in packages {
        let package_path = directory.join("package.json");
        let package_file = files.iter().find(|(path, _)| *path == package_path);
        let Some(library) = package_file.and_then(|(_, file)| identify_library(file)) else {
            continue;
        };
        let new_files = library.edit_files(&files)?;
        if new_files.is_empty() {
            bundle.report_notice(format!(
                "this version of {} in /{} is not reseeded, so its IDs may repeat in every worker; \
                 load it in an after-restore hook or the handler",
                library.name,
                directory.display()
            ));
        }
        edited_files.extend(new_files);
    }
    (edited_files.into_iter()).try_for_each(|(path, text)| bundle.add_text_file(path, text))
}

fn is_package_directory(path: &Path) -> bool {
    let mut names = path.iter().rev().skip(1);
    let parent_name = names.find(|name| !name.as_encoded_bytes().starts_with(b"@"));
    parent_name.is_some_and(|name| name == MODULE_DIRECTORY_NAME)
}

/// Goes by the name in `package_file`, because the directory may have an alias.
fn identify_library(package_file: &SourceFile) -> Option<&'static Library> {
    let package: serde_json::Value =
        serde_json::from_slice(&package_file.read_content().ok()?).ok()?;
    let major_version: u32 = package["version"]
        .as_str()?
        .split('.')
        .next()?
        .parse()
        .ok()?;
    let mut libraries = LIBRARIES.iter();
    libraries.find(|library| {
        package["name"] == library.name && major_version >= library.first_major_version
    })
}

impl Library {
    fn edit_files(
        &self,
        files: &[(&Path, &SourceFile)],
    ) -> Result<Vec<(PathBuf, String)>, PackageError> {
        let mut edited_files = Vec::new();
        for (path, file) in files {
            let extension = path.extension().and_then(|extension| extension.to_str());
            if !matches!(extension, Some("cjs" | "js" | "mjs")) {
                continue;
            }
            let text = String::from_utf8(file.read_content()?).unwrap_or_default();
            let mut reseeders = self.reseeders.iter();
            if let Some((statement, code)) =
                reseeders.find(|(statement, _)| text.contains(statement))
            {
                let replacement = format!(
                    ";globalThis[Symbol.for('clonesafe.registerReseeder')]?.(() => {{ {code} }}); {statement}"
                );
                edited_files.push((
                    path.to_path_buf(),
                    text.replacen(statement, &replacement, 1),
                ));
            }
        }
        Ok(edited_files)
    }
}
