//! The tokenization itself, which `tokenize-sql` shares.

mod model;
mod payment;
mod signer;

use clonesafe_sdk::{Context, Error, Ledger};
use clonesafe_sdk::{fill_random, generate_id, generate_nonce, get_identity};
use serde::Serialize;

pub use model::{FraudModel, read_setting};
pub use payment::Payment;
use signer::Signer;

const LEDGER_CONNECTION_COUNT: usize = 4;

/// Built once, and part of the image.
pub struct Tokenizer {
    model: FraudModel,
    signer: Signer,
    ledger: Ledger,
}

#[derive(Serialize)]
pub struct Receipt {
    pub payment_id: String,
    pub token: String,
    nonce: String,
    random: String,
    library_random: String,
    signature: String,
    public_key: String,
    pub fraud_score: f64,
    worker_id: String,
    pub generation: String,
}

#[derive(Serialize)]
struct Entry<'a> {
    payment_id: &'a str,
    account: String,
    amount_minor: i64,
}

pub fn initialize_tokenizer() -> Result<Tokenizer, Error> {
    let signer = Signer::load()?;
    // From here on the image holds a seeded `rand` generator, which every clone inherits.
    signer.check_signature(&rand::random::<[u8; 32]>())?;
    Ok(Tokenizer {
        model: FraudModel::compute_from_environment()?,
        signer,
        ledger: Ledger::connect(LEDGER_CONNECTION_COUNT)?,
    })
}

/// Scores the payment, signs a new token and stages the two ledger entries.
pub fn tokenize_payment(
    tokenizer: &mut Tokenizer,
    payment: &Payment,
    context: &Context,
) -> Result<Receipt, Error> {
    payment.validate(std::time::SystemTime::now())?;
    let payment_id = format!("pay_{}", generate_id()?);
    let token = format!("tok_{}", generate_id()?);

    let entries = [
        (format!("card:{token}"), -payment.amount_minor),
        (
            format!("merchant:{}", payment.merchant_id),
            payment.amount_minor,
        ),
    ]
    .map(|(account, amount_minor)| Entry {
        payment_id: &payment_id,
        account,
        amount_minor,
    });
    tokenizer.ledger.stage_entries(context, &entries)?;

    let mut random = [0; 16];
    fill_random(&mut random);
    let identity = get_identity()?;
    Ok(Receipt {
        nonce: hex::encode(generate_nonce()?),
        random: hex::encode(random),
        library_random: hex::encode(rand::random::<[u8; 16]>()),
        signature: hex::encode(tokenizer.signer.sign_message(token.as_bytes())?),
        public_key: hex::encode(tokenizer.signer.get_public_key()),
        fraud_score: tokenizer.model.score_payment(payment),
        worker_id: identity.worker_id,
        generation: identity.generation.to_string(),
        payment_id,
        token,
    })
}
