//! The fields of a Bind message after its two names.

use bytes::{Buf, Bytes};

pub(crate) const TEXT_FORMAT: [u8; 2] = [0, 0];

pub(crate) struct Binding<'a> {
    /// The parameters' formats and values.
    parameters: &'a [u8],
    /// `None` stands for NULL.
    pub(crate) values: Vec<Option<&'a [u8]>>,
    pub(crate) result_formats: &'a [[u8; 2]],
}

impl<'a> Binding<'a> {
    /// Returns `None` for a malformed message, which the server refuses.
    pub(crate) fn parse(binding: &'a [u8]) -> Option<Self> {
        let mut rest = binding;
        let format_count = usize::from(rest.try_get_u16().ok()?);
        rest = rest.get(2 * format_count..)?;
        let mut values = Vec::new();
        for _ in 0..rest.try_get_u16().ok()? {
            values.push(match usize::try_from(rest.try_get_i32().ok()?) {
                Ok(length) => Some(rest.split_off(..length)?),
                Err(_) => None,
            });
        }
        let parameters = &binding[..binding.len() - rest.len()];
        let format_count = usize::from(rest.try_get_u16().ok()?);
        (rest.len() == 2 * format_count).then_some(Self {
            parameters,
            values,
            result_formats: rest.as_chunks().0,
        })
    }

    /// Returns the binding with other result `formats`. A single one applies to all columns.
    pub(crate) fn encode_with_formats(&self, formats: &[[u8; 2]]) -> Bytes {
        let count = u16::try_from(formats.len())
            .unwrap_or(u16::MAX)
            .to_be_bytes();
        [self.parameters, &count, formats.as_flattened()]
            .concat()
            .into()
    }
}

/// Returns the binding of one parameter, whose value and results have the text format.
pub(crate) fn encode_text_parameter(value: &[u8]) -> Bytes {
    let length = u32::try_from(value.len()).unwrap_or(u32::MAX);
    [&[0, 0, 0, 1], &length.to_be_bytes(), value, &[0, 0]]
        .concat()
        .into()
}
