package org.blindrelay.fleet.kit;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.format.Part;
import org.blindrelay.server.Disk;

/** A file of items and parts on their way into a store, in an order in which it can take them. */
public final class Spool implements AutoCloseable {
  private static final int ITEM = 0;
  private static final int PART = 1;

  private final Path file;
  private final DataOutputStream out;

  public Spool(Path file) {
    this.file = file;
    this.out =
        Disk.attempt(
            "create",
            file,
            () -> new DataOutputStream(new BufferedOutputStream(Files.newOutputStream(file))));
  }

  public void add(Item item) {
    write(ITEM, item.space(), item.encoded());
  }

  public void add(Hash space, Part part) {
    write(PART, space, part.encoded());
  }

  private void write(int kind, Hash space, byte[] encoded) {
    Disk.attempt(
        "write",
        file,
        () -> {
          out.write(kind);
          out.write(space.toBytes());
          out.writeInt(encoded.length);
          out.write(encoded);
          return true;
        });
  }

  @Override
  public void close() {
    Disk.attempt(
        "write",
        file,
        () -> {
          out.close();
          return true;
        });
  }

  /** Reads back what belongs to the wanted spaces. */
  public static void replay(
      Path file, Predicate<Hash> wanted, Consumer<Item> items, BiConsumer<Hash, Part> parts) {
    Disk.attempt(
        "read",
        file,
        () -> {
          try (DataInputStream in =
              new DataInputStream(new BufferedInputStream(Files.newInputStream(file)))) {
            for (int kind; (kind = in.read()) >= 0; ) {
              Hash space = Hash.fromBytes(in.readNBytes(Hash.BYTES));
              byte[] encoded = in.readNBytes(in.readInt());
              if (kind == ITEM && wanted.test(space)) {
                items.accept(Item.parseStored(space, encoded));
              } else if (wanted.test(space)) {
                parts.accept(space, Part.decode(encoded));
              }
            }
            return true;
          }
        });
  }
}
