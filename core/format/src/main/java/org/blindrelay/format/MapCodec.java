package org.blindrelay.format;

import static org.blindrelay.format.FormatException.check;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.blindrelay.format.ClusterMap.Endorsement;
import org.blindrelay.format.ClusterMap.Move;
import org.blindrelay.format.ClusterMap.Node;
import org.blindrelay.format.ClusterMap.Partition;
import org.blindrelay.format.ClusterMap.State;
import org.jspecify.annotations.Nullable;

/**
 * A cluster map in bytes: whole, or as an update that leaves out what an older version has too. An
 * update ends with the hash of the whole, so one that meets a map of another history is refused.
 * Any {@link Fences} follow in full, outside that hash, so an update fits a map without them too.
 */
public final class MapCodec {
  /** The bits of the first byte. */
  private static final int UPDATE = 1;

  private static final int HAS_GENERATION = 2;
  private static final int HAS_FENCES = 4;
  private static final List<State> STATES =
      List.of(State.ACTIVE, State.DRAINING, State.LOST, State.RETIRED);

  private MapCodec() {}

  public static byte[] encode(ClusterMap map) {
    return update(map, 0);
  }

  public static ClusterMap decode(byte[] encoded) {
    return apply(null, encoded);
  }

  /** What the holder of an older version lacks. One from before its generation lacks everything. */
  public static byte[] update(ClusterMap map, long since) {
    boolean whole = since <= 0 || since < map.generation();
    int kind = (whole ? 0 : UPDATE) | (map.generation() == 0 ? 0 : HAS_GENERATION);
    Fences fences = map.fences();
    Encoder out = new Encoder().u8(kind | (fences.isEmpty() ? 0 : HAS_FENCES));
    write(out, map, whole ? 0 : since).id(digest(map));
    return (fences.isEmpty() ? out : out.bytes(fences.encode())).toBytes();
  }

  /** Whether an update needs no older map. */
  public static boolean isWhole(byte[] update) {
    return update.length > 0 && (update[0] & UPDATE) == 0;
  }

  /** Returns the map that an update describes, or throws {@link FormatException}. */
  public static ClusterMap apply(@Nullable ClusterMap older, byte[] update) {
    Decoder in = new Decoder(update);
    int kind = in.varint(UPDATE | HAS_GENERATION | HAS_FENCES);
    ClusterMap base = (kind & UPDATE) == 0 ? null : older;
    PublicKey cluster = in.publicKey();
    long version = in.varint();
    List<Node> nodes = read(in, base == null ? List.of() : base.nodes(), MapCodec::node);
    List<Partition> partitions =
        read(in, base == null ? List.of() : base.partitions(), MapCodec::partition);
    List<String> seeds = read(in, List.of(), Decoder::string);
    long generation = (kind & HAS_GENERATION) == 0 ? 0 : in.varint();
    check((kind & HAS_GENERATION) == 0 || generation != 0, "a cluster map's generation is zero");
    Hash expected = in.hash();
    Fences fences = (kind & HAS_FENCES) == 0 ? Fences.NONE : Fences.decode(in.bytes());
    ClusterMap map = new ClusterMap(cluster, version, nodes, partitions, seeds, generation, fences);
    check(expected.equals(digest(map)), "the update does not continue this cluster map");
    in.finish();
    return map;
  }

  private static Hash digest(ClusterMap map) {
    return write(Domain.MAP.begin(), map, 0).hash();
  }

  private static Encoder write(Encoder out, ClusterMap map, long since) {
    out.id(map.cluster()).varint(map.version());
    write(out, map.nodes(), node -> node.changed() > since, MapCodec::node);
    write(out, map.partitions(), partition -> partition.epoch() > since, MapCodec::partition);
    write(out, map.seeds(), seed -> true, Encoder::string);
    return map.generation() == 0 ? out : out.varint(map.generation());
  }

  /** Writes some entries of a list, each after its number plus one, and then a zero. */
  private static <T> void write(
      Encoder out, List<T> list, Predicate<T> wanted, BiConsumer<Encoder, T> entry) {
    for (int number = 0; number < list.size(); number++) {
      if (wanted.test(list.get(number))) {
        entry.accept(out.varint(number + 1L), list.get(number));
      }
    }
    out.varint(0);
  }

  private static <T> List<T> read(Decoder in, List<T> base, Function<Decoder, T> entry) {
    List<T> list = new ArrayList<>(base);
    for (int last = 0, next = number(in); next != 0; last = next, next = number(in)) {
      check(next > last && next <= list.size() + 1, "the update leaves a gap in the cluster map");
      if (next > list.size()) {
        list.add(entry.apply(in));
      } else {
        list.set(next - 1, entry.apply(in));
      }
    }
    return list;
  }

  /** Writes one node's entry. */
  public static void node(Encoder out, Node node) {
    out.string(node.address()).string(node.zone()).id(node.key()).id(node.tlsPin());
    Endorsement endorsement = node.endorsement();
    out.u8(endorsement == null ? 0 : 1);
    if (endorsement != null) {
      out.varint(endorsement.serial()).bytes(FixedBytes.unhex(endorsement.signature()));
    }
    out.u8(STATES.indexOf(node.state())).varint(node.changed());
  }

  public static Node node(Decoder in) {
    return new Node(
        in.string(),
        in.string(),
        in.publicKey(),
        in.hash(),
        in.varint(1) == 0 ? null : new Endorsement(in.varint(), FixedBytes.hex(in.bytes())),
        STATES.get(in.varint(STATES.size() - 1)),
        in.varint());
  }

  private static void partition(Encoder out, Partition partition) {
    out.varint(partition.epoch());
    partition.replicas().forEach(out::varint);
    Move move = partition.move();
    out.u8(move == null ? 0 : 1);
    if (move != null) {
      out.varint(move.from()).varint(move.to());
    }
  }

  private static Partition partition(Decoder in) {
    return new Partition(
        in.varint(),
        List.of(number(in), number(in), number(in)),
        in.varint(1) == 0 ? null : new Move(number(in), number(in)));
  }

  private static int number(Decoder in) {
    return in.varint(Integer.MAX_VALUE);
  }
}
