//! The values of `runtime`, and the form of `handler` for each.

use serde::Deserialize;

#[derive(Clone, Copy, Deserialize, PartialEq)]
#[serde(try_from = "String")]
pub(crate) enum Runtime {
    Java,
    Node,
    Python,
}

impl TryFrom<String> for Runtime {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        match text.trim().to_ascii_lowercase().as_str() {
            "java" => Ok(Self::Java),
            "node" => Ok(Self::Node),
            "python" => Ok(Self::Python),
            _ => {
                Err(r#"expected "java", "node" or "python"; for any other runtime, set `command`"#)
            }
        }
    }
}

impl Runtime {
    /// Returns the name by which a checkpoint reports this runtime.
    pub(super) fn get_name(self) -> &'static str {
        match self {
            Self::Java => "Java",
            Self::Node => "JavaScript",
            Self::Python => "Python",
        }
    }

    /// Returns the expected form as the error if `handler` does not have it.
    pub(super) fn check_handler(self, handler: &str) -> Result<(), &'static str> {
        let is_name = !handler.split('.').any(str::is_empty)
            && !handler
                .contains(|character: char| character.is_whitespace() || character.is_control());
        let (is_valid, expected_form) = match self {
            Self::Java => (
                is_name
                    && (handler.splitn(2, "::"))
                        .all(|part| !part.is_empty() && !part.contains([':', '/'])),
                r#""CLASS::METHOD" or "CLASS", such as "example.Handler::handleRequest""#,
            ),
            Self::Node => (
                !handler.contains(char::is_control)
                    && (handler
                        .rsplit('/')
                        .next()
                        .and_then(|name| name.split_once('.')))
                    .is_some_and(|(module, function)| !module.is_empty() && !function.is_empty()),
                r#""MODULE.FUNCTION", such as "index.handler""#,
            ),
            Self::Python => (
                is_name && handler.contains('.'),
                r#""MODULE.FUNCTION", such as "app.handler""#,
            ),
        };
        is_valid.then_some(()).ok_or(expected_form)
    }
}
