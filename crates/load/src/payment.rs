//! Requests for the `tokenize` examples.

use serde::Serialize;

const CARD_COUNT: f64 = 1e7;
const MERCHANT_COUNT: f64 = 1e4;

#[derive(Clone, Debug, Serialize)]
pub struct Payment {
    pub pan: String,
    pub expiry: String,
    pub amount_minor: i64,
    pub currency: &'static str,
    pub merchant_id: String,
}

impl Payment {
    /// Returns a valid payment. A few cards and merchants are far more frequent than the rest.
    pub fn generate(random: &mut fastrand::Rng) -> Self {
        let mut card = fastrand::Rng::with_seed(draw_rank(random, CARD_COUNT));
        Self {
            pan: append_check_digit(format!("4{:014}", card.u64(..10_u64.pow(14)))),
            expiry: format!("{:02}/{}", card.u8(1..=12), card.u8(90..=99)),
            amount_minor: random.i64(1..=500_000),
            currency: ["EUR", "USD", "GBP", "JPY"][card.usize(..4)],
            merchant_id: format!("m_{}", draw_rank(random, MERCHANT_COUNT)),
        }
    }
}

/// Draws a rank below `count` with a probability of about 1/rank (Zipf's law).
#[expect(
    clippy::cast_possible_truncation,
    clippy::cast_sign_loss,
    reason = "the value is between 1 and count"
)]
pub(crate) fn draw_rank(random: &mut fastrand::Rng, count: f64) -> u64 {
    count.powf(random.f64()) as u64
}

/// Appends the Luhn check digit.
fn append_check_digit(digits: String) -> String {
    let sum: usize = (digits.bytes().rev().enumerate())
        .map(|(index, digit)| usize::from(digit - b'0') << (1 - index % 2))
        .map(|value| value / 10 + value % 10)
        .sum();
    format!("{digits}{}", (10 - sum % 10) % 10)
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;

    #[test]
    fn check_digit_matches_published_test_cards() {
        for pan in ["4111111111111111", "5555555555554444", "378282246310005"] {
            assert_eq!(append_check_digit(pan[..pan.len() - 1].to_owned()), pan);
        }
    }

    #[test]
    fn one_merchant_is_frequent_and_most_cards_are_rare() {
        let mut random = fastrand::Rng::with_seed(1);
        let payments: Vec<_> = (0..10_000)
            .map(|_| Payment::generate(&mut random))
            .collect();
        let top_merchant = payments
            .iter()
            .filter(|payment| payment.merchant_id == "m_1");
        assert!(top_merchant.count() > 500);
        let cards: HashSet<_> = payments.iter().map(|payment| &payment.pan).collect();
        assert!((5_000..8_000).contains(&cards.len()));
    }
}
