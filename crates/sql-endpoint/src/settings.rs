//! A connection's settings. They are applied again before each of its statements that needs them.

use std::sync::Arc;

use bytes::Bytes;

use crate::budget::Charge;
use crate::error::{GuestError, LIMIT_EXCEEDED};

const MAX_SETTING_COUNT: usize = 64;

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Scope {
    Startup,
    Session,
    Block,
}

pub(crate) struct Setting {
    pub(crate) scope: Scope,
    pub(crate) name: String,
    /// The statement that applies it.
    pub(crate) text: Bytes,
    pub(crate) _charge: Charge,
}

impl PartialEq for Setting {
    fn eq(&self, other: &Self) -> bool {
        self.text == other.text
    }
}

/// Lets `Arc` compare addresses before it compares texts.
impl Eq for Setting {}

/// In the order in which they apply.
#[derive(Clone, Default, PartialEq)]
pub(crate) struct Settings(Vec<Arc<Setting>>);

impl Settings {
    pub(crate) fn add_setting(&mut self, setting: Setting) -> Result<(), GuestError> {
        self.remove_settings(setting.scope, Some(&setting.name));
        if self.0.len() == MAX_SETTING_COUNT {
            let message = format!("a connection can have {MAX_SETTING_COUNT} settings");
            return Err(GuestError::new(LIMIT_EXCEEDED, &message));
        }
        self.0.push(Arc::new(setting));
        Ok(())
    }

    /// Removes all settings of `scope` if `name` is `None`.
    pub(crate) fn remove_settings(&mut self, scope: Scope, name: Option<&str>) {
        let is_kept = |setting: &Arc<Setting>| {
            setting.scope != scope || name.is_some_and(|name| name != setting.name)
        };
        self.0.retain(is_kept);
    }

    /// Returns the statements that lead from `applied` to these settings.
    pub(crate) fn list_changes(&self, applied: &Self) -> Vec<Bytes> {
        if self == applied {
            return Vec::new();
        }
        // A reset also discards what the function has set with set_config(), so it is avoided.
        let is_overridden = |old: &Arc<Setting>| self.0.iter().any(|new| new.name == old.name);
        let is_reset = !applied.0.iter().all(is_overridden);
        let reset = is_reset.then_some(Bytes::from_static(b"RESET ALL"));
        let texts = self.0.iter().map(|setting| setting.text.clone());
        reset.into_iter().chain(texts).collect()
    }
}
