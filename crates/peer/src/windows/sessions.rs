//! Finds who is logged on, at the console or from afar.

use std::{io, ptr, slice};

use windows_sys::Win32::System::RemoteDesktop::{
    WTS_CURRENT_SERVER_HANDLE, WTSActive, WTSEnumerateSessionsW, WTSFreeMemory,
    WTSQuerySessionInformationW, WTSUserName,
};

/// The names of the users whose sessions are connected to a screen.
pub(crate) fn active_users() -> io::Result<Vec<String>> {
    let (mut sessions, mut count) = (ptr::null_mut(), 0);
    // SAFETY: both pointers are valid for writing.
    if unsafe { WTSEnumerateSessionsW(WTS_CURRENT_SERVER_HANDLE, 0, 1, &mut sessions, &mut count) }
        == 0
    {
        return Err(io::Error::last_os_error());
    }
    // SAFETY: the call succeeded, so `sessions` points to `count` of them.
    let all = unsafe { slice::from_raw_parts(sessions, count as usize) };
    let active = all.iter().filter(|session| session.State == WTSActive);
    let users = active.filter_map(|session| user_of(session.SessionId)).collect();
    // SAFETY: that call allocated it, and it is not used again.
    unsafe { WTSFreeMemory(sessions.cast()) };
    Ok(users)
}

fn user_of(session: u32) -> Option<String> {
    let (server, mut name, mut bytes) = (WTS_CURRENT_SERVER_HANDLE, ptr::null_mut(), 0);
    // SAFETY: both pointers are valid for writing.
    if unsafe { WTSQuerySessionInformationW(server, session, WTSUserName, &mut name, &mut bytes) }
        == 0
    {
        return None;
    }
    // SAFETY: the call succeeded, so `name` points to that many bytes.
    let user = String::from_utf16_lossy(unsafe { slice::from_raw_parts(name, bytes as usize / 2) });
    // SAFETY: that call allocated it, and it is not used again.
    unsafe { WTSFreeMemory(name.cast()) };
    Some(user.trim_end_matches('\0').to_owned()).filter(|user| !user.is_empty())
}
