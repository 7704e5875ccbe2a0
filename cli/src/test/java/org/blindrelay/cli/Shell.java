package org.blindrelay.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Runs bash scripts in a folder, with the real command on the PATH, in the plain C locale. */
final class Shell {
  private static final long HANG_SECONDS = 300;
  private static final Pattern RECOVERY_CODE = Pattern.compile("(?m)^Recovery code: (.*)$");

  record Result(int status, String out, String err) {}

  /** A script that is still running. */
  record Job(Process process, Path out, Path err) {
    Result await() {
      try {
        if (!process.waitFor(HANG_SECONDS, TimeUnit.SECONDS)) {
          process.descendants().forEach(ProcessHandle::destroyForcibly);
          process.destroyForcibly();
          throw new AssertionError("the script hangs: " + read(out) + read(err));
        }
        return new Result(process.exitValue(), read(out), read(err));
      } catch (InterruptedException e) {
        throw new AssertionError(e);
      }
    }

    /** Waits until the script has printed the text, and returns all that it has printed. */
    String awaitOutput(String text) throws InterruptedException {
      for (int i = 0; i < HANG_SECONDS * 20 && process.isAlive(); i++) {
        if (read(out).contains(text)) {
          break;
        }
        Thread.sleep(50);
      }
      assertThat(read(out)).as(read(err)).contains(text);
      return read(out);
    }
  }

  private final Checkout checkout;
  private final Path dir;

  Shell(Path dir) {
    this(Checkout.shared(), dir);
  }

  Shell(Checkout checkout, Path dir) {
    this.checkout = checkout;
    this.dir = dir;
  }

  Job start(String script) {
    try {
      Path file = Files.writeString(Files.createTempFile(dir, ".script", ""), script);
      Path out = Path.of(file + ".out");
      Path err = Path.of(file + ".err");
      ProcessBuilder bash = new ProcessBuilder("bash", "-euo", "pipefail", file.toString());
      Map<String, String> environment = bash.environment();
      environment.keySet().removeIf(name -> name.startsWith("BLINDRELAY_"));
      environment.put("PATH", checkout.bin() + File.pathSeparator + environment.get("PATH"));
      environment.put("JAVA_HOME", System.getProperty("java.home"));
      environment.put("LC_ALL", "C");
      environment.put(Passphrase.VARIABLE, "correct horse battery staple");
      recoveryCode().ifPresent(code -> environment.put(Passphrase.CODE_VARIABLE, code));
      // These commands end before the optimizing compiler pays, and it takes a third of their CPU.
      environment.put("BLINDRELAY_JAVA_OPTS", "-XX:TieredStopAtLevel=1");
      bash.directory(dir.toFile()).redirectOutput(out.toFile()).redirectError(err.toFile());
      return new Job(bash.redirectInput(new File("/dev/null")).start(), out, err);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The one that an earlier script in this folder showed last, which a user would have kept. */
  private Optional<String> recoveryCode() throws IOException {
    try (Stream<Path> files = Files.list(dir)) {
      return files
          .filter(file -> file.getFileName().toString().matches("\\.script.*\\.err"))
          .sorted(Comparator.comparing(file -> file.toFile().lastModified()))
          .flatMap(file -> RECOVERY_CODE.matcher(read(file)).results())
          .map(line -> line.group(1))
          .reduce((earlier, later) -> later);
    }
  }

  Result run(String script) {
    return start(script).await();
  }

  /** Runs a script that must succeed, and returns its standard output. */
  String ok(String script) {
    Result result = run(script);
    assertThat(result.status()).as("%s%n%s%s", script, result.out(), result.err()).isZero();
    return result.out();
  }

  JsonObject json(String script) {
    return JsonParser.parseString(ok(script)).getAsJsonObject();
  }

  /** Runs a script that must fail with no result and a plain message that has all these words. */
  void fails(int status, String script, String... words) {
    Result result = run(script);
    assertThat(result.status()).as("%s%n%s", script, result.err()).isEqualTo(status);
    assertThat(result.out()).isEmpty();
    assertThat(result.err()).contains(words).doesNotContain("\tat ", "Exception");
  }

  private static String read(Path file) {
    try {
      return new String(Files.readAllBytes(file), UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
