//! Tokenizes a card payment: scores it, signs a new token and records it in the ledger.
//!
//! `tokenize score` instead prints the score of each JSON request on standard input.

use std::time::Duration;

use clonesafe_sdk::{Error, Function};
use tokenize::{FraudModel, initialize_tokenizer, read_setting, tokenize_payment};

fn main() -> Result<(), Error> {
    match std::env::args().nth(1).as_deref() {
        None => serve_payments(),
        Some("score") => print_scores(),
        Some(_) => Err("usage: tokenize [score]".into()),
    }
}

fn serve_payments() -> Result<(), Error> {
    // Benchmarks set this to simulate a call to a card network.
    let delay = Duration::from_millis(read_setting("HANDLER_DELAY_MS", 0)?.try_into()?);
    Function::init(initialize_tokenizer)?.run(|tokenizer, payment, context| {
        std::thread::sleep(delay);
        tokenize_payment(tokenizer, &payment, context)
    })
}

fn print_scores() -> Result<(), Error> {
    let model = FraudModel::compute_from_environment()?;
    for (line_number, line) in (1..).zip(std::io::stdin().lines()) {
        // The parser's own message could quote the card number.
        let payment = serde_json::from_str(&line?)
            .map_err(|_| format!("line {line_number} is not a payment request"))?;
        println!("{}", model.score_payment(&payment));
    }
    Ok(())
}
