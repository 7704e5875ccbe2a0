package org.blindrelay.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.regex.Pattern;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import org.blindrelay.cli.port.Port;
import org.blindrelay.client.Device;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An app that is shrunk and obfuscated with no rules but those in the library's jars. */
@Tag("slow")
class ShrunkLibraryTest {
  private static final String CLASS_PATH = System.getProperty("java.class.path");

  /** The client's jar, and those that it depends on. */
  private static final Pattern LIBRARY =
      Pattern.compile(
          "(blindrelay-(client|sync|merge|secrets|transport|reconcile|store|store-sqlite|access|format)"
              + "|bc[a-z]+-jdk18on|gson|json-schema|re2j|commons-(csv|io|codec)|protobuf-javalite|sqlite-jdbc|jspecify|error_prone_annotations)-[0-9.]+\\.jar");

  @Test
  void itSyncsWithTheClusterAShipmateAndAFile(@TempDir Path dir) throws IOException {
    Shell shell = new Shell(dir);
    Files.write(dir.resolve("rules"), rules());
    Files.writeString(dir.resolve("tools"), "-cp '" + CLASS_PATH + "'");
    Shell.Job shrinking =
        shell.start(
            "\"$JAVA_HOME/bin/java\" -XX:+UseSerialGC -XX:TieredStopAtLevel=1 @tools proguard.ProGuard @rules");
    try (Port port = new Port(dir)) {
      Device anna = port.writer("aurora");
      Device ben = port.writer("aurora");
      Port.sync(anna);
      anna.close();
      ben.close();
      Shell.Result shrunk = shrinking.await();
      assertThat(shrunk.status()).as(shrunk.out() + shrunk.err()).isZero();

      // If it hangs, the signal makes it print its threads.
      String app = "timeout -s QUIT -k 5 120 \"$JAVA_HOME/bin/java\" -cp app.jar ";
      assertThat(shell.ok(app + ShrunkTablet.class.getName() + " aurora-{1,2}").lines())
          .containsExactly("up to date: true", "found: survey");

      Port.sync(port.admin);
      assertThat(port.admin.space("aurora").document("survey").json()).contains("worn out");
    }
  }

  private static List<String> rules() throws IOException {
    Path app = Checkout.ROOT.resolve("cli/target/test-classes");
    List<String> rules = new ArrayList<>();
    rules.add("-injars '" + app + "'(**/ShrunkTablet.class)");
    for (String entry : CLASS_PATH.split(File.pathSeparator, -1)) {
      if (LIBRARY.matcher(new File(entry).getName()).matches()) {
        rules.add("-injars '" + entry + "'(!META-INF/**,!module-info.class)");
        rules.addAll(rulesIn(entry));
      }
    }
    rules.add("-outjars app.jar");
    for (String module :
        List.of("java.base", "java.sql", "java.logging", "java.naming", "jdk.unsupported")) {
      rules.add("-libraryjars <java.home>/jmods/" + module + ".jmod(!**.jar;!module-info.class)");
    }
    rules.add("-keep class " + ShrunkTablet.class.getName() + " { public static void main(...); }");
    rules.add("-dontnote");
    rules.add("-dontoptimize"); // It would make this test half as long again.
    return rules;
  }

  /** Android's build finds them in the same place. */
  private static List<String> rulesIn(String jar) throws IOException {
    List<String> rules = new ArrayList<>();
    try (ZipFile zip = new ZipFile(jar)) {
      for (ZipEntry entry : Collections.list(zip.entries())) {
        if (entry.getName().matches("META-INF/proguard/.+")) {
          rules.add(new String(zip.getInputStream(entry).readAllBytes(), UTF_8));
        }
      }
    }
    return rules;
  }
}
