//! An incremental parser for the HTTP/1.1 requests of one connection.

use bytes::{Buf, Bytes, BytesMut};
use clonesafe_protocol::limits::MAX_RESPONSE_BYTES;
use httparse::{EMPTY_HEADER, Status};

/// The limit for a request's head, a chunk's size line, and the trailers.
pub const MAX_HEAD_BYTES: usize = 16 * 1024;
const MAX_HEADER_COUNT: usize = 64;
/// AWS's runtimes put a whole error with its stack trace into these fields, which nothing reads.
const DISCARDED_FIELDS: [&str; 2] = [
    "\nLambda-Runtime-Function-XRay-Error-Cause:",
    "\nLambda-Runtime-Function-Error-Body:",
];

/// `lambda_runtime` writes its error trailer as a chunk of the body, which starts with this.
const ERROR_CHUNK_PREFIX: &[u8] = b"Lambda-Runtime-Function-Error-Type: ";

#[derive(Debug, Default, PartialEq, Eq)]
pub struct Request {
    pub method: String,
    pub path: String,
    pub authorization: Option<String>,
    pub reseed_thread_id: Option<u32>,
    /// The runtime has found work that the last handler left running.
    pub has_background_work: bool,
    pub body: Bytes,
    /// The body exceeds `MAX_RESPONSE_BYTES` and was not read.
    pub is_oversized: bool,
    /// A streamed response ended with Lambda's error trailer.
    pub has_error_trailer: bool,
    /// The connection cannot carry another request.
    pub is_last: bool,
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum ParseError {
    #[error("the request is not valid HTTP/1.1: {0}")]
    Syntax(#[from] httparse::Error),
    #[error("the headers exceed {MAX_HEAD_BYTES} bytes")]
    HeadTooLarge,
    #[error("the value of the header {0} is invalid")]
    Header(&'static str),
    #[error("the chunked body is malformed")]
    Chunk,
}

/// The part of the request that the parser expects next.
#[derive(Clone, Copy, Default)]
enum Expected {
    #[default]
    Head,
    Body(usize),
    ChunkSize,
    Chunk(usize),
    Trailers,
}

#[derive(Default)]
pub struct RequestParser {
    expected: Expected,
    request: Request,
    chunks: BytesMut,
    expects_continue: bool,
    is_streaming: bool,
}

impl RequestParser {
    /// Consumes `input` up to the end of the next request, or returns `None` if it needs more.
    pub fn parse_request(&mut self, input: &mut BytesMut) -> Result<Option<Request>, ParseError> {
        loop {
            let window = &input[..input.len().min(MAX_HEAD_BYTES)];
            let consumed = match self.expected {
                Expected::Body(length) if length > MAX_RESPONSE_BYTES => {
                    self.request.is_oversized = true;
                    self.request.is_last = true;
                    return Ok(Some(std::mem::take(self).request));
                }
                Expected::Body(length) if input.len() < length => return Ok(None),
                Expected::Body(length) => {
                    self.request.body = match length {
                        0 => std::mem::take(&mut self.chunks).freeze(),
                        _ => input.split_to(length).freeze(),
                    };
                    return Ok(Some(std::mem::take(self).request));
                }
                Expected::Chunk(length) => match input.get(length..length + 2) {
                    None => return Ok(None),
                    Some(b"\r\n") => {
                        self.request.has_error_trailer |=
                            self.is_streaming && input[..length].starts_with(ERROR_CHUNK_PREFIX);
                        self.chunks.extend_from_slice(&input[..length]);
                        self.expected = Expected::ChunkSize;
                        Some(length + 2)
                    }
                    Some(_) => return Err(ParseError::Chunk),
                },
                _ if window.is_empty() => None,
                Expected::Head => self.parse_head(window)?,
                Expected::ChunkSize => self.parse_chunk_size(window)?,
                Expected::Trailers => self.parse_trailers(window)?,
            };
            match consumed {
                Some(byte_count) => input.advance(byte_count),
                None if input.len() < MAX_HEAD_BYTES => return Ok(None),
                None if discard_field_value(input) => {}
                None => return Err(ParseError::HeadTooLarge),
            }
        }
    }

    /// Returns `true` once for a request whose client waits for `100 Continue`.
    pub fn take_continue_request(&mut self) -> bool {
        std::mem::take(&mut self.expects_continue)
    }

    pub fn count_buffered_bytes(&self) -> usize {
        self.chunks.len()
    }

    fn parse_head(&mut self, input: &[u8]) -> Result<Option<usize>, ParseError> {
        let mut headers = [EMPTY_HEADER; MAX_HEADER_COUNT];
        let mut head = httparse::Request::new(&mut headers);
        let Status::Complete(byte_count) = head.parse(input)? else {
            return Ok(None);
        };
        let request = &mut self.request;
        request.method = head.method.unwrap_or_default().to_owned();
        request.path = head.path.unwrap_or_default().to_owned();
        request.is_last = head.version == Some(0);
        let (mut length, mut is_chunked) = (0, false);
        for header in head.headers.iter() {
            let is_named = |name: &str| header.name.eq_ignore_ascii_case(name);
            let value = str::from_utf8(header.value).unwrap_or_default();
            if is_named("Content-Length") {
                length = value
                    .parse()
                    .or(Err(ParseError::Header("Content-Length")))?;
            } else if is_named("Transfer-Encoding") {
                is_chunked = value.eq_ignore_ascii_case("chunked");
                if !is_chunked {
                    return Err(ParseError::Header("Transfer-Encoding"));
                }
            } else if is_named("Connection") {
                request.is_last |= value.eq_ignore_ascii_case("close");
            } else if is_named("Expect") {
                self.expects_continue = true;
            } else if is_named("Lambda-Runtime-Function-Response-Mode") {
                self.is_streaming = value.eq_ignore_ascii_case("streaming");
            } else if is_named("Authorization") {
                request.authorization = Some(value.to_owned());
            } else if is_named("Clonesafe-Reseed-Thread") {
                let error = ParseError::Header("Clonesafe-Reseed-Thread");
                request.reseed_thread_id = Some(value.parse().or(Err(error))?);
            } else if is_named("Clonesafe-Background-Work") {
                request.has_background_work =
                    value == "running" && !clonesafe_faults::is_injected("ignore_background_work");
            }
        }
        self.expected = match is_chunked {
            true => Expected::ChunkSize,
            false => Expected::Body(length),
        };
        Ok(Some(byte_count))
    }

    fn parse_chunk_size(&mut self, input: &[u8]) -> Result<Option<usize>, ParseError> {
        let status = httparse::parse_chunk_size(input).or(Err(ParseError::Chunk))?;
        let Status::Complete((byte_count, length)) = status else {
            return Ok(None);
        };
        self.expected = match usize::try_from(length).unwrap_or(usize::MAX) {
            0 => Expected::Trailers,
            length if length > MAX_RESPONSE_BYTES - self.chunks.len() => Expected::Body(usize::MAX),
            length => Expected::Chunk(length),
        };
        Ok(Some(byte_count))
    }

    fn parse_trailers(&mut self, input: &[u8]) -> Result<Option<usize>, ParseError> {
        let mut trailers = [EMPTY_HEADER; MAX_HEADER_COUNT];
        let status = httparse::parse_headers(input, &mut trailers)?;
        let Status::Complete((byte_count, trailers)) = status else {
            return Ok(None);
        };
        let error_name = "Lambda-Runtime-Function-Error-Type";
        self.request.has_error_trailer |= trailers
            .iter()
            .any(|trailer| trailer.name.eq_ignore_ascii_case(error_name));
        self.expected = Expected::Body(0);
        Ok(Some(byte_count))
    }
}

/// Removes what has arrived of a value of [`DISCARDED_FIELDS`], and returns whether there was any.
fn discard_field_value(input: &mut BytesMut) -> bool {
    let find_value = |name: &str| {
        let mut windows = input[..MAX_HEAD_BYTES].windows(name.len());
        let start = windows.position(|window| window.eq_ignore_ascii_case(name.as_bytes()))?;
        let start = start + name.len();
        let value = input[start..]
            .iter()
            .take_while(|byte| !b"\r\n".contains(byte));
        Some(start..start + value.count()).filter(|range| !range.is_empty())
    };
    let Some(range) = DISCARDED_FIELDS.into_iter().find_map(find_value) else {
        return false;
    };
    input.copy_within(..range.start, range.len());
    input.advance(range.len());
    true
}

#[cfg(test)]
mod tests {
    use clonesafe_test_support::create_proptest_config;
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    const CHUNKED_HEAD: &str = "POST /p HTTP/1.1\r\ntransfer-encoding: Chunked\r\n\r\n";

    fn parse_stream(stream: &[u8], read_size: usize) -> Result<Vec<Request>, ParseError> {
        let (mut parser, mut input) = (RequestParser::default(), BytesMut::new());
        let mut requests = Vec::new();
        for read in stream.chunks(read_size) {
            input.extend_from_slice(read);
            while let Some(request) = parser.parse_request(&mut input)? {
                let is_last = request.is_last;
                requests.push(request);
                if is_last {
                    return Ok(requests);
                }
            }
        }
        Ok(requests)
    }

    fn encode_request(body: &[u8], chunk_size: Option<usize>) -> Vec<u8> {
        let Some(chunk_size) = chunk_size else {
            let head = format!("POST /p HTTP/1.1\r\nContent-Length: {}\r\n\r\n", body.len());
            return [head.as_bytes(), body].concat();
        };
        let mut stream = CHUNKED_HEAD.as_bytes().to_vec();
        for chunk in body.chunks(chunk_size) {
            stream.extend([format!("{:x}\r\n", chunk.len()).as_bytes(), chunk, b"\r\n"].concat());
        }
        [&stream[..], b"0\r\n\r\n"].concat()
    }

    proptest! {
        #![proptest_config(create_proptest_config(256))]

        #[test]
        fn bodies_survive_any_framing_and_read_size(
            bodies in vec((vec(any::<u8>(), 0..200), prop::option::of(1..64usize)), 1..5),
            read_size in 1..300usize,
        ) {
            let stream = bodies.iter().flat_map(|(body, size)| encode_request(body, *size));
            let requests = parse_stream(&stream.collect::<Vec<_>>(), read_size).unwrap();
            let actual: Vec<_> = requests.iter().map(|request| &request.body[..]).collect();
            let expected: Vec<_> = bodies.iter().map(|(body, _)| &body[..]).collect();
            assert_eq!(actual, expected);
        }

        #[test]
        fn corrupt_input_parses_the_same_for_any_read_size(
            chunk_size in prop::option::of(1..16usize),
            mutations in vec(any::<(prop::sample::Index, u8)>(), 1..4),
        ) {
            let mut stream = encode_request(b"0123456789 0123456789", chunk_size).repeat(2);
            for (index, byte) in mutations {
                *index.get_mut(&mut stream) = byte;
            }
            assert_eq!(parse_stream(&stream, 1).ok(), parse_stream(&stream, stream.len()).ok());
        }
    }

    #[test]
    fn body_limit_is_exact_for_both_framings() {
        for chunk_size in [None, Some(1 << 20)] {
            for length in [MAX_RESPONSE_BYTES, MAX_RESPONSE_BYTES + 1] {
                let stream = encode_request(&vec![b'x'; length], chunk_size);
                let request = parse_stream(&stream, 1 << 16).unwrap().remove(0);
                assert_eq!(request.is_oversized, length > MAX_RESPONSE_BYTES);
                assert_eq!(request.body.len() == length, !request.is_oversized);
            }
        }
    }

    #[test]
    fn long_error_details_of_an_aws_runtime_are_skipped() {
        let details = "x".repeat(1 << 20);
        let stream = format!(
            "POST /error HTTP/1.1\r\nlambda-runtime-function-xray-error-cause: {details}\r\n\
             Content-Length: 2\r\n\r\n{{}}{CHUNKED_HEAD}0\r\nLambda-Runtime-Function-Error-Type: E\r\n\
             Lambda-Runtime-Function-Error-Body: {details}\r\n\r\n"
        );
        for read_size in [1000, 1 << 16, stream.len()] {
            let requests = parse_stream(stream.as_bytes(), read_size).unwrap();
            assert_eq!(requests[0].body, "{}");
            assert!(requests[1].has_error_trailer, "the error trailer was lost");
        }
    }

    #[test]
    fn endless_head_is_refused() {
        let stream = format!("GET / HTTP/1.1\r\nName: {}", "x".repeat(MAX_HEAD_BYTES));
        let result = parse_stream(stream.as_bytes(), 1000);
        assert_eq!(result, Err(ParseError::HeadTooLarge));
    }

    #[test]
    fn error_trailer_is_reported() {
        let body = "2\r\nab\r\n0\r\nLambda-Runtime-Function-Error-Type: Failed\r\n\r\n";
        let requests = parse_stream([CHUNKED_HEAD, body].concat().as_bytes(), 7).unwrap();
        assert!(requests[0].has_error_trailer);
    }
}
