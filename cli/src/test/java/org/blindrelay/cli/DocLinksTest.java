package org.blindrelay.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Checks the Markdown's relative links, and each page of the manual or journal that a file names.
 */
class DocLinksTest {
  private static final Set<String> NOT_SOURCE = Set.of(".git", "target", "__pycache__");
  private static final Pattern CODE_BLOCK = Pattern.compile("(?ms)^ *```.*?^ *```");
  private static final Pattern CODE_SPAN = Pattern.compile("`[^`]*`");
  private static final Pattern HEADING = Pattern.compile("(?m)^#+ (.*)$");
  private static final Pattern RELATIVE_LINK = Pattern.compile("]\\((?![a-z]+:)([^)\\s]+)\\)");
  private static final Pattern NAMED_PAGE =
      Pattern.compile(
          "(?<![\\w/])((?:docs|journal)/[\\w/-]+\\.(?:md|json|svg|png)\\b(?:#[\\w-]+)?)");

  @Test
  void everyLinkInTheRepositoryLeadsSomewhere() throws IOException {
    assertThat(brokenLinks(Checkout.ROOT, Checkout.ROOT)).isEmpty();
  }

  @Test
  void aMissingFileOrHeadingIsFound(@TempDir Path root) throws IOException {
    Path docs = Files.createDirectory(root.resolve("docs"));
    Path gone = root.relativize(docs.resolve("gone.md"));
    Files.writeString(root.resolve("Code.java"), "// See " + gone + ".");
    Files.writeString(
        docs.resolve("a.md"),
        """
        # A device's `home`
        [good](a.md#a-devices-home), [bad](#comment), [bad](b.md), `[code](c.md)`
        ```sh
        # comment
        ```
        """);

    assertThat(brokenLinks(root, root))
        .containsExactlyInAnyOrder(
            root.resolve("Code.java") + ": " + gone,
            docs.resolve("a.md") + ": #comment",
            docs.resolve("a.md") + ": b.md");
  }

  private static List<String> brokenLinks(Path root, Path folder) throws IOException {
    List<String> broken = new ArrayList<>();
    try (DirectoryStream<Path> files =
        Files.newDirectoryStream(folder, f -> !NOT_SOURCE.contains(f.getFileName().toString()))) {
      for (Path file : files) {
        if (Files.isDirectory(file)) {
          broken.addAll(brokenLinks(root, file));
        } else if (Files.isRegularFile(file) && Files.size(file) < 1 << 20) {
          broken.addAll(brokenLinksIn(root, file));
        }
      }
    }
    return broken;
  }

  private static List<String> brokenLinksIn(Path root, Path file) throws IOException {
    String text = new String(Files.readAllBytes(file), StandardCharsets.UTF_8);
    List<String> broken = new ArrayList<>();
    for (String page : matches(NAMED_PAGE, text)) {
      if (!resolves(root.resolve("README.md"), page)) {
        broken.add(file + ": " + page);
      }
    }
    if (file.toString().endsWith(".md")) {
      for (String link : matches(RELATIVE_LINK, CODE_SPAN.matcher(prose(text)).replaceAll(""))) {
        if (!resolves(file, link)) {
          broken.add(file + ": " + link);
        }
      }
    }
    return broken;
  }

  private static boolean resolves(Path from, String link) throws IOException {
    String[] parts = link.split("#", 2);
    Path target = parts[0].isEmpty() ? from : from.resolveSibling(parts[0]);
    return Files.exists(target) && (parts.length == 1 || anchors(target).contains(parts[1]));
  }

  private static List<String> anchors(Path page) throws IOException {
    return matches(HEADING, prose(Files.readString(page))).stream()
        .map(title -> title.toLowerCase(Locale.ROOT).replaceAll("[^\\w -]", "").replace(' ', '-'))
        .toList();
  }

  private static String prose(String markdown) {
    return CODE_BLOCK.matcher(markdown).replaceAll("");
  }

  private static List<String> matches(Pattern pattern, String text) {
    return pattern.matcher(text).results().map(match -> match.group(1)).toList();
  }
}
