package org.blindrelay.cli;

import com.google.gson.JsonObject;
import java.io.IOException;
import java.nio.file.Path;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.blindrelay.client.Device;
import org.blindrelay.client.Form;
import org.blindrelay.client.Forms;
import org.blindrelay.client.Roster;
import org.blindrelay.client.Space;
import org.blindrelay.client.StandardForms;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.merge.Json;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** Publishes and reads a space's forms. */
@Command(name = "form", description = "Publish the firm's own forms.", addMethodSubcommands = false)
@Verbs({})
final class FormCommand {
  private static final String SPACES_HELP =
      "Or '*' for every space, new ones too. That syncs first.";

  private final Home home;

  FormCommand(Home home) {
    this.home = home;
  }

  @Command(description = "Publish a version of a form, and print its id. Needs an admin.")
  void publish(
      @Parameters(index = "0", paramLabel = "FILE", description = "Its JSON Schema.") Path file,
      @Parameters(index = "1..*", arity = "1..*", paramLabel = "SPACE", description = SPACES_HELP)
          List<String> spaces,
      @Mixin SyncFirst.Patiently sync)
      throws IOException {
    Form form = Input.parse(file, Form::parse);
    change(spaces, sync, "Published", all -> all.publish(form), own -> own.publish(form));
    Output.print(form.id());
  }

  @Command(description = "Offer a form for no new report. Its reports still open.")
  void retire(
      @Parameters(
              index = "0",
              paramLabel = "FORM",
              description = "An id, or a name for all its versions.")
          String form,
      @Parameters(index = "1..*", arity = "1..*", paramLabel = "SPACE", description = SPACES_HELP)
          List<String> spaces,
      @Mixin SyncFirst.Patiently sync) {
    change(spaces, sync, "Retired", all -> all.retire(form), own -> own.retire(form));
  }

  private void change(
      List<String> spaces,
      SyncFirst sync,
      String done,
      Function<StandardForms, List<String>> inAll,
      Consumer<Forms> inOne) {
    try (Device device = home.open()) {
      if (!spaces.equals(List.of(Roster.EVERY_SPACE))) {
        for (Space space : spaces.stream().map(device::space).toList()) {
          inOne.accept(space.forms());
          Output.note(done + " in " + space.name() + ". Others get it once you sync.");
        }
        return;
      }
      if (!sync.trySync(device) && !sync.offline) {
        throw new BlindrelayException(
            "this device could not sync, and may lack some spaces. Nothing was changed. Raise"
                + " --timeout, or go on with --offline.");
      }
      List<String> missed = inAll.apply(device.organization().forms());
      String next = sync.syncAgain(device);
      missed.forEach(Output::warn);
      if (!missed.isEmpty()) {
        throw new BlindrelayException(
            done
                + " in all but "
                + Output.count(missed.size(), "space")
                + ". Mend that, and run this again.");
      }
      Output.note(done + " in every space." + next);
    }
  }

  @Command(description = "List every version of a space's forms, oldest first.")
  void list(
      @Parameters(
              paramLabel = "SPACE",
              description = "The space's name, or '*' for what a new space gets.")
          String space,
      @Mixin Report report) {
    try (Device device = home.open()) {
      List<Forms.Version> versions = new ArrayList<>();
      IntFunction<Form> formAt;
      if (space.equals(Roster.EVERY_SPACE)) {
        List<Form> all = device.organization().forms().list();
        all.forEach(
            form -> versions.add(new Forms.Version(form.id(), form.name(), form.title(), false)));
        formAt = all::get;
      } else {
        Forms forms = device.space(space).forms();
        versions.addAll(forms.versions());
        formAt = index -> forms.get(versions.get(index).id());
      }
      report.print(
          new Entries(versions, formAt),
          versions.stream()
              .map(
                  each ->
                      each.id()
                          + "\t"
                          + HistoryText.printable(each.title())
                          + (each.retired() ? "\tretired" : ""))
              .toList());
    }
  }

  /** Each is read as it is printed, since years of a long form would not fit a tablet's heap. */
  private static final class Entries extends AbstractList<JsonObject> {
    private final List<Forms.Version> versions;
    private final IntFunction<Form> formAt;

    Entries(List<Forms.Version> versions, IntFunction<Form> formAt) {
      this.versions = versions;
      this.formAt = formAt;
    }

    @Override
    public JsonObject get(int index) {
      JsonObject entry = Report.toTree(formAt.apply(index));
      entry.addProperty("retired", versions.get(index).retired());
      return entry;
    }

    @Override
    public int size() {
      return versions.size();
    }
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
