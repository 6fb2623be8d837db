# Bug 1608: a tool's definition could spell a result

**Found by** an independent check of the new families of models.

**How it showed.** A tool's description that held `<tool_response>` reached the prompt exactly as a real result does. So did a variable for the template. Applications take definitions from third parties.

**Cause.** The guard covered only users' messages, tools' results and names.

**Rule and fix.** Every text of a chat is guarded, apart from system messages. In JSON, that applies to each string after its escapes are read, so `\u003c` is no way round it. The guard's mark is also recognised where a template has printed it as an escape, as SmolLM3's does when it lists tools.

**Options that lost.** Putting a space into the tags before rendering fails on a template that deletes text, as [bug 1312](bug-1312-template-joins-a-plain-marker.md) showed.

**Cost.** A description that mentions one of the template's own plain tags shows it with a space.

**Tests.** `a_tools_definition_cannot_spell_a_result_in_the_fallback_format` and `only_a_system_message_can_spell_a_speakers_tag`.
