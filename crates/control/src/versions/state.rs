//! One function as the database has it.

use clonesafe_database::{Database, StoredVersion};
use clonesafe_invoke::versions::{VersionError, require_published};
use clonesafe_protocol::rpc::{FunctionTraffic, FunctionVersion};

pub struct FunctionState {
    pub traffic: FunctionTraffic,
    /// The published and revoked versions, ordered by number.
    pub versions: Vec<StoredVersion>,
}

impl FunctionState {
    pub async fn load_function(
        database: &Database,
        function_name: &str,
    ) -> Result<Self, VersionError> {
        let mut functions = database.load_catalog().await?.functions.into_iter();
        let traffic = functions.find(|function| function.name == function_name);
        Ok(Self {
            traffic: traffic
                .ok_or_else(|| VersionError::FunctionNotFound(function_name.to_owned()))?,
            versions: database.list_versions(function_name).await?,
        })
    }

    /// Returns `None` also if the current version is revoked.
    pub fn get_current_version(&self) -> Option<&FunctionVersion> {
        let number = self.traffic.current_version?;
        self.find_published_version(number).ok()
    }

    pub fn find_published_version(&self, number: u32) -> Result<&FunctionVersion, VersionError> {
        let stored = self
            .versions
            .iter()
            .find(|stored| stored.version.number == number);
        require_published(stored, &self.traffic.name, number)
    }

    /// Checks that there is a version for the requests that a canary does not get.
    pub fn check_canary_baseline(&self) -> Result<(), VersionError> {
        let error = || VersionError::NoCurrentVersion(self.traffic.name.clone());
        self.get_current_version().map(drop).ok_or_else(error)
    }
}
