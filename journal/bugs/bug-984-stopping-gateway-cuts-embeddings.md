# Bug 984: a stopping gateway cut a batch of embeddings that was advancing

An independent check of the clients found it. After SIGTERM a batch of about a minute was cut at 30 s.

## Cause
Only tokens counted as progress.

## Fix
Each embedded text counts too. So does each piece of a large body that a client takes, since a slow download was cut in the same way.

## Cost
A gateway may take longer to stop.

## Test
`a_stopping_gateway_serves_a_batch_for_as_long_as_it_is_embedded_and_downloaded`.
