//! Decides to which invocation a connection's message belongs: the one during which it was sent.
//!
//! The guest sends SQL and its handler's result on different sockets, so the host can read them in
//! either order. An invocation therefore excludes the bytes that arrived before it began, and it
//! includes a connection until that has processed all input that followed them.

use std::collections::HashMap;
use std::sync::Arc;
use std::task::Waker;

use parking_lot::Mutex;
use rustix::io::{Errno, ioctl_fionread};
use rustix::net::{RecvFlags, recv};
use tokio::net::TcpStream;
use tokio::sync::Notify;

pub(crate) type ConnectionId = u64;

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Activity {
    Processing,
    AwaitingInput,
    /// The guest does not read its results.
    AwaitingOutput,
}

pub(crate) struct Member {
    socket: Arc<TcpStream>,
    pub(crate) activity: Activity,
    pub(crate) waker: Option<Waker>,
    pub(crate) read_byte_count: u64,
    /// Where in the input the current message starts.
    pub(crate) message_offset: u64,
    /// Where the invocation's input starts. `None` while the connection is in no invocation.
    invocation_offset: Option<u64>,
    /// It has begun to send a message that can run a statement.
    pub(crate) has_sent_statement: bool,
    /// It runs a statement, or waits to run one.
    is_in_statement: bool,
    /// The driver has asked to cancel the messages that start before this offset.
    cancel_offset: u64,
    /// Another connection was waiting when its last statement ended.
    has_delayed_others: bool,
    /// It has run a statement since it last released its session locks.
    pub(crate) may_hold_session_lock: bool,
}

pub(crate) enum CancelResult {
    Requested,
    UnknownConnection,
    /// The connection's last statement has ended, and the sender may have had to wait for that.
    Delayed,
}

impl Member {
    /// Asks the kernel, since the runtime learns of input only later. End of file counts as input.
    fn has_processed_input(&self) -> bool {
        let flags = RecvFlags::PEEK | RecvFlags::DONTWAIT;
        self.activity == Activity::AwaitingInput
            && recv(&*self.socket, &mut [0], flags) == Err(Errno::WOULDBLOCK)
    }

    fn count_received_bytes(&self) -> u64 {
        // The call fails only for a listening socket.
        self.read_byte_count + ioctl_fionread(&*self.socket).unwrap_or(0)
    }

    fn is_in_invocation(&self) -> bool {
        self.invocation_offset
            .is_some_and(|offset| self.message_offset >= offset)
    }
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Phase {
    #[default]
    Idle,
    Running,
    /// The handler has returned, and connections process its remaining messages.
    Draining,
}

/// What the handler has left unfinished.
#[derive(Clone, Copy, Default)]
pub(crate) struct PendingStatements {
    /// A statement ended after the handler had returned. Its driver may hold further ones.
    pub(crate) has_late_statement: bool,
    /// A message was sent only in part, or could not be processed.
    pub(crate) has_lost_message: bool,
}

#[derive(Default)]
struct State {
    members: HashMap<ConnectionId, Member>,
    phase: Phase,
    pending: PendingStatements,
}

impl State {
    /// Takes the connection out of a draining invocation if it has processed its input.
    fn release_member(&mut self, id: ConnectionId) {
        if let Some(member) = self.members.get_mut(&id)
            && self.phase == Phase::Draining
            && member.invocation_offset.is_some()
            && member.has_processed_input()
        {
            self.pending.has_lost_message |= member.has_sent_statement
                && member.is_in_invocation()
                && member.read_byte_count > member.message_offset;
            member.invocation_offset = None;
        }
    }
}

#[derive(Default)]
pub(crate) struct InvocationBoundary {
    state: Mutex<State>,
    changed: Notify,
}

/// Dropping it records the statement's end.
pub(crate) struct RunningStatement<'a> {
    boundary: &'a InvocationBoundary,
    id: ConnectionId,
}

impl Drop for RunningStatement<'_> {
    fn drop(&mut self) {
        let state = &mut *self.boundary.state.lock();
        let has_waiter =
            (state.members.iter()).any(|(id, member)| *id != self.id && member.is_in_statement);
        if let Some(member) = state.members.get_mut(&self.id) {
            (member.is_in_statement, member.has_delayed_others) = (false, has_waiter);
            state.pending.has_late_statement |=
                member.is_in_invocation() && state.phase == Phase::Draining;
        }
    }
}

impl InvocationBoundary {
    pub(crate) fn add_member(&self, id: ConnectionId, socket: Arc<TcpStream>) {
        let mut state = self.state.lock();
        let member = Member {
            socket,
            activity: Activity::Processing,
            waker: None,
            read_byte_count: 0,
            has_sent_statement: false,
            is_in_statement: false,
            cancel_offset: 0,
            has_delayed_others: false,
            may_hold_session_lock: false,
            message_offset: 0,
            invocation_offset: (state.phase == Phase::Running).then_some(0),
        };
        state.members.insert(id, member);
    }

    pub(crate) fn remove_member(&self, id: ConnectionId) {
        self.state.lock().members.remove(&id);
        self.changed.notify_waiters();
    }

