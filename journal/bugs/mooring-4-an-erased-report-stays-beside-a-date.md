# mooring-4: An erased report stayed on the screen

See [mooring-3](mooring-3-a-withheld-version-hides-its-state.md).
