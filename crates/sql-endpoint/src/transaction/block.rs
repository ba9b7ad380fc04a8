//! The transaction block that has the session.
//!
//! The last block of an invocation ends in the real `COMMIT`. Any other one is finished just before
//! its successor begins, and `clonesafe_api.finish_block` refuses it if that cannot replace a `COMMIT`.

use clonesafe_faults::is_injected;
use clonesafe_protocol::postgres::{REFUSAL_SQLSTATE, create_command};
use clonesafe_protocol::rpc::{SqlResponse, SqlStatement};
use tokio::time::Instant;

use super::{Transaction, format_savepoint};
use crate::binding::{Binding, encode_text_parameter};
use crate::command::StatementKind;
use crate::error::{GuestError, find_error_code};
use crate::invocation_boundary::ConnectionId;
use crate::literals::list_values;
use crate::settings::Settings;

const CLOSED_PORTAL_MESSAGE: &str = "SQL rule 2: a portal was fetched after its transaction block had \
    yielded the session; use a named portal or a cursor";

/// The state of the connection that runs a statement.
pub(crate) struct Caller<'a> {
    pub(crate) id: ConnectionId,
    /// 1, plus the number of its savepoints.
    pub(crate) depth: usize,
    pub(crate) is_read_only: bool,
    /// Its block ends with the next Sync.
    pub(crate) is_implicit: bool,
    pub(crate) settings: &'a Settings,
}

pub(super) struct Block {
    pub(super) owner_id: ConnectionId,
    /// Includes the block's own savepoint.
    savepoint_count: usize,
    pub(super) is_implicit: bool,
    /// It has run a statement that is no query.
    pub(super) has_command: bool,
    pub(super) idle_since: Instant,
}

/// What the rollback of a block would lose. `clonesafe_api.inspect_block` has the conditions.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum BlockContents {
    Nothing,
    /// Possibly a cursor, a savepoint, a lock, a setting or a notification.
    State,
    Writes,
}

impl Block {
    fn has_known_state(&self) -> bool {
        self.has_command || self.savepoint_count > 1
    }
}

impl Transaction {
    pub(crate) fn get_owner_id(&self) -> Option<ConnectionId> {
        self.block.as_ref().map(|block| block.owner_id)
    }

    pub(super) fn count_savepoints(&self) -> usize {
        self.block.as_ref().map_or(0, |block| block.savepoint_count)
    }

    /// Runs `statements` in the caller's block, which must have the session or be next to get it.
    /// `kind` describes the first of them. An error rolls back to the caller's last savepoint.
    pub(crate) async fn run_in_block(
        &mut self,
        caller: &Caller<'_>,
        kind: StatementKind,
        mut statements: Vec<SqlStatement>,
    ) -> Result<SqlResponse, GuestError> {
        let mut setup = match self.block {
            Some(_) => Vec::new(),
            None => self.begin_block(caller),
        };
        let statement = statements.first().cloned().unwrap_or_default();
        if kind >= StatementKind::Utility {
            (self.is_code_checked, self.has_lock_source) = (false, true);
            statements.extend(self.create_constraint_check());
        }
        if kind == StatementKind::AnonymousCode {
            self.pending_commands.push(SqlStatement {
                binding: encode_text_parameter(&statement.text),
                ..create_command("SELECT clonesafe_api.refuse_session_settings($1)")
            });
        }
        // Such a statement is repeated if it fails because a migration has appended a column.
        let binding = Binding::parse(&statement.binding);
        let has_own_savepoint = binding.is_some_and(|binding| binding.result_formats.len() > 1);
        let savepoint_count = self.count_savepoints();
        setup.extend(has_own_savepoint.then(|| create_command(format_savepoint(savepoint_count))));

        let result = self
            .send_checked_statements(caller, setup, statements)
            .await?;
        match &result {
            Ok(_) if has_own_savepoint => self.queue_release(savepoint_count),
            Ok(_) => {}
            Err(failed) if has_own_savepoint && !failed.is_in_setup => {
                self.queue_rollback(savepoint_count);
                self.queue_release(savepoint_count);
            }
            Err(_) => self.queue_rollback(savepoint_count - 1),
        }
        if let Err(failed) = &result {
            self.record_error(&statement, &failed.error)?;
        }
        let result = self.leave_failed_state(result).await;
        self.update_block(|block| {
            block.is_implicit = caller.is_implicit;
            block.has_command |= kind != StatementKind::Query;
        });
        result
    }

    /// Queues the end of the previous block, and returns the commands that give the backend the
    /// caller's state. Their errors are the caller's own, as for an invalid setting of its handshake.
    fn begin_block(&mut self, caller: &Caller) -> Vec<SqlStatement> {
        if let Some(last_owner_id) = self.last_owner_id.replace(caller.id) {
            self.has_several_blocks = true;
            if !is_injected("skip_sql_block_reset") {
                self.queue_settings_reset();
                if last_owner_id != caller.id {
                    self.queue_command("DISCARD SEQUENCES");
                }
            }
            let checks_code = self.has_committed_block && !self.is_code_checked;
            self.is_code_checked |= checks_code;
            if !is_injected("skip_sql_block_check") {
                self.queue_command(format!("SELECT clonesafe_api.finish_block({checks_code})"));
            }
            if last_owner_id != caller.id {
                self.queue_command("SELECT clonesafe_api.discard_routine_plans()");
            }
        }
        (0..caller.depth).for_each(|index| self.queue_command(format_savepoint(index)));
        self.block = Some(Block {
            owner_id: caller.id,
            savepoint_count: caller.depth,
            is_implicit: caller.is_implicit,
            has_command: false,
            idle_since: Instant::now(),
        });
        let mut commands = self.list_setting_commands(caller.settings);
        // The end of the savepoint lifts this mode.
        commands.extend(
            caller
                .is_read_only
                .then(|| create_command("SET TRANSACTION READ ONLY")),
        );
        commands
    }

