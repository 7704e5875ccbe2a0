package org.blindrelay.cli;

import java.util.Map;
import org.blindrelay.client.AttachmentPolicy;
import org.blindrelay.client.AttachmentProgress;
import org.blindrelay.client.Device;
import org.blindrelay.client.Document;
import org.blindrelay.client.Space;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Which attachments this device downloads and keeps. */
@Command(name = "attachments", description = "Choose which attachments this device keeps.")
final class AttachmentsCommand {
  private final Home home;

  AttachmentsCommand(Home home) {
    this.home = home;
  }

  @Command(description = "Show or set their room. Saved ones beyond it are evicted, oldest first.")
  void budget(
      @Parameters(
              arity = "0..1",
              paramLabel = "SIZE",
              converter = Converters.Size.class,
              description = "Such as 20GB. With 0, all come on demand.")
          @Nullable Long bytes,
      @Option(names = "--default", description = "Go back to a quarter of the disk.") boolean reset,
      @Mixin SyncFirst first,
      @Mixin Report report) {
    if (bytes != null && reset) {
      throw new Exit.UsageException("give either a size or --default.");
    }
    try (Device device = home.open()) {
      if (bytes != null || reset) {
        device.setAttachmentBudget(bytes);
        evictSurplus(device, first);
      }
      AttachmentProgress now = device.attachmentProgress();
      report.print(
          now,
          "Attachments take "
              + Output.megabytes(now.storedBytes())
              + ", of a budget of "
              + Output.megabytes(now.budgetBytes())
              + ".");
    }
  }

  private static void evictSurplus(Device device, SyncFirst first) {
    AttachmentProgress now = device.attachmentProgress();
    if (first.offline) {
      device.evictAttachmentsWithoutSync();
    } else if (now.storedBytes() > now.budgetBytes() && !first.trySyncWithoutHistories(device)) {
      Output.warn(
          "could not sync, so this device may hold last copies. The next complete sync evicts the"
              + " rest; --offline does so now.");
    }
  }

  @Command(description = "Show or set what syncs do with a space's or a document's attachments.")
  void policy(
      @Parameters(index = "0", paramLabel = "SPACE", description = "The space's name.")
          String space,
      @Parameters(
              index = "1",
              arity = "0..1",
              paramLabel = "DOC",
              description = "Only this document.")
          @Nullable String document,
      @Option(
              names = "--set",
              paramLabel = "POLICY",
              description = "auto (within the budget), pinned (always kept) or on_demand.")
          @Nullable AttachmentPolicy policy,
      @Mixin Report report) {
    try (Device device = home.open()) {
      Space where = device.space(space);
      Document one = document == null ? null : where.document(document);
      if (one != null) {
        var unused = one.status(); // Refuses a misspelt name.
      }
      if (policy != null && one != null) {
        one.setAttachmentPolicy(policy);
      } else if (policy != null) {
        where.setAttachmentPolicy(policy);
      }
      String now = Output.word(one == null ? where.attachmentPolicy() : one.attachmentPolicy());
      report.print(Map.of("policy", now), now);
    }
  }
}
