# Bugs 1224 to 1226: when a terminal counts as free

| bug | fault | cure | test |
|---|---|---|---|
| 1224 | A peer worked on after its watcher had ended. On Linux systemd deleted the folder, but on Windows any patron could end the watcher, and the folder stayed. | The watcher holds a lock, which the system releases when it ends. On Linux it locks the folder, and a peer that has once seen that lock needs it. On Windows every user with an active session must have a watcher. | `nothing_can_be_told_once_the_watcher_has_ended`, and the end of `a_peer_leaves_at_a_key_press_and_returns_once_the_machine_is_idle` |
| 1225 | Any event counted as a person, such as a sound card's report of a monitor. | Only keys, relative motion and positions count, and accelerometers are not opened. | `keys_mice_and_touch_are_a_persons_and_switches_and_lights_are_not` |
| 1226 | Remote logins, batteries and Windows's memory priority were not considered. | The watcher also goes by the pseudo-terminals' times of access. A watched machine pauses on its battery. | `typing_in_a_remote_login_is_input_and_an_idle_one_is_not`, `only_the_machines_own_battery_counts_and_only_while_it_discharges` |

A heartbeat would also show that a watcher has ended, but it needs a timeout, which a busy or sleeping machine would trip. A dead watcher alone cannot mean "pause" on Windows, since one ends at every logoff. Hence the list of sessions.

Windows's background mode was not used. It is reported to limit the working set to about 32 MB, which would page a model in at every step. The peer lowers its memory priority instead, and its disk priority is unchanged.

A peer on its battery reports `OutsideHours`, since a new reason would be a new value in the ledger.

The Windows code has been type-checked against its bindings, and never run.
