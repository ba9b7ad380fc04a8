//! `tokenize`, which also passes each payment to the function `receiver` in `CALL_COUNT` staged calls.
//! `bench/scenarios/messages.py` writes its manifests.

use std::time::Duration;

use clonesafe_sdk::{Error, Function, MessageOptions, Outbox};
use tokenize::{Payment, initialize_tokenizer, read_setting, tokenize_payment};

fn main() -> Result<(), Error> {
    let call_count = read_setting("CALL_COUNT", 0)?;
    let delay = Duration::from_secs(read_setting("DELAY_S", 0)?.try_into()?);
    let function = Function::init(|| Ok((Outbox::connect(1)?, initialize_tokenizer()?)))?;
    function.run(|(outbox, tokenizer), payment: Payment, context| {
        for index in 0..call_count {
            let payload = serde_json::json!({
                "pan": payment.pan,
                "expiry": payment.expiry,
                "amount_minor": payment.amount_minor,
                "currency": payment.currency,
                "merchant_id": payment.merchant_id,
            });
            let request_id = format!("{}/{index}", context.request_id);
            let options = MessageOptions::new().request_id(request_id).delay(delay);
            outbox.stage_call(context, "receiver", &payload, options)?;
        }
        tokenize_payment(tokenizer, &payment, context)
    })
}