    /// The second argument of `update` tells whether the invocation's end waits for the connection.
    pub(crate) fn update_member<T>(
        &self,
        id: ConnectionId,
        update: impl FnOnce(&mut Member, bool) -> T,
    ) -> T {
        let mut state = self.state.lock();
        let is_draining = state.phase == Phase::Draining;
        let member = state.members.get_mut(&id);
        let member = member.expect("a connection is a member until its stream is dropped");
        let is_awaited = is_draining && member.invocation_offset.is_some();
        let result = update(member, is_awaited);
        if member.activity != Activity::Processing || member.is_in_statement {
            state.release_member(id);
            self.changed.notify_waiters();
        }
        result
    }

    /// Returns whether the connection's current message belongs to the invocation.
    pub(crate) fn is_in_invocation(&self, id: ConnectionId) -> bool {
        let state = self.state.lock();
        state.members.get(&id).is_some_and(Member::is_in_invocation)
    }

    /// A server ignores the request if the connection is idle.
    pub(crate) fn request_cancel(&self, id: ConnectionId) -> CancelResult {
        let mut state = self.state.lock();
        let Some(member) = state.members.get_mut(&id) else {
            return CancelResult::UnknownConnection;
        };
        member.cancel_offset = member.count_received_bytes();
        self.changed.notify_waiters();
        match member.has_delayed_others && !member.is_in_statement {
            true => CancelResult::Delayed,
            false => CancelResult::Requested,
        }
    }

    pub(crate) fn is_connected(&self, id: ConnectionId) -> bool {
        self.state.lock().members.contains_key(&id)
    }

    /// Returns false for a connection that is closed.
    pub(crate) fn may_hold_session_lock(&self, id: ConnectionId) -> bool {
        let state = self.state.lock();
        (state.members.get(&id)).is_some_and(|member| member.may_hold_session_lock)
    }

    pub(crate) fn take_cancel_request(&self, id: ConnectionId) -> bool {
        self.update_member(id, |member, _| {
            member.message_offset < std::mem::take(&mut member.cancel_offset)
        })
    }

    pub(crate) async fn wait_for_cancel(&self, id: ConnectionId) {
        self.wait_for_members(|other, member| {
            other != id || member.message_offset < member.cancel_offset
        })
        .await;
    }

    /// Waits until the connection has processed what it has received, up to its next statement. The
    /// driver does not wait for an answer when it closes a connection.
    pub(crate) async fn wait_for_input(&self, id: ConnectionId) {
        self.wait_for_members(|other, member| {
            other != id
                || member.is_in_statement
                || member.activity == Activity::AwaitingOutput
                || member.has_processed_input()
        })
        .await;
    }

    pub(crate) fn begin_statement(&self, id: ConnectionId) -> RunningStatement<'_> {
        self.update_member(id, |member, _| member.is_in_statement = true);
        RunningStatement { boundary: self, id }
    }

    pub(crate) fn record_lost_message(&self, id: ConnectionId) {
        let has_sent_statement = self.update_member(id, |member, _| member.has_sent_statement);
        let is_lost = has_sent_statement && self.is_in_invocation(id);
        self.state.lock().pending.has_lost_message |= is_lost;
    }

    pub(crate) fn begin_invocation(&self) {
        let mut state = self.state.lock();
        (state.phase, state.pending) = (Phase::Running, PendingStatements::default());
        for member in state.members.values_mut() {
            member.invocation_offset = Some(member.count_received_bytes());
            member.has_delayed_others = false;
        }
    }

    pub(crate) fn start_draining(&self) {
        let mut state = self.state.lock();
        state.phase = Phase::Draining;
        for id in Vec::from_iter(state.members.keys().copied()) {
            state.release_member(id);
        }
        let members = state.members.values_mut();
        let blocked = members.filter(|member| member.activity == Activity::AwaitingOutput);
        blocked
            .filter_map(|member| member.waker.take())
            .for_each(Waker::wake);
    }

    pub(crate) async fn wait_until_drained(&self) {
        self.wait_for_members(|_, member| member.invocation_offset.is_none())
            .await;
    }

    pub(crate) fn end_invocation(&self) -> PendingStatements {
        let mut state = self.state.lock();
        let mut pending = state.pending;
        state.phase = Phase::Idle;
        for member in state.members.values_mut() {
            pending.has_lost_message |=
                member.invocation_offset.take().is_some() && member.has_sent_statement;
        }
        pending
    }

    async fn wait_for_members(&self, is_ready: impl Fn(ConnectionId, &Member) -> bool) {
        loop {
            let changed = self.changed.notified();
            if (self.state.lock().members.iter()).all(|(id, member)| is_ready(*id, member)) {
                return;
            }
            changed.await;
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::net::TcpListener;

    use super::*;

    #[tokio::test]
    async fn cancel_request_applies_only_to_the_input_before_it() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let socket = TcpStream::connect(listener.local_addr().unwrap()).await;
        let boundary = InvocationBoundary::default();
        boundary.add_member(0, Arc::new(socket.unwrap()));
        boundary.update_member(0, |member, _| member.read_byte_count = 10);
        for (message_offset, is_cancelled) in [(0, true), (10, false)] {
            boundary.request_cancel(0);
            boundary.update_member(0, |member, _| member.message_offset = message_offset);
            assert_eq!(
                boundary.take_cancel_request(0),
                is_cancelled,
                "wrong result for the message at {message_offset}"
            );
        }
    }
}
