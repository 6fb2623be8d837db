# Bug 1036: after a whole service was rolled back, a running gateway kept the lost keys and page

## How it showed
An independent check of the operator's tools accepted the loss in every part. A gateway that had run throughout ignored a confirmed change of the page, and did not refuse a lost key.

## Cause
In a service, a gateway only ever added keys and took later pages, since one part may lag behind the rest.

## Fix
The gateway remembers what each part last served with. When it next hears a part after an acceptance, it keeps only what some part still has, and carries the other revocations. It costs one copy of the keys for each part.

## Test
`a_key_and_a_page_that_the_whole_service_has_lost_end_when_the_loss_is_accepted`
