//! The primary's resource counters. Reading them takes a superuser.

use tokio_postgres::NoTls;

/// `/proc/PID/stat` counts in units of 10 ms. The postmaster's includes its ended children.
const QUERY: &str = "
    SELECT ARRAY[
        (SELECT sum(ticks::bigint) * 10000
            FROM (
                SELECT pid::text FROM pg_stat_activity
                UNION SELECT split_part(pg_read_file('postmaster.pid'), E'\n', 1)
            ) AS processes, unnest((string_to_array(
                pg_read_file('/proc/' || pid || '/stat', 0, 1000, true), ' '))[14:17]) AS ticks),
        pg_current_wal_lsn() - '0/0',
        (SELECT wal_fpi FROM pg_stat_wal),
        pg_stat_get_tuples_deleted('clonesafe.unique_values'::regclass)
    ]::float8[]";

pub struct Usage(Vec<f64>);

impl Usage {
    pub async fn read_counters(url: &str) -> Result<Self, tokio_postgres::Error> {
        let (client, connection) = tokio_postgres::connect(url, NoTls).await?;
        tokio::spawn(connection);
        Ok(Self(client.query_one(QUERY, &[]).await?.get(0)))
    }

    pub fn print_increase(&self, initial: &Self, commit_count: usize, seconds: f64) {
        let get_increase = |index: usize| self.0[index] - initial.0[index];
        let [cpu_us, wal_bytes, image_count] =
            [0, 1, 2].map(|index| get_increase(index) / commit_count as f64);
        println!(
            "each commit: {cpu_us:.0} us of CPU, {wal_bytes:.0} B of WAL, {image_count:.1} page \
             images; {:.0} values expired/s",
            get_increase(3) / seconds
        );
    }
}
