//! A function for the unmodified AWS runtime on multi-threaded Tokio.
//!
//! Its generators are frozen into the image unless `RESEED` is set. With `SKIP_RESTORE_CALL` the
//! runtime never calls `restore/next`, and the function uses no generator from the image. It calls
//! the SDK only with `USE_SDK`. With `STREAMING` it streams its responses instead.

mod sdk_calls;
mod streaming;

use std::env;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex};
use std::time::{Instant, SystemTime, UNIX_EPOCH};

use lambda_runtime::{BoxFuture, Error, LambdaEvent, Runtime, SnapStartResource, service_fn};
use rand::rngs::{StdRng, SysRng};
use rand::{RngExt, TryRng};
use sdk_calls::SdkCalls;
use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;

unsafe extern "C" {
    safe fn pthread_atfork(prepare: ForkHandler, parent: ForkHandler, child: ForkHandler) -> i32;
}

type ForkHandler = Option<extern "C" fn()>;

static FORK_SEED: AtomicU64 = AtomicU64::new(0);

extern "C" fn replace_fork_seed() {
    FORK_SEED.store(SysRng.try_next_u64().unwrap(), Ordering::Relaxed);
}

struct Function(Mutex<State>);

struct State {
    stored_generator: StdRng,
    events: Vec<&'static str>,
    request_count: u64,
    sdk_calls: Option<SdkCalls>,
}

impl SnapStartResource for Function {
    fn before_snapshot(&self) -> BoxFuture<'_, Result<(), Error>> {
        self.0.lock().unwrap().events.push("before_snapshot");
        Box::pin(async { Ok(()) })
    }

    fn after_restore(&self) -> BoxFuture<'_, Result<(), Error>> {
        let mut state = self.0.lock().unwrap();
        state.events.push("after_restore");
        if is_set("RESEED") {
            rand::rng().reseed().unwrap();
            rayon::broadcast(|_| rand::rng().reseed().unwrap());
            state.stored_generator = rand::make_rng();
        }
        Box::pin(async { Ok(()) })
    }
}

impl Function {
    async fn handle_request(&self, payload: Value) -> Result<Value, Error> {
        let start_time = Instant::now();
        let credentials = tokio::spawn(fetch_credentials()).await??;
        let now = SystemTime::now().duration_since(UNIX_EPOCH)?;
        let mut state = self.0.lock().unwrap();
        state.request_count += 1;
        let mut response = json!({
            "events": state.events,
            "access_key_id": credentials["AccessKeyId"],
            "token": credentials["Token"],
            "constant": "approved",
            "counter": state.request_count,
            "configured_key": env::var("SIGNING_KEY")?,
            "time": [now.as_secs(), now.as_millis(), now.as_micros()],
            "duration": format!("took {:?}", start_time.elapsed()),
        });
        if !is_set("SKIP_RESTORE_CALL") {
            response["stored_generator"] = state.stored_generator.random::<u64>().into();
            response["thread_generator"] = rand::random::<u64>().into();
            response["pool_generator"] = rayon::scope(|_| rand::random::<u64>()).into();
            response["die"] = rand::random_range(1..=6).into();
        }
        if let Some(sdk_calls) = &state.sdk_calls {
            response["sdk"] = sdk_calls.call_host()?;
        }
        if payload["report_fork_state"] == true {
            response["fork_seed"] = FORK_SEED.load(Ordering::Relaxed).into();
            response["pid"] = std::process::id().into();
        }
        Ok(response)
    }
}

async fn fetch_credentials() -> Result<Value, Error> {
    let url = env::var("AWS_CONTAINER_CREDENTIALS_FULL_URI")?;
    let (address, path) = url["http://".len()..].split_once('/').ok_or("no path")?;
    let mut stream = BufReader::new(TcpStream::connect(address).await?);
    let request = format!("GET /{path} HTTP/1.1\r\nHost: {address}\r\n\r\n");
    stream.write_all(request.as_bytes()).await?;
    let mut body = Vec::new();
    let mut line = String::new();
    while stream.read_line(&mut line).await? > "\r\n".len() {
        if let Some(length) = line.to_lowercase().strip_prefix("content-length:") {
            body.resize(length.trim().parse()?, 0);
        }
        line.clear();
    }
    stream.read_exact(&mut body).await?;
    Ok(serde_json::from_slice(&body)?)
}

fn is_set(name: &str) -> bool {
    env::var_os(name).is_some()
}

fn main() -> Result<(), Error> {
    if is_set("STREAMING") {
        return tokio::runtime::Runtime::new()?.block_on(streaming::serve_requests());
    }
    if is_set("SKIP_RESTORE_CALL") {
        // SAFETY: No other thread exists yet.
        unsafe { env::remove_var("AWS_LAMBDA_INITIALIZATION_TYPE") };
    }
    pthread_atfork(None, None, Some(replace_fork_seed));
    // This seeds the thread generator of this thread and of each thread in the pool.
    let stored_generator = rand::make_rng();
    rand::random::<u64>();
    rayon::broadcast(|_| rand::random::<u64>());
    let function = Arc::new(Function(Mutex::new(State {
        stored_generator,
        events: Vec::new(),
        request_count: 0,
        sdk_calls: is_set("USE_SDK")
            .then(SdkCalls::start_polling)
            .transpose()?,
    })));
    tokio::runtime::Runtime::new()?.block_on(async {
        let service =
            service_fn(|event: LambdaEvent<Value>| function.handle_request(event.payload));
        let runtime = Runtime::new(service).register_snapstart_resource(function.clone());
        runtime.run().await
    })
}
