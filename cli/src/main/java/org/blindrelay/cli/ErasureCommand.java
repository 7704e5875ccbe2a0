package org.blindrelay.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.blindrelay.client.Device;
import org.blindrelay.client.ErasurePlan;
import org.blindrelay.client.Erasures;
import org.blindrelay.client.Space;
import org.blindrelay.client.auth.identity.RecoveryKit;
import org.blindrelay.client.maintenance.ErasureOrders;
import org.blindrelay.client.names.Names;
import org.blindrelay.client.runtime.Workspace;
import org.blindrelay.client.tooling.Internals;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.Encoder;
import org.blindrelay.secrets.KeyLock;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Destroys documents for good, once the recovery key confirms. */
@Command(
    name = "erasure",
    description = "Destroy documents for good, with their history and attachments.",
    addMethodSubcommands = false)
@Verbs
final class ErasureCommand {
  /** What would go in one space. */
  private record SpacePlan(String space, List<ErasurePlan.Entry> documents, String code) {}

  private record Plan(List<SpacePlan> spaces, String code) {
    Stream<ErasurePlan.Entry> documents() {
      return spaces.stream().flatMap(each -> each.documents.stream());
    }
  }

  private final Home home;

  ErasureCommand(Home home) {
    this.home = home;
  }

  @Command(description = "As a space's admin, ask for an erasure. That destroys nothing yet.")
  void request(@Mixin ErasureSelection selection) throws IOException {
    if (!selection.isExplicit()) {
      throw new Exit.UsageException("erase what? Name documents, or give --from.");
    }
    change(selection, selection::requireAsJudged, Erasures::request);
    Output.note("Requested. Nothing goes until 'erasure confirm'." + SpaceCommand.SYNC_NEXT);
  }

  @Command(description = "Take back the requests for some documents, or for all.")
  void withdraw(@Mixin ErasureSelection selection) throws IOException {
    change(
        selection,
        device -> {},
        (erasures, names) -> {
          if (names.isEmpty()) {
            erasures.withdrawAll();
          } else {
            erasures.withdraw(names);
          }
        });
    Output.note("Withdrawn." + SpaceCommand.SYNC_NEXT);
  }

  private void change(
      ErasureSelection selection, Consumer<Device> check, BiConsumer<Erasures, List<String>> action)
      throws IOException {
    selection.read();
    try (Device device = home.open()) {
      Map<Space, List<String>> chosen = selection.in(device);
      check.accept(device);
      Internals.core(device)
          .run(() -> chosen.forEach((space, names) -> action.accept(space.erasures(), names)));
    }
  }

  @Command(
      description = {
        "Show what an erasure would destroy, and the code that confirms it.",
        "With no documents named: all that is requested, and all that came for erased ones."
      })
  void plan(
      @Mixin ErasureSelection selection, @Mixin SyncFirst.Patiently sync, @Mixin Report report)
      throws IOException {
    selection.read();
    Plan plan =
        home.get(
            device -> {
              if (!sync.trySync(device)) {
                Output.warn("this device has not just synced, so there may be more.");
              }
              selection.requireAsJudged(device);
              return planOf(selection.in(device));
            });
    print(plan, report);
    Output.note(
        plan.spaces.isEmpty()
            ? "There is nothing to erase."
            : ("It would destroy " + summary(plan) + ".")
                + (" To go ahead, run 'erasure confirm' with --code " + plan.code));
  }

