//! What a user can do about a failed connection to a gateway.

use std::error::Error;
use std::io;

use rustls::CertificateError;

pub(super) fn choose_remedy(error: &reqwest::Error) -> &'static str {
    if error.is_timeout() && !error.is_connect() {
        return "the request may still take effect, so check that the gateway runs and repeat it";
    }
    let mut causes = std::iter::successors(error.source(), |&cause| {
        // The source of an `io::Error` skips the error that it wraps.
        match cause.downcast_ref().and_then(io::Error::get_ref) {
            Some(wrapped) => Some(wrapped),
            None => cause.source(),
        }
    });
    causes
        .find_map(find_remedy)
        .unwrap_or("check that it is running")
}

fn find_remedy(cause: &(dyn Error + 'static)) -> Option<&'static str> {
    if cause.downcast_ref().is_some_and(hyper::Error::is_parse) {
        return Some("if it serves TLS, use an https URL");
    }
    Some(match cause.downcast_ref()? {
        rustls::Error::InvalidCertificate(CertificateError::Other(other))
            if matches!(
                other.0.downcast_ref(),
                Some(webpki::Error::CaUsedAsEndEntity)
            ) =>
        {
            "give the gateway a certificate with basicConstraints=CA:FALSE"
        }
        rustls::Error::InvalidCertificate(_) => {
            "check the URL's host name, and name a private authority with --ca-file"
        }
        rustls::Error::InvalidMessage(_) => "if it does not serve TLS, use an http URL",
        _ => return None,
    })
}
