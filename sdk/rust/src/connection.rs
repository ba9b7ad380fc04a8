//! A blocking HTTP/1.1 connection to the host. A call is one write and usually one read.

use std::io::{self, Read, Write};
use std::net::TcpStream;
use std::ops::Range;

use crate::identity::has_test_page;
use crate::{SdkError, testing};

/// Holds a typical response, and keeps the pages that a new worker touches few.
const INITIAL_BUFFER_BYTES: usize = 2048;
const MAX_HEAD_BYTES: usize = 64 * 1024;
const MAX_BODY_BYTES: usize = 8 * 1024 * 1024;
const MAX_HEADER_COUNT: usize = 32;

pub(crate) struct Request<'a> {
    method: &'static str,
    path: &'a str,
    header: Option<(&'static str, &'a str)>,
    body: &'a [u8],
}

impl<'a> Request<'a> {
    pub(crate) fn create_get(path: &'a str) -> Self {
        Self {
            method: "GET",
            path,
            header: None,
            body: &[],
        }
    }

    pub(crate) fn create_post(path: &'a str, body: &'a [u8]) -> Self {
        Self {
            method: "POST",
            path,
            header: None,
            body,
        }
    }

    pub(crate) fn with_header(mut self, name: &'static str, value: &'a str) -> Self {
        self.header = Some((name, value));
        self
    }

    fn encode_message(&self) -> io::Result<Vec<u8>> {
        let mut bytes = Vec::with_capacity(512 + self.body.len());
        write!(bytes, "{} {} HTTP/1.1\r\n", self.method, self.path)?;
        if let Some((name, value)) = self.header {
            write!(bytes, "{name}: {value}\r\n")?;
        }
        let length = self.body.len();
        write!(bytes, "Host: localhost\r\nContent-Length: {length}\r\n\r\n")?;
        bytes.extend_from_slice(self.body);
        Ok(bytes)
    }
}

pub(crate) struct Response {
    pub(crate) status: u16,
    bytes: Vec<u8>,
    /// The name and the value of each header, as ranges of `bytes`.
    headers: Vec<[Range<usize>; 2]>,
    body_offset: usize,
}

impl Response {
    pub(crate) fn read_from(stream: &mut impl Read) -> Result<Self, SdkError> {
        let mut bytes = vec![0; INITIAL_BUFFER_BYTES];
        let mut length = 0;
        let mut response = loop {
            match stream.read(&mut bytes[length..]) {
                Ok(0) => return Err(io::Error::from(io::ErrorKind::UnexpectedEof).into()),
                Ok(byte_count) => length += byte_count,
                Err(error) if error.kind() == io::ErrorKind::Interrupted => continue,
                Err(error) => return Err(error.into()),
            }
            if let Some(response) = Self::parse_head(&bytes[..length])? {
                break response;
            }
            if length >= MAX_HEAD_BYTES {
                return Err(SdkError::InvalidResponse("header section"));
            }
            bytes.resize(bytes.len().max(2 * length), 0);
        };
        response.bytes = bytes;
        let total_length = response.body_offset + response.get_body_length()?;
        response.bytes.resize(total_length, 0);
        stream.read_exact(&mut response.bytes[length.min(total_length)..])?;
        Ok(response)
    }

    /// Returns a response whose `bytes` the caller supplies, or `None` if the head is incomplete.
    fn parse_head(bytes: &[u8]) -> Result<Option<Self>, SdkError> {
        let mut headers = [httparse::EMPTY_HEADER; MAX_HEADER_COUNT];
        let mut head = httparse::Response::new(&mut headers);
        let Ok(progress) = head.parse(bytes) else {
            return Err(SdkError::InvalidResponse("header section"));
        };
        let httparse::Status::Complete(body_offset) = progress else {
            return Ok(None);
        };
        let find_range = |part: &[u8]| {
            let offset = part.as_ptr().addr().saturating_sub(bytes.as_ptr().addr());
            offset..offset + part.len()
        };
        Ok(Some(Self {
            status: head.code.unwrap_or_default(),
            bytes: Vec::new(),
            headers: (head.headers.iter())
                .map(|header| [header.name.as_bytes(), header.value].map(find_range))
                .collect(),
            body_offset,
        }))
    }

