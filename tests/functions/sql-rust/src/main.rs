//! Uses the SQL endpoint through sqlx, tokio-postgres and psql. The payload's `action` selects one.

use std::process::Command;

use clonesafe_sdk::{Context, Error, Function};
use deadpool_postgres::Object;
use serde_json::{Value, json};
use sqlx::postgres::PgPoolOptions;
use sqlx::{Acquire, PgPool};
use tokio_postgres::{Client, NoTls, Statement};

const INSERT_SQL: &str = "INSERT INTO items VALUES ($1) RETURNING *";
/// Tells a session of the image from a new one.
const SET_SQL: &str = "SET lock_timeout = '42s'";
const SHOW_SQL: &str = "SHOW lock_timeout";

struct Drivers {
    pool: PgPool,
    default_sqlx_pool: PgPool,
    default_deadpool: deadpool_postgres::Pool,
    /// A connection and its prepared statement, the image's unless that one was reset.
    prepared: (Client, Statement),
}

fn main() -> Result<(), Error> {
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build()?;
    Function::init(|| runtime.block_on(open_drivers()))?
        .run(|drivers, payload, context| runtime.block_on(run_action(drivers, payload, context)))
}

async fn open_drivers() -> Result<Drivers, Error> {
    let url = std::env::var("DATABASE_URL")?;
    let pool = PgPoolOptions::new()
        .min_connections(2)
        .connect(&url)
        .await?;
    sqlx::query("SELECT * FROM items").execute(&pool).await?;
    let prepared = prepare_insert().await?;
    Ok(Drivers {
        pool,
        default_sqlx_pool: open_sqlx_pool(&url).await?,
        default_deadpool: open_deadpool(&url).await?,
        prepared,
    })
}

async fn open_sqlx_pool(url: &str) -> Result<PgPool, Error> {
    let pool = PgPool::connect(url).await?;
    let mut connection = pool.acquire().await?;
    for text in [SET_SQL, SHOW_SQL] {
        sqlx::query(text).execute(&mut *connection).await?;
    }
    connection.return_to_pool().await;
    Ok(pool)
}

async fn open_deadpool(url: &str) -> Result<deadpool_postgres::Pool, Error> {
    let manager = deadpool_postgres::Manager::new(url.parse()?, NoTls);
    let pool = deadpool_postgres::Pool::builder(manager).build()?;
    let client = pool.get().await?;
    client.prepare_cached(SHOW_SQL).await?;
    // The driver closes this statement only after the checkpoint.
    client.execute(SET_SQL, &[]).await?;
    Ok(pool)
}

/// Runs `SHOW_SQL` on each default pool's connection from the image, and on a further one.
async fn show_settings(drivers: &Drivers) -> Result<Value, Error> {
    let (sqlx_pool, deadpool) = (&drivers.default_sqlx_pool, &drivers.default_deadpool);
    let mut values = Vec::<String>::new();
    let mut pooled = sqlx_pool.acquire().await?;
    for connection in [&mut *pooled, &mut sqlx_pool.acquire().await?.detach()] {
        values.push(sqlx::query_scalar(SHOW_SQL).fetch_one(connection).await?);
    }
    pooled.return_to_pool().await;
    let pooled = deadpool.get().await?;
    for client in [&*pooled, &Object::take(deadpool.get().await?)] {
        let statement = client.prepare_cached(SHOW_SQL).await?;
        values.push(client.query_one(&statement, &[]).await?.try_get(0)?);
    }
    Ok(json!(values))
}

async fn prepare_insert() -> Result<(Client, Statement), Error> {
    let (client, connection) =
        tokio_postgres::connect(&std::env::var("DATABASE_URL")?, NoTls).await?;
    tokio::spawn(connection);
    let statement = client.prepare(INSERT_SQL).await?;
    Ok((client, statement))
}

async fn run_action(
    drivers: &mut Drivers,
    payload: Value,
    context: &Context,
) -> Result<Value, Error> {
    let name = context.request_id.as_str();
    match payload["action"].as_str() {
        Some("sqlx") => use_sqlx(&drivers.pool, name).await,
        Some("show_settings") => show_settings(drivers).await,
        Some("portal") => read_in_parts().await,
        Some("psql") => {
            let mut command = Command::new(payload["program"].as_str().ok_or("no program")?);
            let arguments: Vec<String> = serde_json::from_value(payload["arguments"].clone())?;
            let output = command.args(arguments).output()?;
            let streams = [output.stdout, output.stderr];
            Ok(json!(
                streams.map(|bytes| String::from_utf8_lossy(&bytes).into_owned())
            ))
        }
        _ => insert_item(&mut drivers.prepared, name).await,
    }
}

async fn use_sqlx(pool: &PgPool, name: &str) -> Result<Value, Error> {
    let insert = |suffix| sqlx::query(INSERT_SQL).bind(format!("{name}-{suffix}"));
    let mut transaction = pool.begin().await?;
    insert("outer").execute(&mut *transaction).await?;
    let mut nested = transaction.begin().await?;
    insert("nested").execute(&mut *nested).await?;
    let is_duplicate_refused = insert("outer").execute(&mut *nested).await.is_err();
    nested.rollback().await?;
    transaction.commit().await?;
    let query = sqlx::query_scalar("SELECT name FROM items WHERE starts_with(name, $1)");
    let names: Vec<String> = query.bind(name).fetch_all(pool).await?;
    // Dropped without a commit, so the driver rolls it back at some later time.
    let mut abandoned = pool.begin().await?;
    insert("abandoned").execute(&mut *abandoned).await?;
    Ok(json!([is_duplicate_refused, names]))
}

async fn read_in_parts() -> Result<Value, Error> {
    let (mut client, _) = prepare_insert().await?;
    let transaction = client.transaction().await?;
    let portal = transaction
        .bind("SELECT generate_series(1, $1)", &[&5])
        .await?;
    let mut parts = Vec::new();
    for _ in 0..4 {
        let rows = transaction.query_portal(&portal, 2).await?;
        parts.push(Vec::<i32>::from_iter(rows.iter().map(|row| row.get(0))));
    }
    Ok(json!(parts))
}

/// Returns the name and the amount that the row has, and the column count of the statement.
async fn insert_item(prepared: &mut (Client, Statement), name: &str) -> Result<Value, Error> {
    if prepared.0.simple_query("").await.is_err() {
        *prepared = prepare_insert().await?;
    }
    let row = prepared.0.query_one(&prepared.1, &[&name]).await?;
    let as_float = || row.try_get::<_, f32>("amount").map(f64::from);
    let amount = row.try_get::<_, i32>("amount").map(f64::from);
    let amount = amount.or_else(|_| as_float())?;
    Ok(json!([row.try_get::<_, &str>("name")?, amount, row.len()]))
}
