# taffrail-1: a remnant that nobody wrote is unmarked

Status: fixed in 0.6.0, with [plumb-2](plumb-2-a-value-leaves-without-its-conflict.md).

**Found** by the tester of the app's fixes. One inspector types "not " into a text while another removes the field, which leaves just "not ". The page, the amendments and that version list the conflict. The history's values do not mark it.

**Cause,** from reading. It is what is left of [cleat-7](cleat-7-a-past-version-showed-a-mix.md): the marks begin with what the state alone tells, and a removal shows only with the past.
