//! The sequences of a function's own tables after a restore.

use clonesafe_database::Database;

use crate::harness::Member;

#[tokio::test]
#[should_panic(expected = "a sequence repeated a value")]
async fn known_issue_sequence_of_a_function_repeats_after_a_restore() {
    let mut server = Member::prepare_directory(None);
    let sql = server.start_server().await;
    Database::connect(server.get_url()).await.unwrap();
    sql.execute_script(
        "CALL clonesafe.create_sql_function(NULL, 'pay', 'fn_pay', '', '', 'password');
        CREATE SEQUENCE fn_pay.invoices",
    )
    .await;
    server.shut_down_server();
    let backup = Member::prepare_directory(Some(&server));
    let query = "SELECT nextval('fn_pay.invoices')";
    let lost_value = server.start_server().await.query_number(query).await;

    server.shut_down_server();
    server.replace_disk(&backup);
    let sql = server.start_server().await;
    sql.execute_script("CALL clonesafe.accept_restore()").await;
    let value = sql.query_number(query).await;
    assert_ne!(value, lost_value, "a sequence repeated a value");
}
