package org.blindrelay.android;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.android.tools.r8.Diagnostic;
import com.android.tools.r8.DiagnosticsHandler;
import com.android.tools.r8.JdkClassFileProvider;
import com.android.tools.r8.OutputMode;
import com.android.tools.r8.R8;
import com.android.tools.r8.R8Command;
import com.android.tools.r8.origin.Origin;
import java.io.File;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Android's release build of an app that uses the whole API, with no rules but the jars' own. */
class R8Test {
  private static final List<String> APP =
      List.of(
          "-keep public class org.blindrelay.android.*, org.blindrelay.client.* { public *; }",
          // Optimizing would take most of the time, and needs no rules.
          "-dontoptimize");

  @Test
  void theLibraryShrinksToDexForAndroid8WithoutAWarning(@TempDir Path out) throws Exception {
    R8Test.class
        .getClassLoader()
        .setPackageAssertionStatus("com.android.tools.r8", false); // They are slow.
    List<String> complaints = new CopyOnWriteArrayList<>();
    R8Command.Builder build =
        R8Command.builder(
            new DiagnosticsHandler() {
              @Override
              public void info(Diagnostic unusedRule) {}

              @Override
              public void warning(Diagnostic warning) {
                complaints.add(warning.getDiagnosticMessage());
              }
            });
    add(Path.of("target/classes"), build);
    for (String entry :
        Files.readString(Path.of("target/runtime-classpath")).split(File.pathSeparator, -1)) {
      if (Files.isDirectory(Path.of(entry))) {
        add(Path.of(entry), build);
      } else {
        try (FileSystem jar = FileSystems.newFileSystem(Path.of(entry))) {
          add(jar.getPath("/"), build);
        }
      }
    }
    build.addLibraryResourceProvider(JdkClassFileProvider.fromSystemJdk());
    build.addLibraryFiles(
        Path.of(
            android.os.Build.class.getProtectionDomain().getCodeSource().getLocation().toURI()));
    R8.run(
        build
            .addProguardConfiguration(APP, Origin.unknown())
            .setMinApiLevel(26)
            .setOutput(out, OutputMode.DexIndexed)
            .build());
    assertThat(complaints).isEmpty();
    assertThat(new String(Files.readAllBytes(out.resolve("classes.dex")), UTF_8))
        .contains("Lorg/blindrelay/client/Device;")
        .doesNotContain("Lorg/blindrelay/sync/state/Outbox;");
  }

  private static void add(Path root, R8Command.Builder build) throws IOException {
    try (Stream<Path> files = Files.walk(root)) {
      for (Path file : files.toList()) {
        String name = root.relativize(file).toString();
        if (name.matches("META-INF/proguard/.+")) {
          build.addProguardConfiguration(Files.readAllLines(file), Origin.unknown());
        } else if (name.matches("(?!META-INF|module-info).+\\.class")) {
          build.addClassProgramData(Files.readAllBytes(file), Origin.unknown());
        }
      }
    }
  }
}
