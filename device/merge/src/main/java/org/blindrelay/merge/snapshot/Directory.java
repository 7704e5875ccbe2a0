package org.blindrelay.merge.snapshot;

import static org.blindrelay.format.FormatException.check;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Hash;

/** The start of a snapshot's root: the format's version and the digests of the sections. */
public record Directory(Hash graph, Hash details, List<Hash> pages) {
  public static Directory read(Decoder in) {
    check(in.u8() == Snapshot.VERSION, "its format is unknown to this version");
    return new Directory(in.hash(), in.hash(), in.hashes());
  }

  public void write(Encoder out) {
    out.u8(Snapshot.VERSION).id(graph).id(details).ids(pages);
  }

  List<Hash> digests() {
    Set<Hash> digests = new LinkedHashSet<>();
    digests.add(graph);
    digests.add(details);
    digests.addAll(pages);
    return new ArrayList<>(digests);
  }
}
