//! What the peer needs of Windows: its priority, input, battery, proxy settings, and running as a service.

#![expect(unsafe_code, reason = "the standard library has no way to make these calls")]

pub(crate) mod proxy_settings;
pub(crate) mod service;
pub(crate) mod sessions;

use std::fs::File;
use std::io;
use std::os::windows::io::IntoRawHandle;

use windows_sys::Win32::System::Console::{FreeConsole, STD_ERROR_HANDLE, SetStdHandle};
use windows_sys::Win32::System::Power::{GetSystemPowerStatus, SYSTEM_POWER_STATUS};
use windows_sys::Win32::System::Threading::{
    GetCurrentProcess, IDLE_PRIORITY_CLASS, MEMORY_PRIORITY_INFORMATION, MEMORY_PRIORITY_VERY_LOW,
    ProcessMemoryPriority, SetPriorityClass, SetProcessInformation,
};
use windows_sys::Win32::UI::Input::KeyboardAndMouse::{GetLastInputInfo, LASTINPUTINFO};

/// Gives this process the lowest priority for the processor and for memory. Windows's background mode
/// would add the disk, but it also limits the working set to far less than a model.
pub fn lower_priority() -> io::Result<()> {
    let memory = MEMORY_PRIORITY_INFORMATION { MemoryPriority: MEMORY_PRIORITY_VERY_LOW };
    let (pointer, bytes) = ((&raw const memory).cast(), size_of_val(&memory) as u32);
    // SAFETY: `pointer` is valid for reading that many bytes.
    unsafe { SetProcessInformation(GetCurrentProcess(), ProcessMemoryPriority, pointer, bytes) };
    // SAFETY: neither call takes a pointer, and a process's handle to itself is always valid.
    let lowered = unsafe { SetPriorityClass(GetCurrentProcess(), IDLE_PRIORITY_CLASS) };
    if lowered == 0 { Err(io::Error::last_os_error()) } else { Ok(()) }
}

pub(crate) fn is_discharging() -> bool {
    let mut status = SYSTEM_POWER_STATUS::default();
    // SAFETY: `status` is valid for writing.
    let is_known = unsafe { GetSystemPowerStatus(&mut status) } != 0;
    is_known && status.ACLineStatus == 0
}

/// Says whether this session has had input since it was last asked. Logging on counts as input.
pub(crate) fn session_input() -> impl FnMut() -> bool {
    // SAFETY: it takes no argument. It closes the window that Windows opens for a console program.
    unsafe { FreeConsole() };
    let mut last = None;
    move || {
        let mut info = LASTINPUTINFO { cbSize: size_of::<LASTINPUTINFO>() as u32, dwTime: 0 };
        // SAFETY: `info` is valid for writing, and gives its own size.
        unsafe { GetLastInputInfo(&mut info) };
        last.replace(info.dwTime) != last
    }
}

/// Sends standard error, and so the log, to `file`.
fn log_to(file: File) {
    // SAFETY: the handle is valid, and is never closed.
    unsafe { SetStdHandle(STD_ERROR_HANDLE, file.into_raw_handle()) };
}
