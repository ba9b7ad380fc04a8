//! Registrations, batched so that a fleet that restarts together needs few commits.

use clonesafe_database::{Database, parameters};
use clonesafe_protocol::rpc::RegisterHostRequest;
use clonesafe_transport::{BatchLimits, ExtraBatches, GroupBatcher, PublicKey, parse_zone};
use tonic::Status;

use crate::CALL_TIMEOUT;

/// Each item holds one of PostgreSQL's shared locks until the commit.
pub(crate) const BATCH_LIMITS: BatchLimits = BatchLimits {
    max_items: 128,
    max_bytes: usize::MAX,
    max_in_flight: 2,
    extra_batches: ExtraBatches::NONE,
    queue_capacity: 8192,
};

struct Registration {
    host_id: String,
    public_key: PublicKey,
    instance_id: String,
    previous_epoch: i64,
    address: String,
    zone: String,
}

pub(crate) struct NewEpoch {
    pub number: u64,
    /// On the database's clock.
    pub time_us: i64,
}

pub(crate) struct Registrations(GroupBatcher<Registration, Option<NewEpoch>>);

impl Registrations {
    pub(crate) fn start_batcher(database: Database, ttl_ms: u32) -> Self {
        Self(GroupBatcher::spawn(BATCH_LIMITS, move |registrations| {
            register_batch(database.clone(), ttl_ms, registrations)
        }))
    }

    /// Returns `None` if the host may not register.
    pub(crate) async fn start_epoch(
        &self,
        host_id: &str,
        public_key: PublicKey,
        request: RegisterHostRequest,
    ) -> Result<Option<NewEpoch>, Status> {
        let registration = Registration {
            host_id: host_id.to_owned(),
            public_key,
            instance_id: check_text("instance_id", request.instance_id)?,
            previous_epoch: request.previous_epoch.cast_signed(),
            address: check_text("address", request.address)?,
            zone: match request.zone.as_str() {
                "" => String::new(),
                zone => {
                    parse_zone(zone).map_err(|error| Status::invalid_argument(error.to_string()))?
                }
            },
        };
        let mut epochs = self
            .0
            .submit_group(vec![registration], 0, CALL_TIMEOUT)
            .await?;
        Ok(epochs.pop().flatten())
    }
}

async fn register_batch(
    database: Database,
    ttl_ms: u32,
    items: Vec<Registration>,
) -> Result<Vec<Option<NewEpoch>>, Status> {
    let parameters = parameters![
        Vec::from_iter(items.iter().map(|item| item.host_id.clone())),
        Vec::from_iter(items.iter().map(|item| item.instance_id.clone())),
        Vec::from_iter(items.iter().map(|item| item.previous_epoch)),
        Vec::from_iter(items.iter().map(|item| item.address.clone())),
        i64::from(ttl_ms),
        Vec::from_iter(items.iter().map(|item| item.public_key.to_vec())),
        None::<Vec<i64>>,
        None::<i64>,
        Vec::from_iter(items.iter().map(|item| item.zone.clone())),
    ];
    let call = database.call_procedure(
        "clonesafe.register_hosts_with_keys",
        parameters,
        CALL_TIMEOUT,
    );
    let row = call.await?;
    let convert_epoch = |epoch: Option<i64>| {
        Some(NewEpoch {
            number: epoch?.cast_unsigned(),
            time_us: row.get("now_us"),
        })
    };
    let epochs = row.get::<_, Vec<Option<i64>>>("new_epochs").into_iter();
    Ok(epochs.map(convert_epoch).collect())
}

fn check_text(field_name: &str, value: String) -> Result<String, Status> {
    if !(1..=300).contains(&value.len()) || !value.bytes().all(|byte| byte.is_ascii_graphic()) {
        let message = format!("{field_name} must have 1 to 300 visible ASCII characters");
        return Err(Status::invalid_argument(message));
    }
    Ok(value)
}