    fn get_body_length(&self) -> Result<usize, SdkError> {
        if self.status == 204 {
            return Ok(0);
        }
        (self.require_header("Content-Length")?.parse().ok())
            .filter(|length| *length <= MAX_BODY_BYTES)
            .ok_or(SdkError::InvalidResponse("Content-Length"))
    }

    pub(crate) fn find_header(&self, name: &str) -> Option<&str> {
        let [_, value] = self.headers.iter().find(|[name_range, _]| {
            self.bytes[name_range.clone()].eq_ignore_ascii_case(name.as_bytes())
        })?;
        str::from_utf8(self.bytes.get(value.clone())?).ok()
    }

    pub(crate) fn require_header(&self, name: &'static str) -> Result<&str, SdkError> {
        self.find_header(name)
            .ok_or(SdkError::InvalidResponse(name))
    }

    pub(crate) fn get_body(&self) -> &[u8] {
        &self.bytes[self.body_offset..]
    }
}

/// Connects at the first call, and again after an error or `Connection: close`.
#[derive(Default)]
pub(crate) struct Connection {
    stream: Option<TcpStream>,
}

impl Connection {
    /// Sends `request` once. A status outside 2xx is [`SdkError::Refused`].
    pub(crate) fn send_request(&mut self, request: &Request<'_>) -> Result<Response, SdkError> {
        if has_test_page() {
            return testing::answer_call(request.path, request.body);
        }
        let mut stream = self.write_request(request)?;
        let response = Response::read_from(&mut stream)?;
        if response.find_header("Connection") != Some("close") {
            self.stream = Some(stream);
        }
        match response.status {
            200..300 => Ok(response),
            status => Err(SdkError::Refused {
                status,
                message: String::from_utf8_lossy(response.get_body()).into_owned(),
            }),
        }
    }

    pub(crate) fn send_notification(&mut self, request: &Request<'_>) -> Result<(), SdkError> {
        self.stream = Some(self.write_request(request)?);
        Ok(())
    }

    fn write_request(&mut self, request: &Request<'_>) -> io::Result<TcpStream> {
        let mut stream = self.stream.take().map_or_else(connect_to_host, Ok)?;
        stream.write_all(&request.encode_message()?)?;
        Ok(stream)
    }
}

fn connect_to_host() -> io::Result<TcpStream> {
    let address = std::env::var("AWS_LAMBDA_RUNTIME_API")
        .map_err(|_| io::Error::other("AWS_LAMBDA_RUNTIME_API is not set"))?;
    let stream = TcpStream::connect(address)?;
    stream.set_nodelay(true)?;
    Ok(stream)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns its bytes in reads of random length.
    struct FragmentedStream<'a>(&'a [u8], fastrand::Rng);

    impl Read for FragmentedStream<'_> {
        fn read(&mut self, output: &mut [u8]) -> io::Result<usize> {
            let length = output.len().min(self.1.usize(1..3000));
            self.0.read(&mut output[..length])
        }
    }

    #[test]
    fn any_fragmentation_gives_the_same_response_and_any_truncation_fails() {
        let mut random = fastrand::Rng::with_seed(1);
        for _ in 0..500 {
            let value = "v".repeat(random.usize(..5000));
            let body = "b\r\n".repeat(random.usize(..3000));
            let length = body.len();
            let text = format!(
                "HTTP/1.1 200 OK\r\nx-long: {value}\r\ncontent-length: {length}\r\n\r\n{body}"
            );
            let mut stream = FragmentedStream(text.as_bytes(), random.fork());
            let response = Response::read_from(&mut stream).expect("a complete response");
            assert_eq!(response.find_header("X-Long"), Some(&*value));
            assert_eq!(response.get_body(), body.as_bytes());

            let mut prefix = &text.as_bytes()[..random.usize(..text.len())];
            assert!(Response::read_from(&mut prefix).is_err());
        }
    }

    #[test]
    fn body_without_a_bounded_length_is_refused() {
        for header in ["Transfer-Encoding: chunked", "Content-Length: 99999999999"] {
            let text = format!("HTTP/1.1 200 OK\r\n{header}\r\n\r\n");
            let result = Response::read_from(&mut text.as_bytes());
            assert!(matches!(
                result,
                Err(SdkError::InvalidResponse("Content-Length"))
            ));
        }
    }
}
