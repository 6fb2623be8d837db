# 748: the turn after a tool call differed between the APIs

**Found by** an independent check of requests against the SDKs' definitions.

**How it showed.** With SmolLM2 and one seed, a chat and a message had different second turns, for 6 of 6 seeds.

**Cause.** The fallback format put `arguments` in the prompt as given: with the model's white space in a chat, and with none in a message.

**Fix.** The prompt spells them one way, with the spaces of the Hermes format. This is done where the prompt is made. Doing it in the gateway would have changed the digest by which a repeat finds its stream.

**Cost.** With the fallback format, a seed's text after a tool call may differ from the last release's. Running and stored replies keep their prompts.

**Test.** `an_earlier_call_makes_one_prompt_however_its_client_spells_the_arguments`
