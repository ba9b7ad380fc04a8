use clonesafe_test_support::create_proptest_config;
use proptest::prelude::*;

use super::*;

const SAMPLE: &str = r#"name = "tokenize"
command = ["./bootstrap", "serve"]
unique_fields = ["/payment_id"]
memory_mib = 512
hook_timeout = "1500ms"

[env]
MODEL_MIB = 64
PATH = "/opt/bin"

[[probes]]
payload = '{"pan": "4111111111111111"}'
"#;

fn parse_configs(text: &str) -> Result<(String, FunctionConfig, BuildConfig), String> {
    let manifest = Manifest::parse_text(text).map_err(|error| error.to_string())?;
    let build_config = manifest.create_build_config(
        manifest.get_command(),
        &[("PATH", "/bin"), ("HOME", "/tmp")],
    );
    Ok((
        manifest.name.to_string(),
        manifest.create_function_config(),
        build_config,
    ))
}

#[test]
fn fields_override_defaults() {
    let (name, config, build) = parse_configs(SAMPLE).unwrap();
    assert_eq!(name, "tokenize");
    assert_eq!((config.memory_mib, config.tmp_mib), (512, 64));
    assert_eq!(
        (config.hook_timeout_ms, config.handler_timeout_ms),
        (1500, 5000)
    );
    assert_eq!(config.unique_fields, ["/payment_id"]);
    assert_eq!(build.command, ["./bootstrap", "serve"]);
    let variables = ["MODEL_MIB", "PATH", "HOME"].map(|name| build.environment[name].as_str());
    assert_eq!(variables, ["64", "/opt/bin", "/tmp"]);
    assert_eq!(build.probes, [r#"{"pan": "4111111111111111"}"#]);
    assert!(!build.skip_clone_check);
}

#[test]
fn a_python_manifest_without_the_clone_check_needs_no_probes() {
    let text =
        "name = 'a'\nruntime = ' Python'\nhandler = 'app.handler '\nclone_check.enabled = false";
    let (_, _, build) = parse_configs(text).unwrap();
    assert_eq!(
        build.command,
        ["python3", "-m", "clonesafe.bootstrap", "app.handler"]
    );
    assert!(build.skip_clone_check);
}

#[test]
fn a_byte_order_mark_crlf_and_stray_spaces_change_nothing() {
    let text = format!("{SAMPLE}[[probes]]\npayload = '''1\n'''");
    assert_eq!(
        parse_configs(&text.replace('\n', "\r\n")),
        parse_configs(&text)
    );
    let text = SAMPLE
        .replace('\n', " \t\r\n  ")
        .replace("\"tokenize\"", "\" tokenize \"");
    assert_eq!(
        parse_configs(&format!("\u{feff}{text}")),
        parse_configs(SAMPLE)
    );
}

#[test]
fn errors_name_the_line_the_field_and_the_remedy() {
    let cases = [
        (
            "[env]",
            "[http]\ncommit_statuses = [402, 600]\n[env]",
            "line 8: `http.commit_statuses[1]`: expected an integer from 400 to 599",
        ),
        ("= 512", "=\u{a0}512", "replace the character U+00A0"),
        (
            "\"tokenize\"",
            "\u{201c}tokenize\u{201d}",
            "replace the character U+201C",
        ),
        (
            "memory_mib",
            "memory",
            "line 4: `memory`: unknown field `memory`, expected one of `name`",
        ),
        (
            "= 512",
            "= 0",
            "line 4: `memory_mib`: expected a positive integer",
        ),
        (
            "\"1500ms\"",
            "2",
            "line 5: `hook_timeout`: expected a duration",
        ),
        (
            "\"/payment_id\"",
            "\"payment_id\"",
            "line 3: `unique_fields[0]`: expected a JSON pointer",
        ),
        (
            "\"tokenize\"",
            "\"a/b\"",
            "line 1: `name`: expected 1 to 64",
        ),
        (
            "[\"./bootstrap\", \"serve\"]",
            "\"./bootstrap\"",
            "line 2: `command`: expected an array",
        ),
        ("PATH", "LAMBDA_TASK_ROOT", "LAMBDA_TASK_ROOT is reserved"),
        (
            "memory_mib = 512",
            "handler = 'app.handler'",
            "either `command",
        ),
        (
            "[[probes]]",
            "[[probes]]\ntmp_mib = 1",
            "must come before the first table",
        ),
        (
            "[[probes]]",
            "[[probes]]\nroute = '/payments'",
            "`probes[0].route` must be",
        ),
        ("[[probes]]\npayload =", "#", "[[probes]]\npayload = '{"),
        ("}'", "}", "line 12"),
        (
            "[[probes]]\npayload",
            "[probes]\npayload",
            "`probes`: expected an array",
        ),
        (
            "'{\"pan\": \"4111111111111111\"}'",
            "4111111111111111",
            "line 12: `probes[0].payload`: expected a string",
        ),
    ];
    for (original, replacement, expected_text) in cases {
        let message = parse_configs(&SAMPLE.replace(original, replacement)).unwrap_err();
        assert!(
            message.contains(expected_text),
            "{message:?} lacks {expected_text:?}"
        );
        assert!(!message.contains("4111"), "{message:?} repeats the probe");
    }
}

proptest! {
    #![proptest_config(create_proptest_config(2000))]

    #[test]
    fn an_edited_manifest_is_valid_or_refused_without_quoting_the_probe(
        offset in 0..SAMPLE.len(),
        removed_length in 0..4usize,
        inserted_text in r#"[\[\]{}"'=.,#\\\n \x00é0a-]{0,3}"#,
    ) {
        let mut text = SAMPLE.to_owned();
        text.replace_range(offset..SAMPLE.len().min(offset + removed_length), &inserted_text);
        match parse_configs(&text) {
            Ok((name, config, build)) => {
                prop_assert!(clonesafe_protocol::identifiers::is_valid_function_name(&name));
                prop_assert!(config.memory_mib > 0 && config.hook_timeout_ms > 0);
                prop_assert!(!build.command[0].is_empty() && !build.probes.is_empty());
            }
            Err(message) => prop_assert!(message.starts_with("function.toml") && !message.contains("1111"), "{}", message),
        }
    }
}
