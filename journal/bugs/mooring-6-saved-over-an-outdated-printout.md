# mooring-6: The paper said Saved over an outdated report

See [mooring-3](mooring-3-a-withheld-version-hides-its-state.md).
