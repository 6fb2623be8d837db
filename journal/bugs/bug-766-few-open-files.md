# Bug 766: idle connections locked out a gateway that may open only 4,096 files

An independent check of the gateway's guards found it.

## Cause
Idle clients give way once `--max-connections` is reached. With a lower limit on open files it never was, and accepting failed first.

## Fix
The gateway lowers that number to leave an eighth of its files for links and for its own use, and warns that it has. It costs that eighth of the connections where the limit is low.

## Test
`idle_connections_lock_no_one_out_of_a_gateway_that_may_open_few_files`.
