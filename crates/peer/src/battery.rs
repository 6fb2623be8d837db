//! Tells whether a Linux machine is running on its battery.

use std::fs;
use std::path::Path;

pub(crate) fn is_discharging() -> bool {
    is_any_discharging(Path::new("/sys/class/power_supply"))
}

fn is_any_discharging(supplies: &Path) -> bool {
    supplies.read_dir().into_iter().flatten().flatten().any(|supply| {
        let has = |name, value| {
            fs::read_to_string(supply.path().join(name)).is_ok_and(|text| text.trim() == value)
        };
        // A wireless mouse has a battery too, whose scope is that device.
        !has("scope", "Device") && has("status", "Discharging")
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_machines_own_battery_counts_and_only_while_it_discharges() {
        for (scope, status, counts) in [
            ("System", "Discharging", true),
            ("System", "Charging", false),
            ("Device", "Discharging", false),
        ] {
            let supplies = tempfile::tempdir().unwrap();
            let battery = supplies.path().join("BAT0");
            fs::create_dir(&battery).unwrap();
            fs::write(battery.join("scope"), format!("{scope}\n")).unwrap();
            fs::write(battery.join("status"), format!("{status}\n")).unwrap();
            assert_eq!(is_any_discharging(supplies.path()), counts, "{scope} {status}");
        }
    }
}
