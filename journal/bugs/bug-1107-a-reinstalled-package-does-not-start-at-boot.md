# Bug 1107: a package that was removed and installed again did not start at boot

## How it showed
An independent check of the operator's tools removed the server's package, installed it again, and restarted the services as the package said. After the next reboot the server stayed down.

## Cause
Removing the package disables its services, and installing it advised only a restart.

## Fix
If the services are disabled, the package says so, and gives the command that enables them.
It does not enable them itself. A retired server may still have its settings, and retired anchors that boot together can serve as a second cluster.

## Test
`a_package_that_is_installed_after_its_removal_says_how_to_start_the_services_at_boot`
