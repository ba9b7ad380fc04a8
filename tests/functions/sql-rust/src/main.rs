//! Uses the SQL endpoint through sqlx, tokio-postgres and psql. The payload's `action` selects one.

mod pools;

use std::process::Command;

use clonesafe_sdk::{Context, Error, Function};
use serde_json::{Value, json};
use sqlx::postgres::PgPoolOptions;
use sqlx::{Acquire, PgPool};
use tokio_postgres::{Client, NoTls, Statement};

const INSERT_SQL: &str = "INSERT INTO items VALUES ($1) RETURNING *";

struct Drivers {
    pool: PgPool,
    default_pools: pools::Pools,
    /// A connection and its prepared statement, first the image's and then the worker's own.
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
    let default_pools = pools::Pools::open_pools(&url).await?;
    Ok(Drivers {
        pool,
        default_pools,
        prepared,
    })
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
    let (pools, driver) = (
        &drivers.default_pools,
        payload["driver"].as_str().unwrap_or(""),
    );
    match payload["action"].as_str() {
        Some("pay") => Ok(pools.insert_items(driver).await?.into()),
        Some("nest") => Ok(pools
            .insert_item(driver, name.to_owned(), true)
            .await
            .is_ok()
            .into()),
        Some("sqlx") => use_sqlx(&drivers.pool, name).await,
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
