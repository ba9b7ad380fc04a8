//! A routine's cached plan outlives an invocation, as behind a pooler.

use super::comparison::*;
use super::programs::*;
use super::*;

#[tokio::test]
async fn cached_plan_keeps_no_setting_of_another_connection_or_invocation() {
    let cluster = start_program_cluster(Cluster::create_builder()).await;
    let script = "
        CREATE FUNCTION copy_tenant() RETURNS text LANGUAGE plpgsql AS $$BEGIN RETURN get_tenant(); END$$;
        CREATE OR REPLACE FUNCTION book_deposit() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN
            INSERT INTO audits (note) VALUES (copy_tenant()); RETURN NULL; END$$";
    let programs = [0, 1, 2, 3].map(|number| {
        format!(
            "a SET app.tenant = 'a{number}'
            b SET app.tenant = 'b{number}'
            a SELECT copy_tenant()
            b SELECT copy_tenant()
            a INSERT INTO deposits VALUES (1)"
        )
    });
    let mut comparison = Comparison::new(&cluster, script).await;
    comparison.assert_programs_match(&programs).await;
}
