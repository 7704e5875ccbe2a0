package org.blindrelay.cli;

import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The parts of the program. The server's jar and the device's each hold {@link #COMMON} and their
 * own part, and the full jar holds all four. What no other part names is tooling, so new code
 * reaches the untrusted host only once it is listed here.
 */
enum JarPart {
  SERVER(
      "org/blindrelay/cli/(ServerCommand|BackupCommand|ClusterCommand|ClusterStatusText"
          + "|MembershipCommands|MirrorCommand|NodeTraining)[.$]",
      "org/blindrelay/(host|gateway|replica|node|membership|store/rocksdb|store/s3)/",
      "software/amazon/|org/reactivestreams/|META-INF/services/software.amazon",
      "org/blindrelay/server/(?!(AwsLc|Disk|DiskFaults|Relays|SlowDisk)[.$])",
      "org/rocksdb/|librocksdbjni|org/apache/ratis/|ratis-|META-INF/services/org.apache.ratis"),

  COMMON(
      "org/blindrelay/cli/(Main|Commands|HomeOption|Exit|Input|Output|Report|Table|Verbs"
          + "|Converters|StartupTraining)[.$]",
      "org/blindrelay/(format|access|store(?!/sqlite)|wire|reconcile|transport)/",
      "org/blindrelay/server/(AwsLc|Disk)[.$]",
      "picocli/|com/(amazon|google(?!/zxing))/|org/(bouncycastle|conscrypt|slf4j|jspecify)/",
      "META-INF/(?!services/java.sql|versions/)"),

  DEVICE(
      "org/blindrelay/cli/(?!demo/|Demo|Bench|Chaos|Fleet|PowerCut|Rebuild|Restart|Completion|Jar"
          + "|Desugarer|LambdaClass)",
      "org/blindrelay/(secrets|merge|sync|client|discovery|app|store/sqlite)/",
      "(?!org/blindrelay/)"),

  /** The demo, the benchmarks, and everything that injects faults. */
  TOOLING("");

  private static final Pattern VERSIONED = Pattern.compile("^META-INF/versions/\\d+/");

  private final Pattern entries;

  JarPart(String... prefixes) {
    entries = Pattern.compile(String.join("|", prefixes));
  }

  /** The first part that matches the start of a jar entry's name. */
  static JarPart of(String entry) {
    String name = VERSIONED.matcher(entry).replaceFirst("");
    return Stream.of(values())
        .filter(part -> part.entries.matcher(name).lookingAt())
        .findFirst()
        .orElseThrow();
  }
}
