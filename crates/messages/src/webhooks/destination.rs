//! An endpoint's URL, and the HTTP client that reaches only the addresses which the endpoint allows.
//!
//! An address in the URL is checked when the URL is parsed. Those of a name are checked in the client's resolver,
//! whose result is what the client connects to, so a DNS record that changes cannot evade the check.

use std::error::Error;
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use clonesafe_protocol::addresses::{AddressClass, classify_address};
use reqwest::dns::{Addrs, Name, Resolve, Resolving};
use reqwest::{Client, RequestBuilder, redirect};
use rustls::crypto::aws_lc_rs::default_provider;
use rustls::{ClientConfig, RootCertStore};
use tokio::net::lookup_host;
use tokio::sync::OnceCell;
use tokio::task::spawn_blocking;
use url::{Host, Url};

const MAX_URL_BYTES: usize = 2048;
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(15);
/// Below the 5 s after which Node and Apache close an idle connection.
const IDLE_TIMEOUT: Duration = Duration::from_secs(4);

/// By [`AddressPolicy`], so that no endpoint reuses a connection which another policy has allowed.
static CLIENTS: [OnceCell<Client>; 3] = [const { OnceCell::const_new() }; 3];

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub(super) enum LookupError {
    #[error("NameNotResolved")]
    NameNotResolved,
    #[error("AddressRefused")]
    AddressRefused,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum AddressPolicy {
    Public,
    PublicOrPrivate,
    /// Plaintext never crosses the internet.
    Private,
}

impl AddressPolicy {
    /// Returns the requirement that `address` violates.
    fn check_address(self, address: IpAddr) -> Result<(), &'static str> {
        match (classify_address(address), self) {
            (AddressClass::Forbidden, _) => {
                Err("url must not have a link-local, multicast, reserved or metadata address")
            }
            (AddressClass::Private | AddressClass::Loopback, Self::Public) => {
                Err("url has a private or loopback address, which needs --allow-private")
            }
            (AddressClass::Public, Self::Private) => {
                Err("url has a public address, which needs https")
            }
            _ => Ok(()),
        }
    }

    fn filter_addresses(
        self,
        addresses: impl Iterator<Item = SocketAddr>,
    ) -> Result<Vec<SocketAddr>, LookupError> {
        let allowed =
            Vec::from_iter(addresses.filter(|address| self.check_address(address.ip()).is_ok()));
        (!allowed.is_empty())
            .then_some(allowed)
            .ok_or(LookupError::AddressRefused)
    }

    /// It reads the system's certificate store.
    fn build_client(self) -> Result<Client, Box<dyn Error + Send + Sync>> {
        // The default verifier would log an error for each attempt to an endpoint with an invalid certificate.
        let mut roots = RootCertStore::empty();
        roots.add_parsable_certificates(rustls_native_certs::load_native_certs().certs);
        if roots.is_empty() && self != Self::Private {
            return Err("the system has no certificate authority; install ca-certificates or set SSL_CERT_FILE".into());
        }
        let tls_builder = ClientConfig::builder_with_provider(default_provider().into())
            .with_safe_default_protocol_versions()?;
        let builder = Client::builder()
            .tls_backend_preconfigured(
                tls_builder
                    .with_root_certificates(roots)
                    .with_no_client_auth(),
            )
            .dns_resolver(self)
            // A proxy would resolve the name, and a redirect could name any address.
            .no_proxy()
            .redirect(redirect::Policy::none())
            .pool_idle_timeout(IDLE_TIMEOUT)
            .user_agent("clonesafe");
        Ok(builder.build()?)
    }
}

impl Resolve for AddressPolicy {
    fn resolve(&self, name: Name) -> Resolving {
        let policy = *self;
        Box::pin(async move {
            let addresses = lookup_host((name.as_str(), 0)).await;
            let addresses = addresses.map_err(|_| LookupError::NameNotResolved)?;
            Ok(Box::new(policy.filter_addresses(addresses)?.into_iter()) as Addrs)
        })
    }
}