    /// After `finish_block`, a new constraint starts in the deferred mode. Returns the statement that refuses one.
    pub(super) fn create_constraint_check(&self) -> Option<SqlStatement> {
        let text = "SELECT clonesafe_api.check_constraint_names(false)";
        self.has_several_blocks.then(|| create_command(text))
    }

    fn update_block(&mut self, update: impl FnOnce(&mut Block)) {
        if let Some(block) = &mut self.block {
            block.idle_since = Instant::now();
            update(block);
        }
    }

    fn record_error(
        &mut self,
        statement: &SqlStatement,
        error: &GuestError,
    ) -> Result<(), GuestError> {
        match find_error_code(&error.0) {
            Some(REFUSAL_SQLSTATE) => return Err(self.fail_by_command_error(&error.0)),
            Some("34000") if statement.is_continued => {
                return Err(self.fail_invocation(CLOSED_PORTAL_MESSAGE, true));
            }
            // A server would have released the locks of that block, so the handler must not answer by this error.
            Some("40P01") if self.has_committed_block => {
                let message = "a deadlock has occurred after a transaction block had committed";
                return Err(self.fail_invocation(message, false));
            }
            Some("40P01") => self.transient_error = Some("the handler failed after a deadlock"),
            Some("XX000") => {
                self.transient_error =
                    Some("the handler failed after an internal error of the server (XX000)")
            }
            _ => {}
        }
        Ok(())
    }

    /// Records a `BEGIN` that follows the block's first statement.
    pub(crate) fn make_block_explicit(&mut self) {
        self.update_block(|block| block.is_implicit = false);
    }

    pub(crate) async fn create_savepoint(&mut self, caller: &Caller<'_>) -> Result<(), GuestError> {
        let command = create_command(format_savepoint(caller.depth));
        self.run_in_block(caller, StatementKind::Query, vec![command])
            .await?;
        self.update_block(|block| block.savepoint_count += 1);
        Ok(())
    }

    pub(crate) fn release_savepoint(&mut self, index: usize) -> Result<(), GuestError> {
        self.check_failure()?;
        self.queue_release(index);
        self.update_block(|block| block.savepoint_count = index);
        Ok(())
    }

    /// The command is not queued, because a guest can repeat it without bound.
    pub(crate) async fn roll_back_to_savepoint(&mut self, index: usize) -> Result<(), GuestError> {
        self.pending_commands.extend(self.create_constraint_check());
        self.queue_rollback(index);
        let result = self.send_pending_commands().await;
        self.update_block(|block| block.savepoint_count = index + 1);
        result
    }

    pub(crate) fn commit_block(&mut self) -> Result<(), GuestError> {
        self.has_committed_block = true;
        self.release_block();
        self.check_failure()
    }

    /// Fails if the committed block of this standalone transaction may have left a session setting, on
    /// which the connection's later blocks would rely. A pool's callback for new connections is such a block.
    pub(crate) async fn finish_standalone_block(&mut self) -> Result<(), GuestError> {
        self.queue_settings_reset();
        self.queue_command("SELECT clonesafe_api.finish_block(true)");
        self.send_pending_commands().await
    }

    pub(crate) fn roll_back_block(&mut self) {
        self.pending_commands.extend(self.create_constraint_check());
        self.queue_rollback(0);
        self.release_block();
    }

    fn release_block(&mut self) {
        self.queue_release(0);
        self.block = None;
        self.queue_signal.send_replace(());
    }

    /// Ends the open block if its connection cannot tell that from a block that stays open. Its next
    /// statement then begins another. Returns whether the session is free.
    pub(crate) async fn yield_block(&mut self) -> Result<bool, GuestError> {
        if let Some(block) = &self.block
            && (is_injected("skip_sql_yield_check")
                || !block.has_known_state()
                    && self.inspect_block().await? == BlockContents::Nothing)
        {
            self.roll_back_block();
        }
        Ok(self.block.is_none())
    }

    /// Precedes a switch to the read-only mode. That ends with the block's savepoint, so unlike on a
    /// server it would not apply to the block's deferred checks.
    pub(crate) async fn check_block_has_no_writes(&mut self) -> Result<(), GuestError> {
        let message = "SQL rule 3: a block has become read-only after a write; commit it, and use BEGIN READ ONLY";
        match self.inspect_block().await? {
            BlockContents::Writes => Err(self.fail_invocation(message, true)),
            _ => Ok(()),
        }
    }

    pub(super) async fn inspect_block(&mut self) -> Result<BlockContents, GuestError> {
        let query = create_command("SELECT clonesafe_api.inspect_block()");
        let result = self.run_isolated(&Settings::default(), vec![query]).await;
        let message = "the inspection of an open transaction block failed";
        let output = result
            .map_err(|_| self.fail_invocation(message, false))?
            .outputs
            .concat();
        let has_known_state = self.block.as_ref().is_some_and(Block::has_known_state);
        Ok(match list_values(&output).next() {
            Some("nothing") if !has_known_state => BlockContents::Nothing,
            Some("nothing" | "state") => BlockContents::State,
            _ => BlockContents::Writes,
        })
    }
}
