//! The proxy that Windows's own settings name for an address.

use std::collections::BTreeMap;
use std::io;
use std::ptr::null;
use std::sync::Mutex;
use std::time::{Duration, Instant};

use async_trait::async_trait;
use link::{Io, Listener, Network, Tcp};
use protocol::Address;
use windows_sys::Win32::Foundation::GlobalFree;
use windows_sys::Win32::Networking::WinHttp::*;

use crate::Proxy;
use crate::proxy::from_windows_lists;

/// How long the proxy for an address is cached, since looking for a PAC file can take seconds.
const KEPT_FOR: Duration = Duration::from_secs(300);

/// The cache of proxies. A look-up fills it even if its caller has given up waiting, so that the
/// next try is quick.
static FOUND: Mutex<BTreeMap<Address, (Instant, Option<String>)>> = Mutex::new(BTreeMap::new());

/// The real network, reached as the system's settings say.
pub(crate) struct SystemProxy;

#[async_trait]
impl Network for SystemProxy {
    async fn listen(&self, address: &Address) -> io::Result<Box<dyn Listener>> {
        Tcp.listen(address).await
    }

    async fn connect(&self, address: &Address) -> io::Result<Box<dyn Io>> {
        let anchor = address.clone();
        let proxy = tokio::task::spawn_blocking(move || {
            let mut found = FOUND.lock().expect("no holder panics");
            found.retain(|_, (at, _)| at.elapsed() < KEPT_FOR);
            let entry = found.entry(anchor).or_insert_with_key(|to| (Instant::now(), look_up(to)));
            entry.1.clone()
        });
        match proxy.await? {
            Some(proxy) => Proxy::new(&proxy, "").map_err(io::Error::other)?.connect(address).await,
            None => Tcp.connect(address).await,
        }
    }
}

/// A PAC file comes first, then Internet Options, then what `netsh winhttp set proxy` has set.
fn look_up(address: &str) -> Option<String> {
    let mut options = WINHTTP_CURRENT_USER_IE_PROXY_CONFIG::default();
    let mut machine = WINHTTP_PROXY_INFO::default();
    // SAFETY: each call fills the structure that it is given, or leaves it null. Each string that
    // they return is taken once.
    let (script, own, machine) = unsafe {
        WinHttpGetIEProxyConfigForCurrentUser(&mut options);
        WinHttpGetDefaultProxyConfiguration(&mut machine);
        (
            take(options.lpszAutoConfigUrl),
            (take(options.lpszProxy), take(options.lpszProxyBypass)),
            (take(machine.lpszProxy), take(machine.lpszProxyBypass)),
        )
    };
    let is_automatic = options.fAutoDetect != 0 || !script.is_empty();
    let automatic = is_automatic.then(|| run_script(address, &script)).flatten();
    let (proxies, bypass) = automatic.unwrap_or(if own.0.is_empty() { machine } else { own });
    from_windows_lists(&proxies, &bypass, address)
}

/// What the PAC file at `script` says, or else the one that WPAD finds.
fn run_script(address: &str, script: &str) -> Option<(String, String)> {
    let wide = |text: &str| text.encode_utf16().chain([0]).collect::<Vec<_>>();
    let (url, script_url) = (wide(&format!("https://{address}/")), wide(script));
    let mut how = WINHTTP_AUTOPROXY_OPTIONS { fAutoLogonIfChallenged: 1, ..Default::default() };
    if script.is_empty() {
        how.dwFlags = WINHTTP_AUTOPROXY_AUTO_DETECT;
        how.dwAutoDetectFlags = WINHTTP_AUTO_DETECT_TYPE_DHCP | WINHTTP_AUTO_DETECT_TYPE_DNS_A;
    } else {
        how.dwFlags = WINHTTP_AUTOPROXY_CONFIG_URL;
        how.lpszAutoConfigUrl = script_url.as_ptr();
    }
    let mut found = WINHTTP_PROXY_INFO::default();
    // SAFETY: both strings end in zero and outlive the calls. A null session only makes them fail.
    unsafe {
        let session = WinHttpOpen(null(), WINHTTP_ACCESS_TYPE_NO_PROXY, null(), null(), 0);
        let ran = WinHttpGetProxyForUrl(session, url.as_ptr(), &mut how, &mut found) != 0;
        WinHttpCloseHandle(session);
        ran.then(|| (take(found.lpszProxy), take(found.lpszProxyBypass)))
    }
}

/// Copies and frees a string that WinHTTP has allocated. Null is the empty string.
unsafe fn take(text: *mut u16) -> String {
    if text.is_null() {
        return String::new();
    }
    // SAFETY: the caller owns `text`, which ends in zero.
    unsafe {
        let length = (0..).take_while(|&index| *text.add(index) != 0).count();
        let copy = String::from_utf16_lossy(std::slice::from_raw_parts(text, length));
        GlobalFree(text.cast());
        copy
    }
}
