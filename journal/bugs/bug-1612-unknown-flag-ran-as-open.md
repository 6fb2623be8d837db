# Bug 1612: a request for privacy under an unknown name ran as open

## How it showed
It was left by the fix for [bug 1360](bug-1360-a-misnamed-request-for-privacy-ran-as-open.md). An independent check of the API sent `"sensitive": true`, got 200, and saw the chat reach a peer. Outside a service of cells, no header told the caller so.

## Cause
Only names with one of seven stems were taken for requests for privacy.

## Options
| option | verdict |
|---|---|
| Add stems | No list is complete, and `case_sensitive` in a caller's metadata would get 400. |
| Refuse every unknown field | Clients that work today would break. |
| Only report the level in a header | A caller who misspells a field does not read that header. |
| **Serve a request that sets an unknown flag as private** | Chosen. A wrong guess costs only speed. |

## Fix
If a field at the top level is `true`, or a word such as `"private"`, and is not among the flags that are known to be harmless, the request runs as one with [an unknown history](../known-histories.md) does. Every reply now has `x-draftmesh-privacy`.

## Cost
A client that sets some other server's flag loses its peers until that flag is added to the list. An unknown name that is nested, or that asks for privacy by being `false`, is still caught only by the stems.

## Tests
- `a_flag_that_is_not_understood_keeps_the_chat_from_peers`
- `no_flag_that_the_apis_describe_makes_a_chat_private`
