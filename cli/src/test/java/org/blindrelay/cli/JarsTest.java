package org.blindrelay.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Looks into the very jars that are released. */
class JarsTest {
  private static final String SERVER = "blindrelay-server.jar";
  private static final String DEVICE = "blindrelay-device.jar";
  private static final String FULL = "blindrelay.jar";
  private static final Pattern OUR_CLASS = Pattern.compile("org/blindrelay/[a-z/]+/[A-Z]\\w*");
  private static final Pattern CIPHER =
      Pattern.compile(
          "javax/crypto/(Cipher|KeyAgreement)|org/bouncycastle/crypto/(engines|modes|hpke|agreement)|/X25519(?!Field)");

  @Test
  void noCodeOfOursInTheServersJarCanDecrypt() throws IOException {
    Map<String, String> server = classes(SERVER);
    assertThat(server).containsKey("org/blindrelay/replica/Replica");
    assertThat(server.keySet())
        .noneMatch(name -> name.matches("org/blindrelay/(secrets|merge|sync|client|app)/.*"));
    assertThat(usersOfCiphers(server)).isEmpty();
    assertThat(usersOfCiphers(classes(DEVICE))).contains("org/blindrelay/secrets/KeyWrapper");
  }

  @Test
  void onlyTheFullJarCanInjectFaults() throws IOException {
    Set<String> deployed = new TreeSet<>(classes(SERVER).keySet());
    deployed.addAll(classes(DEVICE).keySet());
    Set<String> full = classes(FULL).keySet();
    for (String fault :
        Set.of("/chaos/", "/fleet/", "/Saboteur", "/SlowDisk", "/DiskFaults", "/Relays")) {
      assertThat(full).anyMatch(name -> name.contains(fault));
      assertThat(deployed).noneMatch(name -> name.contains(fault));
    }
  }

  @Test
  void onlyClassesThatCheckFirstReferToWhatTheirJarLacks() throws IOException {
    assertThat(withMissingReferences(SERVER))
        .containsOnly(
            "Main",
            "Commands",
            "StartupTraining",
            "Input",
            "LocalCluster",
            "ServerMain",
            "Supervisor");
    assertThat(withMissingReferences(DEVICE))
        .containsOnly("Commands", "StartupTraining", "DeviceTraining");
  }

  @Test
  void theLauncherRunsEachCommandFromTheSmallestJarThatHasIt(@TempDir Path dir) {
    Shell shell = new Shell(dir);
    shell.ok("mkdir bin; printf '#!/bin/sh\\necho \"$@\"' > bin/java; chmod +x bin/java");
    Main.parser()
        .getSubcommands()
        .forEach(
            (name, command) -> {
              String entry = command.getCommand().getClass().getName().replace('.', '/') + ".class";
              String jar =
                  Map.of(JarPart.SERVER, SERVER, JarPart.DEVICE, DEVICE)
                      .getOrDefault(JarPart.of(entry), FULL);
              assertThat(shell.ok("JAVA_HOME=$PWD blindrelay --home h " + name))
                  .endsWith("/" + jar + " --home h " + name + "\n");
            });
  }

  @Test
  void eachJarAloneOffersItsOwnCommands(@TempDir Path dir) throws IOException {
    assertThat(helpWithOnly(SERVER, dir))
        .contains("  cluster ")
        .doesNotContain("  doc ", "  chaos ");
    assertThat(helpWithOnly(DEVICE, dir))
        .contains("  doc ")
        .doesNotContain("  cluster ", "  chaos ");
  }

  @Test
  void eachJarRehearsesItsCommandsToStartQuickly() {
    Path launcher = Checkout.shared().dir().resolve("target/launcher");
    for (String jar : Set.of(SERVER, DEVICE, FULL)) {
      assertThat(launcher.resolve(jar.replace(".jar", ".jsa"))).isNotEmptyFile();
    }
  }

  private static String helpWithOnly(String jar, Path parent) throws IOException {
    Path dir = Files.createTempDirectory(parent, "installed");
    Files.createSymbolicLink(Files.createDirectory(dir.resolve("lib")).resolve(jar), built(jar));
    Files.copy(Checkout.ROOT.resolve("blindrelay"), dir.resolve("blindrelay"));
    return new Shell(dir).ok("XDG_CACHE_HOME=/dev/null bash ./blindrelay --help");
  }

  private static Stream<String> usersOfCiphers(Map<String, String> classes) {
    return classes.keySet().stream().filter(name -> CIPHER.matcher(classes.get(name)).find());
  }

  private static Stream<String> withMissingReferences(String jar) throws IOException {
    Map<String, String> classes = classes(jar);
    Set<String> missing = classes(FULL).keySet();
    missing.removeAll(classes.keySet());
    return classes.keySet().stream()
        .filter(
            name ->
                OUR_CLASS
                    .matcher(classes.get(name))
                    .results()
                    .map(MatchResult::group)
                    .anyMatch(missing::contains))
        .map(name -> name.substring(name.lastIndexOf('/') + 1));
  }

  /** The bytes of each top-level class of ours, with those of the classes inside it. */
  private static Map<String, String> classes(String jar) throws IOException {
    Map<String, String> classes = new TreeMap<>();
    try (ZipFile zip = new ZipFile(built(jar).toFile())) {
      for (ZipEntry entry : zip.stream().toList()) {
        if (entry.getName().matches("org/blindrelay/.*\\.class")) {
          String bytes = new String(zip.getInputStream(entry).readAllBytes(), ISO_8859_1);
          classes.merge(entry.getName().replaceFirst("[.$].*", ""), bytes, String::concat);
        }
      }
    }
    return classes;
  }

  private static Path built(String jar) {
    return Checkout.ROOT.resolve("cli/target").resolve(jar);
  }
}