  @Command(description = "Destroy it, with the recovery key. Nothing brings it back.")
  void confirm(
      @Mixin ErasureSelection selection,
      @Option(
              names = "--recovery",
              required = true,
              paramLabel = "FILE",
              description = "The recovery file. It is read, and not stored.")
          Path recovery,
      @Option(names = "--code", paramLabel = "CODE", description = "What 'erasure plan' printed.")
          @Nullable String code,
      @Option(names = "--yes", description = "Do without a code, for documents that you name.")
          boolean yes,
      @Mixin SyncFirst.Patiently sync,
      @Mixin Report report)
      throws IOException {
    if (yes == (code != null) || (yes && !selection.isExplicit())) {
      throw new Exit.UsageException(
          "give the --code from 'erasure plan', or else name the documents and give --yes.");
    }
    selection.read();
    String kit =
        Input.parse(
            recovery,
            text ->
                RecoveryKit.unlocked(
                    text, KeyLock.ofPassphrase(Passphrase.ofRecoveryFile(recovery, text))));
    try (Device device = home.open()) {
      if (!sync.trySync(device) && !sync.offline) {
        throw new BlindrelayException(
            "this device could not sync, and would miss the edits that it lacks. Nothing was erased."
                + " Raise --timeout, or go on with --offline.");
      }
      Map<Space, List<String>> chosen = selection.in(device);
      Plan plan =
          Internals.core(device)
              .with(
                  parts -> {
                    selection.requireAsJudged(device);
                    return erase(parts, chosen, code, kit);
                  });
      print(plan, report);
      Output.note(
          plan.spaces.isEmpty()
              ? "There was nothing to erase."
              : ("Destroyed " + summary(plan) + ".")
                  + (sync.trySync(device) ? " The erasure is saved." : SpaceCommand.SYNC_NEXT));
    }
  }

  /** In one transaction, so that it is all of the plan or nothing. */
  private static Plan erase(
      Workspace parts, Map<Space, List<String>> chosen, @Nullable String code, String kit) {
    Plan plan = planOf(chosen);
    if (code != null && !code.equals(plan.code)) {
      throw new BlindrelayException(
          "that is not the code of what would be destroyed now. Nothing was erased; run 'erasure"
              + " plan' again.");
    }
    Map<String, String> codes = new HashMap<>();
    plan.spaces.forEach(each -> codes.put(each.space, each.code));
    chosen.forEach(
        (space, names) -> {
          String own = codes.remove(space.name());
          if (own != null) {
            parts.erasures(space.id()).confirm(names, own, kit);
          }
        });
    parts.carryOutErasures().forEach(Output::warn);
    return plan;
  }

  private static Plan planOf(Map<Space, List<String>> chosen) {
    List<SpacePlan> spaces = new ArrayList<>();
    Encoder codes = new Encoder();
    chosen.forEach(
        (space, names) -> {
          ErasurePlan plan =
              names.isEmpty() ? space.erasures().planPending() : space.erasures().plan(names);
          if (!plan.documents().isEmpty()) {
            spaces.add(new SpacePlan(space.name(), plan.documents(), plan.code()));
            codes.string(plan.code());
          }
        });
    return new Plan(spaces, ErasureOrders.codeOf(codes));
  }

  private static void print(Plan plan, Report report) {
    Table table =
        new Table("SPACE", "DOCUMENT", "CHANGES", "ATTACHMENTS", "SNAPSHOTS", "BYTES", "WHY");
    for (SpacePlan space : plan.spaces) {
      for (ErasurePlan.Entry each : space.documents) {
        table.row(
            Names.shown(space.space),
            each.name() == null ? "(" + each.id() + ")" : Names.shown(each.name()),
            each.changes(),
            each.attachments(),
            each.snapshots(),
            each.bytes(),
            why(each));
      }
    }
    report.print(plan, plan.spaces.isEmpty() ? List.of() : table.lines());
  }

  private static String why(ErasurePlan.Entry entry) {
    if (entry.followUp()) {
      return "came after its erasure";
    }
    return entry.requestedBy().isEmpty()
        ? "named here"
        : "requested by " + Names.shown(String.join(", ", entry.requestedBy()));
  }

  private static String summary(Plan plan) {
    return (Output.count(plan.documents().count(), "document") + ", with ")
        + Output.count(plan.documents().mapToLong(ErasurePlan.Entry::changes).sum(), "change")
        + " and "
        + Output.count(
            plan.documents().mapToLong(ErasurePlan.Entry::attachments).sum(), "attachment");
  }
}
