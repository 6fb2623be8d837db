# Bug 931: `status` on a machine of the directory asked only its inviter

## How it showed
An independent check of the operator's tools removed cell-0 and switched it off. `status`, `usage` and `terminals` then failed on the directory's machines, although the service was well.

## Cause
Such a machine has no gateway, and its settings record only the address of its inviter's. A witness had the same fault.

## Fix
If that address does not answer, the commands try the servers that the secrets folder lists. Machines that 0.2 set up need no new setting. Another `--url` is still the only one asked.

## Cost
Each silent server costs 10 s.

## Test
`status_works_on_a_machine_of_the_directory_while_its_inviter_is_off`
