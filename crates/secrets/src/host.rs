//! The names and addresses that may go in a certificate.

use std::collections::BTreeSet;
use std::net::IpAddr;

use x509_cert::Certificate;
use x509_cert::der::Decode;
use x509_cert::ext::pkix::SubjectAltName;
use x509_cert::ext::pkix::name::GeneralName;

use crate::Error;

/// Every gateway answers to these, whatever names it was given.
pub(crate) const THIS_MACHINE: [&str; 3] = ["localhost", "127.0.0.1", "::1"];

/// Accepts an IP address, or a DNS name whose first label may be `*`. Anything else would spoil the
/// authority's name constraints: clients refuse a malformed one, and an empty one permits every site.
pub fn check_host(host: &str) -> Result<(), Error> {
    let is_valid = host.parse::<IpAddr>().is_ok() || is_dns_name(host);
    if is_valid { Ok(()) } else { Err(Error::BadHost(host.into())) }
}

/// The names and addresses for which the gateways' certificates in `pem` were issued. It leaves out any
/// invalid one that an earlier release let in.
pub fn hosts_in(pem: &str) -> BTreeSet<String> {
    hosts_of(certificates_in(pem))
}

/// Every certificate in `pem`, in DER.
pub(crate) fn certificates_in(pem: &str) -> Vec<Vec<u8>> {
    pem.split_inclusive("-----END CERTIFICATE-----").flat_map(link::certificate_in).collect()
}

pub(crate) fn hosts_of(certificates: Vec<Vec<u8>>) -> BTreeSet<String> {
    let names = certificates.into_iter().filter_map(|der| {
        let certificate = Certificate::from_der(&der).ok()?.tbs_certificate;
        Some(certificate.get::<SubjectAltName>().ok()??.1.0)
    });
    let hosts = names.flatten().filter_map(|name| match name {
        GeneralName::DnsName(name) => Some(name.to_string()),
        GeneralName::IpAddress(bytes) => {
            let short = <[u8; 4]>::try_from(bytes.as_bytes()).map(IpAddr::from);
            let long = <[u8; 16]>::try_from(bytes.as_bytes()).map(IpAddr::from);
            Some(short.or(long).ok()?.to_string())
        }
        _ => None,
    });
    hosts
        .filter(|host| check_host(host).is_ok() && !THIS_MACHINE.contains(&host.as_str()))
        .collect()
}

fn is_dns_name(host: &str) -> bool {
    let is_label = |label: &str| {
        (1..=63).contains(&label.len())
            && label.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_".contains(&byte))
            && !label.starts_with('-')
            && !label.ends_with('-')
    };
    // A name that ends in a number is a mistyped address.
    let ends_in_number =
        host.rsplit('.').take(1).flat_map(str::bytes).all(|it| it.is_ascii_digit());
    let name = host.strip_prefix("*.").filter(|rest| rest.contains('.')).unwrap_or(host);
    host.len() <= 253 && name.split('.').all(is_label) && !ends_in_number
}
