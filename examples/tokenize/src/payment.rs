//! The request and its validation. No message quotes a field's value.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use serde::Deserialize;

#[derive(Deserialize)]
pub struct Payment {
    pub pan: String,
    pub expiry: String,
    pub amount_minor: i64,
    pub currency: String,
    pub merchant_id: String,
}

impl Payment {
    pub fn validate(&self, now: SystemTime) -> Result<(), &'static str> {
        if !is_made_of(&self.pan, 12..=19, u8::is_ascii_digit) {
            return Err("pan must have 12 to 19 digits");
        }
        if !has_valid_check_digit(&self.pan) {
            return Err("pan has a wrong check digit");
        }
        if parse_expiry(&self.expiry).ok_or("expiry must have the form MM/YY")? <= now {
            return Err("expiry is in the past");
        }
        if self.amount_minor <= 0 {
            return Err("amount_minor must be positive");
        }
        if !is_made_of(&self.currency, 3..=3, u8::is_ascii_uppercase) {
            return Err("currency must have three uppercase letters");
        }
        if !is_made_of(&self.merchant_id, 1..=64, u8::is_ascii_graphic) {
            return Err("merchant_id must have 1 to 64 visible ASCII characters");
        }
        Ok(())
    }
}

fn is_made_of(
    text: &str,
    lengths: std::ops::RangeInclusive<usize>,
    is_allowed: fn(&u8) -> bool,
) -> bool {
    lengths.contains(&text.len()) && text.as_bytes().iter().all(is_allowed)
}

/// The Luhn check.
fn has_valid_check_digit(digits: &str) -> bool {
    let sum: usize = (digits.bytes().rev().enumerate())
        .map(|(index, digit)| usize::from(digit - b'0') << (index % 2))
        .map(|value| value / 10 + value % 10)
        .sum();
    sum.is_multiple_of(10)
}

/// Returns the end of the month `MM/YY` in UTC.
fn parse_expiry(expiry: &str) -> Option<SystemTime> {
    const DAYS_FROM_1970_TO_2000: u64 = 10_957;
    const DAYS_AT_MONTH_END: [u64; 12] = [31, 59, 90, 120, 151, 181, 212, 243, 273, 304, 334, 365];
    let parse_digits = |text: &str| {
        (text.parse::<u8>().ok()).filter(|_| is_made_of(text, 2..=2, u8::is_ascii_digit))
    };
    let (month, year) = expiry.split_once('/')?;
    let (month, year) = (parse_digits(month)?, u64::from(parse_digits(year)?));
    let day_of_year = DAYS_AT_MONTH_END.get(usize::from(month.checked_sub(1)?))?;
    // Every fourth year from 2000 to 2099 is a leap year.
    let leap_day_count = (year + u64::from(month >= 2)).div_ceil(4);
    let day_count = DAYS_FROM_1970_TO_2000 + 365 * year + leap_day_count + day_of_year;
    Some(UNIX_EPOCH + Duration::from_hours(24 * day_count))
}

#[cfg(test)]
pub mod tests {
    use super::*;

    pub fn create_payment() -> Payment {
        Payment {
            pan: "5555555555554444".into(),
            expiry: "02/28".into(),
            amount_minor: 1250,
            currency: "EUR".into(),
            merchant_id: "m_1".into(),
        }
    }

    #[test]
    fn card_is_valid_until_the_end_of_its_month() {
        let march_2028 = UNIX_EPOCH + Duration::from_secs(1_835_481_600);
        let payment = create_payment();
        assert_eq!(
            payment.validate(march_2028 - Duration::from_secs(1)),
            Ok(())
        );
        assert_eq!(payment.validate(march_2028), Err("expiry is in the past"));
    }

    #[test]
    fn malformed_expiry_is_rejected() {
        for expiry in [
            "", "00/30", "13/30", "1/30", "+1/30", "01/2030", "01-30", "é/30",
        ] {
            assert_eq!(parse_expiry(expiry), None, "{expiry}");
        }
    }

    #[test]
    fn check_digit_detects_every_wrong_digit() {
        for pan in ["5555555555554444", "378282246310005"] {
            for (index, digit) in
                (0..pan.len()).flat_map(|index| ('0'..='9').map(move |digit| (index, digit)))
            {
                let changed = format!("{}{digit}{}", &pan[..index], &pan[index + 1..]);
                assert_eq!(has_valid_check_digit(&changed), changed == pan);
            }
        }
    }
}
