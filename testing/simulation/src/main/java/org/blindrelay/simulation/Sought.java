package org.blindrelay.simulation;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiPredicate;
import org.blindrelay.format.AttachmentHeader;
import org.blindrelay.format.Bundle;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Part;
import org.blindrelay.format.Topic;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.simulation.check.Ledger;
import org.blindrelay.simulation.machine.Disk;
import org.blindrelay.simulation.machine.ObjectStore;

/** All that was ever written to some documents, to be looked for on disks. */
final class Sought {
  private final Map<ByteString, String> inValues = new LinkedHashMap<>();
  private final Map<ByteString, Ledger.Entry> chunks = new HashMap<>();

  Sought(ByteString ciphertext) {
    inValues.put(ciphertext, "a change");
  }

  Sought(Ledger ledger, Hash space, Set<Topic> documents, List<ByteString> plaintexts) {
    plaintexts.forEach(text -> inValues.put(text, text.toStringUtf8()));
    for (Ledger.Entry entry : ledger.entries()) {
      if (entry.item() instanceof Bundle bundle && bundle.space().equals(space)) {
        bundle.changes().stream()
            .filter(change -> documents.contains(change.document()))
            .forEach(
                change ->
                    inValues.put(Wire.bytes(change.ciphertext()), "a change in " + entry.name()));
      } else if (entry.item() instanceof AttachmentHeader header
          && header.space().equals(space)
          && documents.contains(header.document())) {
        entry.parts().stream()
            .filter(part -> Part.decode(part.toByteArray()).children().isEmpty())
            .forEach(part -> chunks.put(part, entry));
      }
    }
  }

  /** What a device's disk has of it. */
  Set<String> on(Disk disk) {
    return on(disk, (chunk, header) -> true);
  }

  /**
   * The same for a node. It leaves out what an upload that broke off has left for the scrub: chunks
   * that first came after the erasure, or that came without their header or their index part.
   */
  Set<String> onNode(Disk disk) {
    Set<ByteString> values = new HashSet<>();
    disk.forEachValue(values::add);
    return on(
        disk,
        (chunk, header) ->
            disk.wasSweptOut(chunk)
                || (!disk.wasWrittenLate(chunk)
                    && header.parts().stream()
                        .allMatch(part -> chunks.containsKey(part) || values.contains(part))));
  }

  /** Whether a chunk that the erasure took from a disk was written to it again. */
  boolean cameAgainTo(Disk disk) {
    return chunks.keySet().stream()
        .anyMatch(one -> disk.wasSweptOut(one) && disk.wasWrittenLate(one));
  }

  Set<String> in(ObjectStore bucket) {
    Set<String> found = new TreeSet<>();
    for (String pack : bucket.packs()) {
      Set<ByteString> parts = bucket.partsOf(pack);
      parts.stream()
          .filter(chunks::containsKey)
          .forEach(chunk -> found.add(pack + ", with " + parts.size() + " chunks"));
    }
    return found;
  }

  private Set<String> on(Disk disk, BiPredicate<ByteString, Ledger.Entry> counts) {
    Set<String> found = new TreeSet<>();
    disk.forEachValue(
        value -> {
          Ledger.Entry header = chunks.get(value);
          if (header != null
              && disk.bodies().contains(header.body())
              && counts.test(value, header)) {
            found.add("a chunk of " + header.name());
          }
          String text = value.toString(ISO_8859_1);
          inValues.forEach(
              (bytes, name) -> {
                if (text.contains(bytes.toString(ISO_8859_1))) {
                  found.add(name);
                }
              });
        });
    return found;
  }
}
