//! Parses a guest's SQL without stalling the runtime, whose threads serve every worker of the host.

use std::sync::LazyLock;

use bytes::{Buf, Bytes};
use tokio::sync::Semaphore;
use tokio::task::coop::consume_budget;
use tokio::task::spawn_blocking;

use crate::command::{Command, parse_command};
use crate::lexer::{Lexer, split_statements};

/// Longer text is parsed on a blocking thread.
const MAX_INLINE_BYTES: usize = 16 * 1024;
/// Tokio makes a task yield after 128 units, so a pipeline of short statements yields too.
const BYTES_PER_BUDGET_UNIT: usize = 512;
const CORES_PER_THREAD: usize = 4;
const TRANSACTION_KEYWORDS: [&str; 6] =
    ["abort", "commit", "end", "release", "rollback", "savepoint"];

/// Bounds the host's CPU time for long text, which no worker's cgroup accounts for.
static THREAD_PERMITS: LazyLock<Semaphore> = LazyLock::new(|| {
    let core_count = std::thread::available_parallelism().map_or(1, usize::from);
    Semaphore::new(core_count.div_ceil(CORES_PER_THREAD))
});

#[derive(Clone)]
pub(crate) struct ParsedStatement {
    pub(crate) text: Bytes,
    pub(crate) command: Command,
}

impl ParsedStatement {
    pub(crate) fn new(text: Bytes) -> Self {
        let command = parse_command(&text);
        Self { text, command }
    }
}

pub(crate) async fn parse_statement(text: Bytes) -> ParsedStatement {
    run_parser(text, ParsedStatement::new).await
}

/// Removes the first statement from `script`.
pub(crate) async fn take_statement(script: &mut Bytes) -> Option<ParsedStatement> {
    let parse_first = |script: Bytes| {
        let range = split_statements(&script).next()?;
        Some((range.end, ParsedStatement::new(script.slice(range))))
    };
    let (length, statement) = run_parser(script.clone(), parse_first).await?;
    script.advance(length);
    Some(statement)
}

#[derive(Default)]
pub(crate) struct ScriptShape {
    pub(crate) has_several_statements: bool,
    /// A transaction command other than `BEGIN` precedes another statement, whose syntax error would not undo it.
    pub(crate) has_early_transaction_command: bool,
}

pub(crate) async fn inspect_script(script: Bytes) -> ScriptShape {
    let inspect = |script: Bytes| {
        let (mut statements, mut shape) =
            (split_statements(&script).peekable(), ScriptShape::default());
        while let Some(range) = statements.next()
            && statements.peek().is_some()
        {
            shape.has_several_statements = true;
            shape.has_early_transaction_command |=
                Lexer::new(&script[range]).next().is_some_and(|token| {
                    TRANSACTION_KEYWORDS
                        .iter()
                        .any(|keyword| token.is_keyword(keyword))
                });
        }
        shape
    };
    run_parser(script, inspect).await
}

async fn run_parser<T: Send + 'static>(text: Bytes, parse: fn(Bytes) -> T) -> T {
    if text.len() <= MAX_INLINE_BYTES {
        for _ in 0..text.len() / BYTES_PER_BUDGET_UNIT {
            consume_budget().await;
        }
        return parse(text);
    }
    let permit = THREAD_PERMITS.acquire().await;
    let task = spawn_blocking(move || {
        let _permit = permit;
        parse(text)
    });
    match task.await.map_err(|error| error.try_into_panic()) {
        Ok(result) => result,
        Err(Ok(payload)) => std::panic::resume_unwind(payload),
        // The runtime is shutting down, and drops this task too.
        Err(Err(_)) => std::future::pending().await,
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;
    use std::sync::mpsc;

    use futures::poll;

    use super::*;

    fn create_commit(comment_bytes: usize) -> Bytes {
        format!("/*{}*/ COMMIT; BEGIN", " ".repeat(comment_bytes)).into()
    }

    #[test]
    fn long_text_is_not_parsed_on_the_runtime_thread() {
        let mut builder = tokio::runtime::Builder::new_current_thread();
        let runtime = builder.max_blocking_threads(1).build().unwrap();
        // While the only blocking thread waits, only an inline parse can complete.
        let (sender, receiver) = mpsc::channel::<()>();
        runtime.spawn_blocking(move || receiver.recv());
        runtime.block_on(async {
            assert!(poll!(pin!(take_statement(&mut create_commit(100)))).is_ready());
            let mut script = create_commit(MAX_INLINE_BYTES);
            assert!(poll!(pin!(parse_statement(script.clone()))).is_pending());
            assert!(poll!(pin!(take_statement(&mut script))).is_pending());

            drop(sender);
            let mut commands = Vec::new();
            while let Some(statement) = take_statement(&mut script).await {
                commands.push(statement.command);
            }
            assert!(matches!(
                commands[..],
                [Command::Commit { .. }, Command::Begin { .. }]
            ));
        });
    }

    #[tokio::test]
    async fn pipeline_of_short_statements_yields() {
        let parse_pipeline = async {
            for _ in 0..16 {
                parse_statement(create_commit(MAX_INLINE_BYTES / 2)).await;
            }
        };
        assert!(poll!(pin!(parse_pipeline)).is_pending());
    }
}
