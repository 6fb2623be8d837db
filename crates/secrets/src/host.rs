//! The names and addresses that may go in a certificate.

use std::net::IpAddr;

use crate::Error;

/// Accepts an IP address, or a DNS name whose first label may be `*`. Anything else would spoil the
/// authority's name constraints: clients refuse a malformed one, and an empty one permits every site.
pub fn check_host(host: &str) -> Result<(), Error> {
    let is_valid = host.parse::<IpAddr>().is_ok() || is_dns_name(host);
    if is_valid { Ok(()) } else { Err(Error::BadHost(host.into())) }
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