pub(super) struct Destination {
    pub url: Url,
    policy: AddressPolicy,
}

impl Destination {
    /// Returns the requirement that `text` violates. No error repeats the URL, which can contain a token.
    pub fn parse_url(text: &str, allow_private: bool) -> Result<Self, &'static str> {
        let url = Url::parse(text)
            .ok()
            .filter(|url| url.as_str().len() <= MAX_URL_BYTES);
        let url = url.ok_or(
            "url must be an absolute URL of at most 2048 bytes, such as https://shop.example/hooks",
        )?;
        let policy = match (url.scheme(), allow_private) {
            ("https", false) => AddressPolicy::Public,
            ("https", true) => AddressPolicy::PublicOrPrivate,
            ("http", true) => AddressPolicy::Private,
            _ => return Err("url must begin with https://, or with http:// for --allow-private"),
        };
        if !url.username().is_empty() || url.password().is_some() {
            return Err(
                "url must have no user name or password; the signature authenticates a webhook",
            );
        }
        match url.host() {
            Some(Host::Ipv4(address)) => policy.check_address(address.into())?,
            Some(Host::Ipv6(address)) => policy.check_address(address.into())?,
            Some(Host::Domain(_)) | None => {}
        }
        Ok(Self { url, policy })
    }

    /// Returns `None` if this gateway cannot create a client.
    pub async fn build_request(self) -> Option<RequestBuilder> {
        let policy = self.policy;
        let client = CLIENTS[policy as usize].get_or_try_init(async || {
            let result = spawn_blocking(move || policy.build_client())
                .await
                .map_err(drop)?;
            result.map_err(
                |error| tracing::warn!(%error, "cannot create the HTTP client for webhooks"),
            )
        });
        Some(client.await.ok()?.post(self.url).timeout(RESPONSE_TIMEOUT))
    }
}

/// These tests open no socket and resolve no name.
#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn url_is_checked_after_its_normalization() {
        for (text, allow_private, expected_error) in [
            (" HTTPS://Shop.example/hooks?a=1\r\n", false, None),
            ("https://10.0.0.1", true, None),
            ("http://[::1]:8080", true, None),
            ("shop.example/hooks", false, Some("absolute URL")),
            (
                &format!("https://a.example/{}", "a".repeat(2048)),
                false,
                Some("2048"),
            ),
            ("http://shop.example", false, Some("https://")),
            ("file:///hooks", true, Some("https://")),
            (
                "https://user:password@shop.example",
                false,
                Some("password"),
            ),
            ("http://9.255.255.255", true, Some("needs https")),
            ("https://10.0.0.1", false, Some("--allow-private")),
            ("https://0x7f.1", false, Some("--allow-private")),
            ("https://2130706433.", false, Some("--allow-private")),
            ("https://[::ffff:127.0.0.1]", false, Some("--allow-private")),
            ("https://169.254.0.1", true, Some("link-local")),
            ("http://[fe80::1]", true, Some("link-local")),
        ] {
            match (
                Destination::parse_url(text, allow_private).err(),
                expected_error,
            ) {
                (Some(error), Some(expected)) => {
                    assert!(error.contains(expected), "{text}: {error}")
                }
                (error, expected) => assert_eq!(error, expected, "{text}"),
            }
        }
    }

    #[test]
    fn lookup_results_are_limited_to_the_policy() {
        let addresses @ [public, private, loopback, link_local] =
            ["9.255.255.255:0", "10.0.0.1:0", "[::1]:0", "169.254.0.1:0"]
                .map(|text| text.parse().unwrap());
        for (policy, expected_addresses) in [
            (AddressPolicy::Public, vec![public]),
            (
                AddressPolicy::PublicOrPrivate,
                vec![public, private, loopback],
            ),
            (AddressPolicy::Private, vec![private, loopback]),
        ] {
            assert_eq!(
                policy.filter_addresses(addresses.into_iter()),
                Ok(expected_addresses)
            );
            assert_eq!(
                policy.filter_addresses([link_local].into_iter()),
                Err(LookupError::AddressRefused)
            );
        }
    }
}
