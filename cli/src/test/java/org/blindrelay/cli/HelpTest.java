package org.blindrelay.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class HelpTest {
  @Test
  void everyCommandHasHelpAndIsInTheManual() throws IOException {
    String manual = Files.readString(Checkout.ROOT.resolve("docs/guides/commands.md"));
    assertThat(leaves(Main.parser()))
        .hasSizeGreaterThan(20)
        .allSatisfy(
            command -> {
              String name = command.getCommandSpec().qualifiedName().replace("blindrelay ", "");
              assertThat(command.getCommandSpec().usageMessage().description())
                  .as(name)
                  .isNotEmpty();
              assertThat(command.getUsageMessage()).contains("--help");
              assertThat(manual).contains("`" + name);
            });
  }

  private static Stream<CommandLine> leaves(CommandLine command) {
    return command.getSubcommands().isEmpty()
        ? Stream.of(command)
        : command.getSubcommands().values().stream()
            .filter(child -> !child.getCommandSpec().usageMessage().hidden())
            .flatMap(HelpTest::leaves);
  }
}
