//! `tokenize`, and a row in the function's own schema through an ordinary driver and pool. The row,
//! the two ledger entries and the response commit together, exactly once for each request ID.

use clonesafe_sdk::{Context, Error, Function};
use deadpool_postgres::{Manager, ManagerConfig, Pool, RecyclingMethod};
use tokenize::{Payment, Receipt, Tokenizer, initialize_tokenizer, tokenize_payment};
use tokio::runtime::Runtime;
use tokio_postgres::NoTls;

const POOL_SIZE: usize = 4;

const INSERT_SQL: &str = "
    INSERT INTO payments (
        payment_id, request_id, generation, token, merchant_id, amount_minor, currency, fraud_score)
    VALUES ($1, $2, $3, $4, $5, $6, $7, $8)";

/// Built once, and part of the image.
struct State {
    tokenizer: Tokenizer,
    runtime: Runtime,
    pool: Pool,
}

fn main() -> Result<(), Error> {
    Function::init(initialize_state)?.run(handle_payment)
}

fn initialize_state() -> Result<State, Error> {
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build()?;
    // A worker finds the image's connections reset. With this check the pool replaces them instead
    // of handing one out. The host answers it without asking the database.
    let config = ManagerConfig {
        recycling_method: RecyclingMethod::Verified,
    };
    let manager = Manager::from_config(std::env::var("DATABASE_URL")?.parse()?, NoTls, config);
    let pool = Pool::builder(manager).max_size(POOL_SIZE).build()?;
    // The deployment fails here if the statement does not fit the schema.
    runtime.block_on(async {
        pool.get().await?.prepare_cached(INSERT_SQL).await?;
        Ok::<_, Error>(())
    })?;
    Ok(State {
        tokenizer: initialize_tokenizer()?,
        runtime,
        pool,
    })
}

fn handle_payment(
    state: &mut State,
    payment: Payment,
    context: &Context,
) -> Result<Receipt, Error> {
    // The first statement takes a database connection until the commit, so computation goes first.
    let receipt = tokenize_payment(&mut state.tokenizer, &payment, context)?;
    let insert = insert_payment(&state.pool, &context.request_id, &payment, &receipt);
    state.runtime.block_on(insert)?;
    Ok(receipt)
}

async fn insert_payment(
    pool: &Pool,
    request_id: &str,
    payment: &Payment,
    receipt: &Receipt,
) -> Result<(), Error> {
    let client = pool.get().await?;
    let statement = client.prepare_cached(INSERT_SQL).await?;
    let generation: i64 = receipt.generation.parse()?;
    client
        .execute(
            &statement,
            &[
                &receipt.payment_id,
                &request_id,
                &generation,
                &receipt.token,
                &payment.merchant_id,
                &payment.amount_minor,
                &payment.currency,
                &receipt.fraud_score,
            ],
        )
        .await?;
    Ok(())
}
