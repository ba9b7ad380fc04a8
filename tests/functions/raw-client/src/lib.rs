//! A minimal HTTP client of the Runtime API. It panics on any I/O error.

use std::env;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;

pub const RUNTIME: &str = "/2018-06-01/runtime";

pub struct Response {
    head: String,
    pub body: String,
}

impl Response {
    pub fn get_status(&self) -> &str {
        &self.head[9..12]
    }

    pub fn get_header(&self, name: &str) -> &str {
        let mut headers = self.head.lines().filter_map(|line| line.split_once(": "));
        headers
            .find(|header| header.0 == name)
            .map_or("", |header| header.1)
    }
}

pub struct Connection(pub BufReader<TcpStream>);

impl Connection {
    pub fn open() -> Self {
        let address = env::var("AWS_LAMBDA_RUNTIME_API").unwrap();
        Self(BufReader::new(TcpStream::connect(address).unwrap()))
    }

    pub fn get(&mut self, path: &str) -> Response {
        self.exchange(&format!("GET {path} HTTP/1.1\r\n\r\n"))
    }

    pub fn post(&mut self, path: &str, credential: &str, body: &str) -> Response {
        self.exchange(&format_post(path, credential, body))
    }

    pub fn exchange(&mut self, request: &str) -> Response {
        self.0.get_mut().write_all(request.as_bytes()).unwrap();
        let (head, body) = (String::new(), String::new());
        let mut response = Response { head, body };
        while !response.head.ends_with("\r\n\r\n") {
            assert_ne!(self.0.read_line(&mut response.head).unwrap(), 0);
        }
        let length = response.get_header("Content-Length").parse().unwrap_or(0);
        let mut body = self.0.by_ref().take(length);
        body.read_to_string(&mut response.body).unwrap();
        response
    }
}

pub fn format_post(path: &str, credential: &str, body: &str) -> String {
    format!(
        "POST {path} HTTP/1.1\r\nAuthorization: Bearer {credential}\r\n\
         Content-Length: {}\r\n\r\n{body}",
        body.len()
    )
}
