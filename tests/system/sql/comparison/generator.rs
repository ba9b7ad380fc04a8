//! Generates a program from a seed, step by step, from the answers of the plain server.

use fastrand::Rng;

use super::contract::Effect::{self, *};
use super::contract::{Contract, Routines};
use super::session::Protocol;
use super::{CONNECTIONS, Comparison, DYNAMIC_ROUTINES_SQL, Refusal, STABLE_ROUTINES_SQL};

/// In the text, `{a|b}` is one of the alternatives, and `@` is a number from 1 to 3.
type Template = (Effect, &'static str);

const BEGINNINGS: &[Template] = &[
    (Begin, "BEGIN"),
    (
        Begin,
        "{BEGIN|START TRANSACTION}{| ISOLATION LEVEL READ COMMITTED| READ ONLY}",
    ),
];
const ENDINGS: &[Template] = &[
    (Commit, "COMMIT"),
    (Commit, "{END|COMMIT|COMMIT AND CHAIN}"),
    (Rollback, "{ROLLBACK|ABORT|ROLLBACK AND CHAIN}"),
];
/// Every program can have these.
const BASIC_STATEMENTS: &[Template] = &[
    (
        Read,
        "SELECT {balance|get_balance(id)} FROM accounts WHERE id <= {@|$1} ORDER BY id",
    ),
    (Read, "SELECT * FROM {items|audits} ORDER BY 1"),
    (
        Hold,
        "INSERT INTO items VALUES ({'@@'|$1}){| ON CONFLICT DO NOTHING| RETURNING name}",
    ),
    (
        Hold,
        "UPDATE accounts SET balance = balance * 2 - @ WHERE id = @ RETURNING balance",
    ),
];
const SETTING_STATEMENTS: &[Template] = &[
    (
        Hold,
        "SET {|LOCAL |SESSION }{app.tenant = '@'|app.tenant TO DEFAULT|lock_timeout = '7@s'}",
    ),
    (
        Hold,
        "SET {|LOCAL }TIME ZONE {'Asia/Tokyo'|'europe/rome'|DEFAULT}",
    ),
    (
        Hold,
        "SELECT {|pg_catalog.}set_config('app.tenant', {'@'|$1}, {true|false})",
    ),
    (
        Hold,
        "SELECT set_config(concat('app.', 'tenant'), id::text, true) FROM accounts WHERE id = @",
    ),
    (
        Hold,
        "DO $$BEGIN {SET LOCAL app.tenant = '@'|PERFORM set_config('app.tenant', '@', true)}; END$$",
    ),
    (Hold, "RESET {app.tenant|timezone|ALL}"),
    (
        Read,
        "SELECT get_tenant(), current_setting('lock_timeout'), to_timestamp(0)",
    ),
    (Read, "{SELECT get_tenant()|SHOW timezone}"),
    (
        Hold,
        "INSERT INTO audits (note) VALUES (concat(get_tenant(), to_timestamp(0)))",
    ),
];
/// Each program has a few of these groups, so that their statements often meet.
const STATEMENT_GROUPS: &[&[Template]] = &[
    SETTING_STATEMENTS,
    SETTING_STATEMENTS,
    &[
        (Hold, "SAVEPOINT {s|s|t}"),
        (Hold, "SAVEPOINT s"),
        (Hold, "{ROLLBACK TO|ROLLBACK TO SAVEPOINT|RELEASE} {s|s|t}"),
    ],
    &[
        (
            Read,
            "SELECT {1 / (id - @) FROM generate_series(1, 3) AS id|FROM absent|'x'::integer}",
        ),
        (Hold, "INSERT INTO accounts VALUES (@, 0)"),
        (
            Hold,
            "DO $$BEGIN PERFORM add_amount(@, 1); RAISE 'x'; {|EXCEPTION WHEN OTHERS THEN NULL;} END$$",
        ),
    ],
    &[
        (
            Hold,
            "DECLARE rows CURSOR FOR SELECT {get_balance(id)|add_amount(id, 1)} FROM generate_series(1, 3) AS id",
        ),
        (Hold, "SELECT open_cursor('rows')"),
        (Hold, "{FETCH|FETCH|MOVE} {1|1|ALL} FROM rows"),
        (Hold, "{FETCH rows|CLOSE rows|CLOSE ALL}"),
    ],
    // Writes that the text does not show.
    &[
        (
            Hold,
            "SELECT {add_amount(@, 5)|@ ### 7|add_amount(id, 1) FROM generate_series(1, 3) AS id}",
        ),
        (
            Hold,
            "SELECT run_text(concat('DELETE', ' FROM items WHERE name < ''@'''))",
        ),
        (
            Hold,
            "WITH added AS (INSERT INTO items VALUES ('@@')) SELECT 1",
        ),
        (
            Hold,
            "{NOTIFY events|SELECT pg_notify('events', '')|SELECT set_port('servers')}",
        ),
    ],
    &[
        (
            Hold,
            "INSERT INTO {claims|orders|order_lines} VALUES ({1|2})",
        ),
        (
            Hold,
            "INSERT INTO {claims|orders|order_lines|seats} VALUES (@)",
        ),
        (
            Hold,
            "SELECT run_text('INSERT INTO order_lines VALUES (1)')",
        ),
        (Hold, "DELETE FROM {claims|orders|order_lines|seats}"),
        (
            Hold,
            "UPDATE seats SET number = 3 - number{| WHERE number = @}",
        ),
        (
            Hold,
            "SET CONSTRAINTS {deferrable_claim|deferrable_order|deferrable_seat} {IMMEDIATE|DEFERRED}",
        ),
        (
            Hold,
            "{SET CONSTRAINTS ALL DEFERRED|SELECT run_text('SET CONSTRAINTS deferrable_seat DEFERRED')}",
        ),
    ],
    &[
        (
            DeferrableTrigger,
            "INSERT INTO postings (amount, tenant) VALUES ({0|0|1|-1}, get_tenant())",
        ),
        (
            DeferrableTrigger,
            "{INSERT INTO deposits VALUES (@)|SELECT run_text('INSERT INTO deposits VALUES (@)')}",
        ),
        (
            Hold,
            "SET CONSTRAINTS {balanced|booked} {IMMEDIATE|DEFERRED}",
        ),
        (Hold, "SET {|LOCAL }app.tenant = '@'"),
    ],
    &[
        (
            TemporaryObject,
            "CREATE TEMP TABLE IF NOT EXISTS {batch|items} (name text DEFAULT ';'){| ON COMMIT DROP| ON COMMIT DELETE ROWS}",
        ),
        (
            TemporaryObject,
            "{SELECT stage_amount(@)|CREATE TEMP SEQUENCE batch|CREATE TEMP VIEW batch AS SELECT 1|CREATE DOMAIN pg_temp.batch AS text}",
        ),
        (
            Hold,
            "{INSERT INTO batch DEFAULT VALUES|DROP TABLE IF EXISTS batch, staged|DISCARD TEMP}",
        ),
        (Read, "SELECT count(*) FROM batch"),
    ],
    &[
        (
            Hold,
            "SELECT id FROM accounts WHERE id = @ FOR {UPDATE|SHARE}{| NOWAIT| SKIP LOCKED}",
        ),
        (
            Lock,
            "SELECT pg_{|try_}advisory_xact_lock{|_shared}(get_lock_key(@))",
        ),
        (Hold, "SELECT count(*) FROM locked_accounts"),
        (Lock, "LOCK items IN SHARE MODE"),
    ],
    &[
        (SessionLock, "SELECT take_lock(get_lock_key(0))"),
        (
            Hold,
            "SELECT {release_lock(get_lock_key(0))|pg_advisory_unlock_all()}",
        ),
    ],
    &[
        (
            Hold,
            "{INSERT INTO audits DEFAULT VALUES RETURNING id|SELECT nextval('audits_id_seq')}",
        ),
        (
            Hold,
            "SELECT {currval('audits_id_seq')|lastval()} AS sequence_value",
        ),
    ],
    &[
        (Hold, "SET TRANSACTION READ ONLY"),
        (Hold, "SET {|LOCAL }search_path {= pg_catalog|TO DEFAULT}"),
        (Read, "SHOW transaction_read_only"),
    ],
];
const LOCAL_ROUTINE_CALLS: &[Template] = &[
    (Hold, "SELECT set_local_context('tenant', '@')"),
    (
        Hold,
        "SELECT run_text('SELECT set_local_context(''tenant'', ''@'')')",
    ),
];
const SESSION_ROUTINE_CALLS: &[Template] = &[
    (RoutineReset, "SELECT reset_tenant()"),
    (Hold, "SELECT {set_tenant('@')|ensure_tenant()}"),
    (
        Hold,
        "{SELECT set_context('tenant', |INSERT INTO logins VALUES (}'@', {true|false})",
    ),
];
/// A server runs these beside any open block without a wait.
const OVERLAPPING_STATEMENTS: &[Template] = &[
    (
        Read,
        "SELECT sum(balance), get_tenant(), (SELECT count(*) FROM items) FROM accounts",
    ),
    (
        Hold,
        "INSERT INTO audits (note) SELECT sum(balance) FROM accounts",
    ),
];
const PROTOCOLS: [Protocol; 6] = [
    Protocol::Simple,
    Protocol::Simple,
    Protocol::Unnamed,
    Protocol::Named,
    Protocol::Suspended,
    Protocol::Prepared,
];

struct Generator<'a, 'b> {
    comparison: &'a mut Comparison<'b>,
    random: Rng,
    contract: Contract,
    templates: Vec<Template>,
    connection_index: usize,
    transaction_statuses: [char; CONNECTIONS.len()],
    /// By the manual, `currval` fails once another connection has used the session.
    has_lost_sequences: [bool; CONNECTIONS.len()],
    /// Whether the last step has done nothing but end a block.
    has_ended_block: bool,
}

fn expand_template(random: &mut Rng, templates: &[Template]) -> (Effect, String) {
    let (effect, template) = *random.choice(templates).unwrap();
    let choose_alternative =
        |part: &'static str| random.choice(Vec::from_iter(part.split('|'))).unwrap();
    let text = String::from_iter(template.split(['{', '}']).map(choose_alternative));
    let expand_character = |character| match character {
        '@' => random.char('1'..='3'),
        _ => character,
    };
    (effect, text.chars().map(expand_character).collect())
}

fn is_absent_routine(routines: Routines, name: &str) -> bool {
    let has_dynamic_sql = matches!(routines, Routines::Dynamic | Routines::SessionSettings);
    name.contains('_')
        && (routines == Routines::Stable && STABLE_ROUTINES_SQL.contains(name)
            || !has_dynamic_sql && DYNAMIC_ROUTINES_SQL.contains(name))
}

impl Generator<'_, '_> {
    fn draw_event(&mut self, percent: u8) -> bool {
        self.random.u8(..100) < percent
    }

    fn draw_statement(&mut self) -> (Effect, String) {
        let templates = match (
            self.transaction_statuses[self.connection_index],
            self.random.u8(..100),
        ) {
            ('I', 0..45) | (_, 99) => BEGINNINGS,
            ('T', 0..20) | ('E', 0..55) | (_, 98) => ENDINGS,
            ('E', 55..85) => &[(Hold, "ROLLBACK TO s")],
            _ => &self.templates[..],
        };
        let (effect, text) = expand_template(&mut self.random, templates);
        let mut words = text.split([' ', '(']);
        let is_absent = words.any(|word| is_absent_routine(self.contract.routines, word));
        if is_absent
            || text.contains("sequence_value") && self.has_lost_sequences[self.connection_index]
        {
            return self.draw_statement();
        }
        (effect, text)
    }

    fn switch_connection(&mut self, connection_index: usize) {
        self.has_lost_sequences[self.connection_index] |= connection_index != self.connection_index;
        self.connection_index = connection_index;
    }

    async fn add_step(&mut self, statements: &[(Effect, String)]) {
        let index = self.connection_index;
        let can_send_early = self.comparison.steps.last().is_some_and(|previous| {
            let has_fixed_order = previous.connection_index == index || self.has_ended_block;
            has_fixed_order && previous.exchange.is_some() && !previous.is_sent_early
        });
        let is_sent_early = can_send_early && self.draw_event(20);
        let protocol = self.random.choice(PROTOCOLS).unwrap();
        let texts = Vec::from_iter(statements.iter().map(|(_, text)| text.as_str()));
        let answer = self
            .comparison
            .add_step(index, protocol, &texts, is_sent_early)
            .await;
        self.contract.record_step(index, statements, answer);
        self.transaction_statuses[index] = answer.transaction_status;
        self.has_ended_block = matches!(statements, [(Commit | Rollback, _)]);
    }

    async fn add_random_step(&mut self) {
        if self.contract.find_owner().is_none() && self.draw_event(40) {
            let connection_index = self.random.usize(..CONNECTIONS.len());
            self.switch_connection(connection_index);
        }
        let index = self.connection_index;
        if self.draw_event(2) {
            self.comparison.add_reconnection(index).await;
            self.contract.end_block(index, false);
            (
                self.transaction_statuses[index],
                self.has_lost_sequences[index],
            ) = ('I', false);
        } else if self.draw_event(1) {
            self.add_step(&[(Hold, "DISCARD ALL".to_owned())]).await;
        } else {
            let statement_count = self.random.choice([1, 1, 1, 1, 2, 3]).unwrap();
            let statements = Vec::from_iter((0..statement_count).map(|_| self.draw_statement()));
            self.add_step(&statements).await;
        }
    }

    async fn add_steps(&mut self) {
        // Most programs stay within the contract, because a refusal compares no result.
        let can_break_rules = self.draw_event(25);
        let is_finished =
            |contract: &Contract| !can_break_rules && !contract.pending_refusals.is_empty();
        for _ in 0..self.random.usize(2..32) {
            if !is_finished(&self.contract) {
                self.add_random_step().await;
            }
        }
        let Some(owner_index) = self.contract.find_owner() else {
            return;
        };
        // Each of these costs the timeout of an idle block.
        if self.draw_event(5) {
            self.switch_connection((owner_index + 1) % CONNECTIONS.len());
            let statement = expand_template(&mut self.random, OVERLAPPING_STATEMENTS);
            self.add_step(&[statement]).await;
            self.switch_connection(owner_index);
            let statement = self.draw_statement();
            self.add_step(&[statement]).await;
        }
        if self.draw_event(85) {
            let statement = expand_template(&mut self.random, ENDINGS);
            self.add_step(&[statement]).await;
        }
    }
}

/// Adds a program to `comparison`, and returns the refusals that the contract allows for it.
pub async fn generate_program(
    comparison: &mut Comparison<'_>,
    routines: Routines,
    seed: u64,
) -> Vec<Refusal> {
    let mut random = Rng::with_seed(seed);
    let mut templates = BASIC_STATEMENTS.to_vec();
    for _ in 0..random.usize(1..=4) {
        templates.extend(*random.choice(STATEMENT_GROUPS).unwrap());
    }
    if routines >= Routines::LocalSettings {
        templates.extend(LOCAL_ROUTINE_CALLS);
    }
    if routines == Routines::SessionSettings {
        templates.extend(SESSION_ROUTINE_CALLS.iter().chain(SETTING_STATEMENTS));
    }
    let mut generator = Generator {
        comparison,
        random,
        contract: Contract::new(routines),
        templates,
        connection_index: 0,
        transaction_statuses: ['I'; _],
        has_lost_sequences: [false; _],
        has_ended_block: false,
    };
    generator.add_steps().await;
    generator.contract.allowed_refusals
}
