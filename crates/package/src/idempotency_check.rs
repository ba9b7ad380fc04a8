//! Refuses a function whose own files combine Powertools' idempotency with the ledger or SQL.
//!
//! This finds imports that neither initialization nor a probe reaches. Each SDK finds those of
//! dependencies.

use std::path::Path;

use clonesafe_protocol::rpc::BuildConfig;
use regex::bytes::Regex;

use crate::PackageError;
use crate::bundle::{Bundle, TASK_DIRECTORY};

const SOURCE_EXTENSIONS: [&str; 5] = ["py", "java", "js", "cjs", "mjs"];
/// Dependencies that can be installed beside the function's own files.
const LIBRARY_DIRECTORIES: [&str; 3] = ["aws_lambda_powertools", "clonesafe", "node_modules"];
const IMPORT_PATTERN: &str = r#"(?mx-u)
    ^ (\xEF\xBB\xBF)? [\ \t]* (from|import) \s+ aws_lambda_powertools\.utilities
      (\. | \s+ import \s* (\([^)]* | [^\#\n]*)) \b idempotency \b
    | ["'] @aws-lambda-powertools/idempotency
    | ^ [\ \t]* import \s+ (static \s+)? software\.amazon\.lambda\.powertools\.idempotency \b"#;
const LEDGER_PATTERN: &str =
    r"(?m-u)^[^#\n]*(\.stage_entries\b|/clonesafe/v1/invocation/)|\bstageEntries\b";

pub(crate) fn check_idempotency(
    bundle: &Bundle,
    config: &BuildConfig,
    has_sql: bool,
) -> Result<(), PackageError> {
    let setting = config.environment.get("POWERTOOLS_IDEMPOTENCY_DISABLED");
    if !setting.is_some_and(|value| value == "1" || value.eq_ignore_ascii_case("true"))
        && let Some(path) = find_source_file(bundle, IMPORT_PATTERN)?
        && (has_sql || find_source_file(bundle, LEDGER_PATTERN)?.is_some())
    {
        return Err(PackageError::PowertoolsIdempotency(path.to_owned()));
    }
    Ok(())
}

/// Returns the relative path of a file of the function that matches `pattern`.
fn find_source_file<'a>(
    bundle: &'a Bundle,
    pattern: &'static str,
) -> Result<Option<&'a Path>, PackageError> {
    let regex = Regex::new(pattern).expect("the pattern is a valid constant");
    for (path, file) in bundle.tree.list_files() {
        if let Ok(path) = path.strip_prefix(TASK_DIRECTORY.trim_start_matches('/'))
            && let Some(extension) = path.extension()
            && SOURCE_EXTENSIONS.iter().any(|name| extension == *name)
            && !(path.iter()).any(|part| LIBRARY_DIRECTORIES.iter().any(|name| part == *name))
            && regex.is_match(&file.read_content()?)
        {
            return Ok(Some(path));
        }
    }
    Ok(None)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_form_of_the_import_matches() {
        let regex = Regex::new(IMPORT_PATTERN).unwrap();
        for (source, is_import) in [
            ("\u{feff}import $.idempotency as module", true),
            ("if True:\r\n\tfrom $.idempotency.base import a", true),
            ("from $ import batch, idempotency", true),
            ("from $ import (\n    batch,\n    idempotency,\n)", true),
            ("require('@aws-lambda-powertools/idempotency')", true),
            (
                "import software.amazon.lambda.powertools.idempotency.*;",
                true,
            ),
            ("# from $.idempotency import idempotent", false),
            ("from $ import batch  # no idempotency", false),
            ("from $ import (batch)\nidempotency = 1", false),
        ] {
            let source = source.replace('$', "aws_lambda_powertools.utilities");
            assert_eq!(regex.is_match(source.as_bytes()), is_import, "{source}");
        }
    }
}
