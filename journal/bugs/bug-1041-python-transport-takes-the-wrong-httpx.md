# Bug 1041: the Python transport failed with openai 2 beside anthropic

An independent check of the clients found it. With openai 2.54 and anthropic 2.25 installed, the manual's example failed with "Connection error".

## Cause
The transport used `httpx2` whenever that was installed. openai 2 uses `httpx`, and each library accepts only its own URLs and streams.

## Fix
The transport looks at the type of each request, and gives its response, stream and errors in that library's types (`_Library`). A choice at import could not serve a program that uses both SDKs.

## Cost
None for an SDK that uses the same library as the transport.

## Test
`our_python_transports_answer_each_sdk_in_the_types_of_its_own_http_library`.
