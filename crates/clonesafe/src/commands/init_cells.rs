//! `clonesafe init-cells`

use std::path::PathBuf;

use anyhow::{Context, Result};
use clonesafe_database::{Database, form_cells};

use crate::output::print_line;
use crate::secrets::read_database_urls;

#[derive(clap::Args)]
pub struct Arguments {
    /// The file with the PostgreSQL URL of each cell, one on each line. Only the first database may be
    /// in use [default: the value of $CLONESAFE_DATABASE_URL]
    #[arg(long, value_name = "FILE")]
    database_url_file: Option<PathBuf>,
}

pub async fn run_command(arguments: Arguments) -> Result<()> {
    let urls = read_database_urls(arguments.database_url_file.as_deref())?;
    form_cells(&connect_databases(&urls).await?).await?;
    print_line!(
        "The cluster has {} cells; give every gateway these URLs, in this order",
        urls.len()
    );
    Ok(())
}

async fn connect_databases(urls: &[String]) -> Result<Vec<Database>> {
    let mut databases = Vec::new();
    for (index, url) in urls.iter().enumerate() {
        let database = Database::connect_pool(url, 1).await;
        databases
            .push(database.with_context(|| format!("cannot use the database for cell {index}"))?);
    }
    Ok(databases)
}
