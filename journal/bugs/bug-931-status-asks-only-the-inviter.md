# Bug 931: `status` on a machine of the directory asks only its inviter (open)

## How it showed
An independent check of the operator's tools removed cell-0 and switched it off. `status`, `usage` and `terminals` then failed on the directory's machines, although the service was well.

## Cause
Such a machine has no gateway, and `with_no_model` records only the address of its inviter's. By the code, a witness has the same fault.

## What was tried
No fix has been built. What is left to try is to ask the other servers that the secrets folder lists.

## Test
`status_works_on_a_machine_of_the_directory_while_its_inviter_is_off` is expected to fail. Stopping that one server is enough.
