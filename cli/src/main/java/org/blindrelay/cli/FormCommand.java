package org.blindrelay.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.blindrelay.client.Form;
import org.blindrelay.client.Space;
import org.blindrelay.merge.Json;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** Publishes and reads a space's forms. */
@Command(name = "form", description = "Publish the firm's own forms.", addMethodSubcommands = false)
@Verbs({})
final class FormCommand {
  private final Home home;

  FormCommand(Home home) {
    this.home = home;
  }

  @Command(description = "Publish a version of a form, and print its id. Needs an admin.")
  void publish(
      @Parameters(index = "0", paramLabel = "FILE", description = "Its JSON Schema.") Path file,
      @Parameters(
              index = "1..*",
              arity = "1..*",
              paramLabel = "SPACE",
              description = "Where to publish it.")
          List<String> spaces)
      throws IOException {
    Form form = Input.parse(file, Form::parse);
    home.run(
        device -> {
          for (Space space : spaces.stream().map(device::space).toList()) {
            space.forms().publish(form);
            Output.note("Published in " + space.name() + ". Others get it once you sync.");
          }
        });
    Output.print(form.id());
  }

  @Command(description = "List every version of a space's forms, oldest first.")
  void list(
      @Parameters(paramLabel = "SPACE", description = "The space's name.") String space,
      @Mixin Report report) {
    List<Form> forms = home.get(device -> device.space(space).forms().list());
    report.print(
        forms,
        forms.stream()
            .map(form -> form.id() + "\t" + HistoryText.printable(form.title()))
            .toList());
  }

  @Command(description = "Print a form's JSON Schema.")
  void get(
      @Parameters(index = "0", paramLabel = "SPACE", description = "The space's name.")
          String space,
      @Parameters(
              index = "1",
              paramLabel = "FORM",
              description = "An id, or a name for its latest version.")
          String form) {
    String schema = home.get(device -> device.space(space).forms().get(form).schema());
    Output.print(Report.toJson(Json.parse(schema)));
  }
}
