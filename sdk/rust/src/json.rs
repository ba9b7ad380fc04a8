//! The JSON encoding of responses and ledger entries.

use serde::ser::{self, Error, Serialize, Serializer};

/// Encodes `value`. An infinite or NaN float is an error, where `serde_json` would write `null`.
pub(crate) fn encode_json(value: &(impl Serialize + ?Sized)) -> serde_json::Result<Vec<u8>> {
    serde_json::to_vec(&FiniteFloats(value))
}

/// Wraps a value, a serializer or one of its compounds, so that every nested float is checked.
struct FiniteFloats<T>(T);

impl<T: Serialize + ?Sized> Serialize for FiniteFloats<&T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.0.serialize(FiniteFloats(serializer))
    }
}

fn check_float<E: Error>(is_finite: bool) -> Result<(), E> {
    let message = "a float that is infinite or NaN cannot be encoded as JSON";
    is_finite.then_some(()).ok_or_else(|| E::custom(message))
}

type Name = &'static str;

macro_rules! forward_leaves {
    ($($method:ident($($parameter:ident: $type:ty),*);)*) => {$(
        fn $method(self, $($parameter: $type),*) -> Result<S::Ok, S::Error> {
            self.0.$method($($parameter),*)
        }
    )*};
}

macro_rules! forward_wrappers {
    ($($method:ident($($parameter:ident: $type:ty),*);)*) => {$(
        fn $method<T: Serialize + ?Sized>(
            self,
            $($parameter: $type,)*
            value: &T,
        ) -> Result<S::Ok, S::Error> {
            self.0.$method($($parameter,)* &FiniteFloats(value))
        }
    )*};
}

macro_rules! forward_compounds {
    ($($method:ident($($parameter:ident: $type:ty),*) -> $compound:ident;)*) => {$(
        type $compound = FiniteFloats<S::$compound>;

        fn $method(self, $($parameter: $type),*) -> Result<Self::$compound, S::Error> {
            self.0.$method($($parameter),*).map(FiniteFloats)
        }
    )*};
}

impl<S: Serializer> Serializer for FiniteFloats<S> {
    type Ok = S::Ok;
    type Error = S::Error;

    fn serialize_f32(self, value: f32) -> Result<S::Ok, S::Error> {
        check_float(value.is_finite())?;
        self.0.serialize_f32(value)
    }

    fn serialize_f64(self, value: f64) -> Result<S::Ok, S::Error> {
        check_float(value.is_finite())?;
        self.0.serialize_f64(value)
    }

    forward_leaves! {
        serialize_bool(value: bool);
        serialize_i8(value: i8);
        serialize_i16(value: i16);
        serialize_i32(value: i32);
        serialize_i64(value: i64);
        serialize_i128(value: i128);
        serialize_u8(value: u8);
        serialize_u16(value: u16);
        serialize_u32(value: u32);
        serialize_u64(value: u64);
        serialize_u128(value: u128);
        serialize_char(value: char);
        serialize_str(value: &str);
        serialize_bytes(value: &[u8]);
        serialize_none();
        serialize_unit();
        serialize_unit_struct(name: Name);
        serialize_unit_variant(name: Name, index: u32, variant: Name);
    }

    forward_wrappers! {
        serialize_some();
        serialize_newtype_struct(name: Name);
        serialize_newtype_variant(name: Name, index: u32, variant: Name);
    }

    forward_compounds! {
        serialize_seq(length: Option<usize>) -> SerializeSeq;
        serialize_tuple(length: usize) -> SerializeTuple;
        serialize_tuple_struct(name: Name, length: usize) -> SerializeTupleStruct;
        serialize_tuple_variant(name: Name, index: u32, variant: Name, length: usize)
            -> SerializeTupleVariant;
        serialize_map(length: Option<usize>) -> SerializeMap;
        serialize_struct(name: Name, length: usize) -> SerializeStruct;
        serialize_struct_variant(name: Name, index: u32, variant: Name, length: usize)
            -> SerializeStructVariant;
    }
}

macro_rules! implement_compounds {
    ($($compound:ident: $($method:ident($($key:ident)?)),+;)*) => {$(
        impl<S: ser::$compound> ser::$compound for FiniteFloats<S> {
            type Ok = S::Ok;
            type Error = S::Error;

            $(fn $method<T: Serialize + ?Sized>(
                &mut self,
                $($key: Name,)?
                value: &T,
            ) -> Result<(), S::Error> {
                self.0.$method($($key,)? &FiniteFloats(value))
            })+

            fn end(self) -> Result<S::Ok, S::Error> {
                self.0.end()
            }
        }
    )*};
}

implement_compounds! {
    SerializeSeq: serialize_element();
    SerializeTuple: serialize_element();
    SerializeTupleStruct: serialize_field();
    SerializeTupleVariant: serialize_field();
    SerializeMap: serialize_key(), serialize_value();
    SerializeStruct: serialize_field(key);
    SerializeStructVariant: serialize_field(key);
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use serde::Serialize;

    use super::*;

    #[derive(Serialize)]
    struct Rate(f64);

    #[derive(Serialize)]
    struct Pair(u128, f64);

    #[derive(Serialize)]
    struct Fee {
        rate: Option<Rate>,
        note: Option<String>,
    }

    #[derive(Serialize)]
    enum Entry {
        Single(f32),
        List(Vec<f64>),
        Tuple(bool, (char, f64)),
        Pair(Pair),
        Map(BTreeMap<u8, f64>),
        Fields { fee: Fee },
    }

    fn build_entries(value: f32) -> [Entry; 6] {
        let rate = f64::from(value);
        let fee = Fee {
            rate: Some(Rate(rate)),
            note: None,
        };
        [
            Entry::Single(value),
            Entry::List(vec![1.0, rate]),
            Entry::Tuple(true, ('a', rate)),
            Entry::Pair(Pair(u128::MAX, rate)),
            Entry::Map([(1, rate)].into()),
            Entry::Fields { fee },
        ]
    }

    #[test]
    fn float_without_a_json_form_is_refused_at_any_depth() {
        for value in [f32::NAN, f32::INFINITY, f32::NEG_INFINITY] {
            for (index, entry) in build_entries(value).iter().enumerate() {
                let result = encode_json(entry);
                assert!(result.is_err(), "{value} was encoded in entry {index}");
            }
        }
    }

    #[test]
    fn finite_value_is_encoded_as_by_serde_json() {
        let entries = build_entries(0.1);
        assert_eq!(
            encode_json(&entries).ok(),
            serde_json::to_vec(&entries).ok()
        );
    }
}
