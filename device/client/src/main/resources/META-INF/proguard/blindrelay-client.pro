# The validator has adapters for JSON libraries other than Gson, which are never used.
-dontwarn dev.harrel.jsonschema.**
# The CSV library names annotations that only its own build has.
-dontwarn edu.umd.cs.findbugs.annotations.**
