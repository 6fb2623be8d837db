//! What a terminal calls itself if it is given no name.
//!
//! Nothing on the disk can tell clones apart, since an image copies it or a nightly wipe loses it. The UUID in the
//! firmware outlasts both. Only a short digest of it leaves the machine.

use std::path::Path;
use std::process::Command;
use std::{env, fs};

use protocol::terminals::default_name;

const UUID_IN_LINUX: &str = "/sys/class/dmi/id/product_uuid";
/// Only root may read that file, so the systemd unit copies it to this one, in the service's runtime folder.
const COPY_FOR_SERVICE: &str = "firmware-uuid";

/// The host name, and a mark of the firmware's UUID if that can be read.
pub(crate) fn of_this_machine() -> String {
    let host_name = gethostname::gethostname().display().to_string();
    match firmware_report().as_deref().and_then(uuid_in) {
        Some(uuid) => default_name(&host_name, uuid),
        None => host_name,
    }
}

/// Some text that has the firmware's UUID, and no other before it.
fn firmware_report() -> Option<String> {
    if cfg!(windows) {
        let reg = Path::new(&env::var_os("SystemRoot")?).join(r"System32\reg.exe");
        output_of(&reg, &["query", r"HKLM\SYSTEM\HardwareConfig", "/v", "LastConfig"])
    } else if cfg!(target_os = "macos") {
        let all =
            output_of(Path::new("/usr/sbin/ioreg"), &["-rd1", "-c", "IOPlatformExpertDevice"])?;
        all.lines().find(|line| line.contains("IOPlatformUUID")).map(Into::into)
    } else {
        let copy = env::var_os("RUNTIME_DIRECTORY").map(|it| Path::new(&it).join(COPY_FOR_SERVICE));
        copy.into_iter().chain([UUID_IN_LINUX.into()]).find_map(|it| fs::read_to_string(it).ok())
    }
}

fn output_of(program: &Path, arguments: &[&str]) -> Option<String> {
    let output = Command::new(program).args(arguments).output().ok()?;
    Some(String::from_utf8_lossy(&output.stdout).into())
}

/// The first UUID in `text`.
fn uuid_in(text: &str) -> Option<u128> {
    let mut words = text.split(|it: char| !it.is_ascii_hexdigit() && it != '-');
    let uuid = words.find(|word| word.split('-').map(str::len).eq([8, 4, 4, 4, 12]))?;
    u128::from_str_radix(&uuid.replace('-', ""), 16).ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_system_gives_the_same_uuid_and_an_error_gives_none() {
        let reports = [
            "4c4c4544-0042-3510-8052-b4c04f4e3032\n",
            "\r\nHKEY_LOCAL_MACHINE\\SYSTEM\\HardwareConfig\r\n    LastConfig    REG_SZ    {4c4c4544-0042-3510-8052-b4c04f4e3032}\r\n",
            r#"  "IOPlatformUUID" = "4C4C4544-0042-3510-8052-B4C04F4E3032""#,
        ];
        assert_eq!(reports.map(uuid_in), [Some(0x4c4c4544_0042_3510_8052_b4c04f4e3032); 3]);
        assert_eq!(["", "Not Settable", "4c4c4544-0042"].map(uuid_in), [None; 3]);
    }
}
