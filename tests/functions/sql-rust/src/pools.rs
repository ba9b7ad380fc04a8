//! Transactions on the default pools of sqlx and deadpool.

use clonesafe_sdk::Error;
use futures_util::future::try_join_all;
use sqlx::{Acquire, PgPool};
use tokio_postgres::NoTls;

const INSERT_SQL: &str = "INSERT INTO items VALUES ($1)";

pub struct Pools {
    sqlx_pool: PgPool,
    deadpool: deadpool_postgres::Pool,
}

impl Pools {
    pub async fn open_pools(url: &str) -> Result<Self, Error> {
        let manager = deadpool_postgres::Manager::new(url.parse()?, NoTls);
        let deadpool = deadpool_postgres::Pool::builder(manager).build()?;
        deadpool.get().await?.prepare_cached(INSERT_SQL).await?;
        let sqlx_pool = PgPool::connect(url).await?;
        Ok(Self {
            sqlx_pool,
            deadpool,
        })
    }

    /// Inserts the items 0 to 6 concurrently, each in a transaction of its own.
    pub async fn insert_items(&self, driver: &str) -> Result<(), Error> {
        let insert = |index| self.insert_item(driver, format!("item-{index}"), false);
        try_join_all((0..7).map(insert)).await?;
        Ok(())
    }

    /// With `is_nested`, a second connection runs a query before the transaction commits.
    pub async fn insert_item(
        &self,
        driver: &str,
        name: String,
        is_nested: bool,
    ) -> Result<(), Error> {
        if driver == "sqlx" {
            let insert = || sqlx::query(INSERT_SQL).bind(&name);
            let mut transaction = self.sqlx_pool.begin().await?;
            insert().execute(&mut *transaction).await?;
            let mut savepoint = transaction.begin().await?;
            assert!(insert().execute(&mut *savepoint).await.is_err());
            drop(savepoint);
            if is_nested {
                sqlx::query("SELECT 1").execute(&self.sqlx_pool).await?;
            }
            return Ok(transaction.commit().await?);
        }
        let mut client = self.deadpool.get().await?;
        let mut transaction = client.transaction().await?;
        let insert = transaction.prepare_cached(INSERT_SQL).await?;
        transaction.execute(&insert, &[&name]).await?;
        let savepoint = transaction.transaction().await?;
        assert!(savepoint.execute(&insert, &[&name]).await.is_err());
        drop(savepoint);
        if is_nested {
            self.deadpool.get().await?.execute("SELECT 1", &[]).await?;
        }
        Ok(transaction.commit().await?)
    }
}
